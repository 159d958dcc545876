package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	xterm "golang.org/x/term"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

const drillUsage = "send the backup to a reserve, which checks it, drops it and goes on waiting; no client notices"

// suitsReserve returns an error for a drill on a group that serves, and for a backup that a reserve's clients would not expect.
func (c consent) suitsReserve(state *pb.StatusResponse, summary *pb.Summary, own uint64) error {
	switch stranger := c.stranger(summary, own); {
	case c.drill && !state.Reserve:
		return errors.New("--drill is only for a reserve that no restore has filled, and this group serves; check --endpoints")
	case state.Reserve && stranger != nil:
		return fmt.Errorf("%w, whose clients would be given it\nCheck the file and --endpoints. If you mean it, give --from-group %s", stranger, sourceOf(summary))
	}
	return nil
}

// confirmTakeover asks a person who may have meant a drill. A script is taken at its word.
func (r *run) confirmTakeover() error {
	keyboard, isFile := r.command.InOrStdin().(*os.File)
	if !isFile || !xterm.IsTerminal(int(keyboard.Fd())) || !r.onTerminal() {
		return nil
	}
	fmt.Fprint(r.out(), "This is no drill. The reserve will take the old site's place, even if that is well,\n"+
		"and no client that reaches the reserve goes back. Type yes to go on: ")
	answer, _ := interruptibly(r.ctx, func() (string, error) { return bufio.NewReader(keyboard).ReadString('\n') })
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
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
		return nil
	}
	return err
}
