package cli

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/ask"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

const (
	drillUsage    = "send the backup to a reserve, which checks it, drops it and goes on waiting; no client notices"
	takeOverUsage = "fill a waiting reserve, which then serves in the old site's place for good"
)

// suitsReserve returns an error unless what was asked for is what a restore would do at this site, and for a backup that
// a reserve's clients would not expect. Only a person who can be asked may leave out which of a takeover and a drill is meant.
func (c consent) suitsReserve(state *pb.StatusResponse, summary *pb.Summary, own uint64, canAsk bool) error {
	switch stranger := c.stranger(summary, own); {
	case c.drill && !state.Reserve:
		return errors.New("--drill is only for a reserve that no restore has filled, and this group serves; check --endpoints")
	case c.takeOver && !state.Reserve:
		return errors.New("--take-over is only for a reserve that no restore has filled, and this group serves; check --endpoints")
	case state.Reserve && stranger != nil:
		return fmt.Errorf("%w, whose clients would be given it\nCheck the file and --endpoints. If you mean it, give --from-group %s", stranger, sourceOf(summary))
	case state.Reserve && !c.drill && !c.takeOver && (c.replace || !canAsk):
		return errors.New("this is a reserve, which would take the old site's place for good, even if that is well\n" +
			`Nothing was changed. Check --endpoints. If you mean it, run "keelhaul restore" with --take-over; to practise, with --drill`)
	}
	return nil
}

// isOutranked reports whether a copy is of a site that comes after the reserve which it is for.
func (r *run) isOutranked(summary *pb.Summary) bool {
	return slices.ContainsFunc(r.site, func(s sighting) bool {
		return s.SiteId != 0 && summary.Succession > uint32(config.SuccessionIn(s.SiteId))
	})
}

// canAsk reports whether a person would see a question, and could answer it.
func (r *run) canAsk() bool { return ask.Possible(r.command.InOrStdin(), r.out()) }

// confirmTakeover asks a person who may have meant a drill.
func (r *run) confirmTakeover() error {
	yes, _ := interruptibly(r.ctx, func() (bool, error) {
		return ask.Yes(r.command.InOrStdin(), r.out(), "This is no drill. The reserve will take the old site's place, even if that is well,\n"+
			"and no client that reaches the reserve goes back."), nil
	})
	if !yes {
		return errors.New("the reserve goes on waiting; to practise, add --drill")
	}
	return nil
}

func (r *run) drill(summary *pb.Summary, pages backup.Pages) error {
	lanes, closeLanes := r.lanes()
	defer closeLanes()
	if _, err := backup.Drill(r.ctx, backup.Spread(r.Ask, lanes), summary, pages); err != nil {
		return err
	}
	return r.print(struct {
		Drill  bool        `json:"drill"`
		Backup summaryJSON `json:"backup"`
	}{true, summaryOf(summary)}, "the reserve took %v\nThis was a drill: it has dropped that again, and still serves nobody.", summaryOf(summary))
}

// meetReserve replaces the client by one that a reserve answers, if that is what the endpoints lead to.
// Replicas of earlier programs call such a client's requests malformed, so no other group gets them.
func (r *run) meetReserve() error {
	config := r.config
	if config.ForReserve {
		return nil
	}
	config.ForReserve = true
	insider, err := client.New(config)
	if err != nil {
		return err
	}
	response, err := insider.Ask(r.ctx, &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
	if response.GetStatus().GetReserve() {
		r.Client, r.config, insider = insider, config, r.Client
	}
	if insider.Close(); errors.Is(err, pb.Error_ERROR_MALFORMED) {
		r.earlier = true
		return nil
	}
	return err
}
