package server

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
)

// Status is a replica's own view, as GET /status gives it.
type Status struct {
	Name          string `json:"name"`
	State         string `json:"state"`
	Leader        string `json:"leader"`
	Epoch         uint64 `json:"epoch"`
	Index         uint64 `json:"index"`
	Position      uint64 `json:"position"`
	Digest        string `json:"digest"`
	LeaderChanges uint64 `json:"leader_changes"`
	Resets        uint64 `json:"resets"`
	RepairBytes   uint64 `json:"repair_bytes"`
	// Absent names the replicas that this one does not hear. In doubt they are
	// those that it waits for.
	Absent []string `json:"absent,omitempty"`
	// Reason says why a request would not be served.
	Reason string `json:"reason,omitempty"`
	*Detail
}

func (s *server) status(detailed bool) Status {
	view, m := s.View(), s.metrics
	// A replica that says that it serves must not show a root that the others may yet outvote.
	stamp := view.Applied
	if view.State == core.StateServing {
		stamp = view.Confirmed
	}
	status := Status{
		Name: s.config.Name, State: string(view.State), Absent: view.Absent.Names(),
		Epoch: stamp.Epoch, Index: stamp.Index, Position: stamp.Position, Digest: stamp.Root.String(),
		LeaderChanges: m.leaderChanges.Load(), Resets: m.resets.Load(), RepairBytes: m.repairBytes.Load(),
	}
	if view.Leader != (core.Ballot{}) {
		status.Leader = view.Leader.Seat.String()
	}
	if err := s.ready(); err != nil {
		status.Reason = err.Error()
	}
	if detailed {
		status.Detail = s.detail()
	}
	return status
}

// ready is stricter than the front, which must go on taking a restore's own requests.
func (s *server) ready() error {
	err := s.front.Ready()
	if err == nil && s.View().Restoring {
		return errors.New("a restore is under way")
	}
	return err
}

// Detail is what GET /status?detail adds, for the dashboard.
type Detail struct {
	// Time is the replica's clock, against which to read those of its events.
	Time       time.Time `json:"time"`
	StateBytes uint64    `json:"state_bytes"`
	// Fetched is the part of RepairBytes that has come since it last served.
	Fetched uint64 `json:"fetched"`
	// Answered, Unanswered and Waits count from the start of the process. Waits
	// has the batches that took at most so many seconds.
	Answered   float64      `json:"answered"`
	Unanswered float64      `json:"unanswered"`
	Waits      [][2]float64 `json:"waits"`
	Events     []Event      `json:"events"`
}

func (s *server) detail() *Detail {
	read := func(metric prometheus.Metric) *dto.Metric {
		value := new(dto.Metric)
		_ = metric.Write(value) // counters and histograms have no way to fail
		return value
	}
	count := func(counter prometheus.Counter) float64 { return read(counter).GetCounter().GetValue() }
	m := &s.front.Metrics
	events, fetched := s.story.recall()
	detail := &Detail{
		Time: time.Now(), StateBytes: s.View().Size, Fetched: s.metrics.repairBytes.Load() - fetched,
		Answered: count(m.Answered), Unanswered: count(m.Refused) + count(m.Failed), Events: events,
	}
	for _, bucket := range read(m.Waits).GetHistogram().GetBucket() {
		detail.Waits = append(detail.Waits, [2]float64{bucket.GetUpperBound(), float64(bucket.GetCumulativeCount())})
	}
	return detail
}

// epochs reads the group's records of its resets, as any client would.
func (s *server) epochs(ctx context.Context) ([]*pb.Epoch, error) {
	response, err := backend.Ask(ctx, s.front, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{}}})
	return response.GetEpochs().GetEpochs(), err
}
