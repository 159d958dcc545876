package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
)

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
	m := s.metrics
	events, fetched := s.story.recall()
	detail := &Detail{
		Time: time.Now(), StateBytes: s.view.Load().Size, Fetched: m.repairBytes.Load() - fetched,
		Answered: count(m.answered), Unanswered: count(m.refused) + count(m.failed), Events: events,
	}
	for _, bucket := range read(m.waits).GetHistogram().GetBucket() {
		detail.Waits = append(detail.Waits, [2]float64{bucket.GetUpperBound(), float64(bucket.GetCumulativeCount())})
	}
	return detail
}

// epochs reads the group's records of its resets, as any client would.
func (s *server) epochs(ctx context.Context) ([]*pb.Epoch, error) {
	response, err := backend.Ask(ctx, s.front, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{}}})
	return response.GetEpochs().GetEpochs(), err
}
