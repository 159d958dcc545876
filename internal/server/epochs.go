package server

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// epochKinds is what the group's records say of one epoch. It is only for display.
type epochKinds struct {
	epoch uint64
	// rollCall is set if its record is a roll call's. A group's first epoch has no record.
	rollCall bool
	// lastReset is the latest epoch that no roll call opened. It is 1 if none is on record.
	lastReset uint64
	// gaps are those of the latest roll calls.
	gaps kvapi.Gaps
}

// shownGaps is more roll calls than can fall between two scrapes.
const shownGaps = 8

// kinds returns nil unless the records of an epoch have been read.
func (s *server) kinds(epoch, index uint64) *epochKinds {
	if timeline.IsFirst(epoch, index) {
		return &epochKinds{epoch: epoch, lastReset: 1}
	}
	if known := s.epochKinds.Load(); known != nil && known.epoch == epoch {
		return known
	}
	return nil
}

// followEpochs reads the records in each new epoch, and logs those of epochs that began while this process ran.
// It also reads them now and then, so that a corrupt copy does not last.
func (s *server) followEpochs(ctx context.Context) {
	const interval, lookAgain = 100 * time.Millisecond, 10 * time.Minute
	// An epoch's era is the time at which it was proposed, which can be a little before the last replica starts.
	const slack = 10 * time.Second
	logged, read := timeline.Epoch(uint64(time.Now().Add(s.lead()-slack).Unix()), 0), time.Now()
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		confirmed := s.View().Confirmed
		first := timeline.IsFirst(confirmed.Epoch, confirmed.Index)
		if first {
			logged = confirmed.Epoch
		}
		if confirmed.Epoch == 0 || first || s.kinds(confirmed.Epoch, confirmed.Index) != nil && time.Since(read) < lookAgain {
			continue
		}
		records, err := s.epochs(ctx)
		if err != nil || len(records) == 0 {
			continue
		}
		found := &epochKinds{epoch: records[len(records)-1].Epoch, rollCall: records[len(records)-1].RollCall, lastReset: 1}
		for _, record := range records {
			if !record.RollCall {
				found.lastReset = record.Epoch
			}
		}
		found.gaps = kvapi.GapsOf(records[max(len(records)-shownGaps, 0):])
		s.epochKinds.Store(found)
		for _, record := range slices.DeleteFunc(records, func(r *pb.Epoch) bool { return r.Epoch <= logged }) {
			s.logEpoch(record)
		}
		logged, read = found.epoch, time.Now()
	}
}

func (s *server) logEpoch(record *pb.Epoch) {
	kind := kindReset
	if record.RollCall {
		kind = kindRollCall
	}
	s.events.emit(time.Now(), kind, fmt.Sprint("epoch ", record.Epoch),
		"index", record.Index, "lossy", record.Lossy, "previous_epoch", record.PreviousEpoch, "previous_index", record.PreviousIndex)
}

// epochs reads the group's records of its epochs, as any client would.
func (s *server) epochs(ctx context.Context) ([]*pb.Epoch, error) {
	response, err := backend.Ask(ctx, s.batcher, &pb.Request{ForReserve: new(pb.ForReserve), Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{}}})
	return response.GetEpochs().GetEpochs(), err
}

// notes is what the server knows of the notes beside its keys.
type notes struct{ foundedApart bool }

// keepLandmarks stores the latest landmark that the node has asked for. The node asks again every few
// seconds, so a failure is logged only once for each epoch. It is no error of the data's disk.
func (s *server) keepLandmarks(ctx context.Context) {
	var failedIn uint64
	for box := s.mailboxes[replica.Keeper]; ; {
		select {
		case <-ctx.Done():
			return
		case <-box.wakeup:
		}
		all := box.take(nil)
		if len(all) == 0 {
			continue
		}
		latest, _ := all[len(all)-1].(protocol.Keep)
		s.replica.Keep(latest, func(mail any) {
			trouble, failed := mail.(replica.Trouble)
			if epoch := latest.Landmark.Seal.Epoch; !failed {
				s.Post(mail)
			} else if epoch != failedIn {
				failedIn = epoch
				s.metrics.troubles.Inc()
				s.events.emit(time.Now(), kindTrouble, "", "error", trouble.Err.Error())
			}
		})
	}
}

// onLostRevision is told of the only sign that a replica gets that a roll call went on from a majority of old disks.
func (s *server) onLostRevision(revision int64) {
	if s.notes.foundedApart && revision <= math.MaxUint32 { // only a first epoch has such revisions
		return
	}
	s.metrics.lostRevisions.Add(1)
	s.events.emit(time.Now(), kindLostRevision, fmt.Sprint("revision ", revision))
}

// epochGauges are absent while the records are unknown, so that a start does not look like a change.
// They come together, so that monitoring sees a roll call's gap before it forgets the last index of the epoch before.
type epochGauges struct{ *server }

var (
	lastResetDescription = prometheus.NewDesc("keelhaul_last_reset_epoch", "The latest epoch that no roll call opened, or 1.", nil, nil)
	confirmedDescription = prometheus.NewDesc("keelhaul_confirmed_index", "The latest index that a majority has confirmed.", nil, nil)
	keptDescription      = prometheus.NewDesc("keelhaul_roll_call_kept_index", "The last index that a recent roll call kept.", []string{"epoch"}, nil)
	openedDescription    = prometheus.NewDesc("keelhaul_roll_call_opened_index", "The index at which its epoch opened.", []string{"epoch"}, nil)
)

func (epochGauges) Describe(out chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{lastResetDescription, confirmedDescription, keptDescription, openedDescription} {
		out <- description
	}
}

func (g epochGauges) Collect(out chan<- prometheus.Metric) {
	confirmed := g.View().Confirmed
	known := g.kinds(confirmed.Epoch, confirmed.Index)
	if known == nil {
		return
	}
	gauge := func(description *prometheus.Desc, value uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	gauge(lastResetDescription, known.lastReset)
	gauge(confirmedDescription, confirmed.Index)
	gaps := known.gaps
	if len(gaps) == 0 { // An empty one shows monitoring that its rules name real metrics.
		gaps = make(kvapi.Gaps, 1)
	}
	for _, gap := range gaps {
		gauge(keptDescription, uint64(gap.Last), fmt.Sprint(gap.Epoch))
		gauge(openedDescription, uint64(gap.Opened), fmt.Sprint(gap.Epoch))
	}
}
