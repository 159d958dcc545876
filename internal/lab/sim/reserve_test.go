package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const lostGroup = 77

// fillReserve sends the backup of a group that last opened an epoch a year ago. It breaks off with the error, if there is one.
func (g *stage) fillReserve(with func(context.Context, backup.Ask, *pb.Summary, backup.Pages) (*pb.Epoch, error), failure error) (*pb.Epoch, error) {
	g.AllowResets()
	defer func() { g.checker.judgeFrom = g.now }()
	summary := &pb.Summary{Group: lostGroup, Epoch: timeline.Epoch((dawn - protocol.Year).Seconds(), 1), Index: 9, Keys: 1}
	page := &pb.Page{Kvs: []*pb.KeyValue{{Key: []byte("setpoint"), Value: []byte("50"), CreateRevision: 9, ModRevision: 9, Version: 1}}}
	ask := func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		request.ForReserve = new(pb.ForReserve)
		return g.Operator(ctx, request)
	}
	return with(g.t.Context(), ask, summary, func(yield func(*pb.Page, error) bool) {
		_ = yield(page, nil) && failure != nil && yield(nil, failure)
	})
}

func (g *stage) servesNobody() {
	g.t.Helper()
	for _, request := range []*pb.Request{
		{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte("setpoint")}}},
		{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("setpoint")}}},
		{Op: &pb.Request_Epochs{Epochs: new(pb.EpochsRequest)}},
	} {
		encoded := pb.WrapRequest(request)
		response, err := pb.UnwrapResponse(g.Ask(encoded, kvapi.ReadOnly(request)), encoded)
		g.Demand(err == nil && response.Error == pb.Error_ERROR_RESERVE && response.Header == nil, "a reserve answers %v, %v", response, err)
	}
}

func TestReserveWaitsThroughFaultsAndThenLeadsByAMonth(t *testing.T) {
	fill := func(g *stage) {
		began := (dawn + protocol.Time(g.now.Microseconds())).Seconds()
		record, err := g.fillReserve(backup.Fill, nil)
		g.Demand(err == nil, "%v", err)
		// This is where the old site would open if it came back from a blackout in a month.
		rival := timeline.Epoch(began+timeline.Lead, 0)
		g.Demand(record.Epoch >= rival && record.Index >= timeline.Of(0).At(rival), "the old site would overtake %v within a month", record)
		g.ConvergesWithin(10 * time.Second)
		off := g.leader().view().Clock - dawn - protocol.Time(g.now.Microseconds())
		g.Demand((time.Duration(off)*time.Microsecond).Abs() < time.Second, "its time of day is off")
	}
	wipeAll := func(g *stage) {
		g.AllowUntracedLoss()
		g.Wipe(g.nodes...)
	}
	variants(t, Options{Replicas: 3, ReserveFor: lostGroup}, map[string]func(*stage){
		"a power cut":   func(g *stage) { g.PowerCycle(g.nodes...) },
		"all are wiped": wipeAll,
		"a drill": func(g *stage) {
			_, err := g.fillReserve(backup.Drill, nil)
			g.Demand(err == nil, "%v", err)
		},
		"a restore lapses": func(g *stage) {
			_, err := g.fillReserve(backup.Fill, errors.New("the link broke"))
			g.Demand(errors.Is(err, backup.ErrUnfinished), "%v", err)
			g.servesNobody()
			g.Run(25 * time.Second)
		},
		"filled, and then all are wiped": func(g *stage) {
			fill(g)
			wipeAll(g)
		},
	}, func(g *stage, fault func(*stage)) {
		g.servesNobody()
		fault(g)
		g.ConvergesWithin(bound)
		g.servesNobody()
		fill(g)
		g.Reads(g.Put("feeder/7"))
	})
}
