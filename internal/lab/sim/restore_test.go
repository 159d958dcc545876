package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Operator asks as a client does that sends a request again until it is answered.
func (g *stage) Operator(_ context.Context, request *pb.Request) (response *pb.Response, err error) {
	encoded, readOnly := pb.WrapRequest(request), kvapi.ReadOnly(request)
	defer func() { g.onMail = nil }()
	for end := g.now + 30*time.Second; response == nil && g.now < end; {
		ticket := protocol.Nonce(g.random.Uint64() | 1)
		g.onMail = func(_ *node, mail any) {
			if answer, ok := mail.(protocol.Answer); ok && answer.Ticket == ticket {
				response, err = pb.UnwrapResponse(answer.Replies[0], encoded)
			}
		}
		g.anyServing().deliver(replica.Consensus, protocol.Submit{Ticket: ticket, ReadOnly: readOnly, Data: kvapi.AppendRequest(nil, encoded)})
		g.RunUntil(3*time.Second, func() bool { return response != nil })
	}
	g.Demand(response != nil && err == nil, "no answer: %v", err)
	return response, response.Err()
}

// Restore restores a backup a key at a time, and calls meanwhile before each.
func (g *stage) Restore(saved *pb.Page, meanwhile func(keysLeft int) error) (*pb.Epoch, error) {
	g.AllowResets()
	defer func() { g.checker.judgeFrom = g.now }()
	return backup.Restore(g.t.Context(), g.Operator, saved.Summary, func(yield func(*pb.Page, error) bool) {
		for i := range saved.Kvs {
			if !yield(&pb.Page{Kvs: saved.Kvs[i : i+1]}, meanwhile(len(saved.Kvs)-i)) {
				return
			}
		}
		g.Demand(meanwhile(0) == nil, "")
	})
}

func (g *stage) BackUp() (whole *pb.Page) {
	whole = new(pb.Page)
	for page, err := range backup.Take(g.t.Context(), g.Operator) {
		g.Demand(err == nil, "%v", err)
		whole.Kvs, whole.Summary = append(whole.Kvs, page.Kvs...), page.Summary
	}
	return whole
}

// The roll call's epoch gives the restore up.
func TestRestoreMustBeRunAgainAfterAPowerCut(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		saved := g.BackUp()
		later := []*operation{g.Put("feeder/00"), g.Put("later")}
		_, err := g.Restore(saved, func(keysLeft int) error {
			if keysLeft == 20 {
				g.PowerCycle(g.nodes...)
			}
			return nil
		})
		g.Demand(err != nil, "the restore reports success")
		g.ConvergesWithin(10 * time.Second)
		g.Reads(slices.Concat(puts[1:], later)...)
		record, err := g.Restore(saved, func(int) error { return nil })
		g.Demand(err == nil, "%v", err)
		g.ConvergesWithin(10 * time.Second)
		g.Reads(puts...)
		g.Lost(record, later...)
	})
}

// afterOneHasStoredARequest does something after a delay, but not before some replica has stored the operator's next request.
func (g *stage) afterOneHasStoredARequest(delay time.Duration, do func()) {
	due, tip := g.now+delay, g.leader().view().Tip
	byOperator := func(b protocol.Batch) bool { return b.Data[0] == kvapi.AppendRequest(nil, nil)[0] }
	g.after(0, func() {
		answering := g.onMail
		g.onMail = func(n *node, mail any) {
			written, _ := mail.(protocol.Written)
			if answering(n, mail); slices.ContainsFunc(written.Records, func(r protocol.Record) bool {
				return r.Position > tip && slices.ContainsFunc(r.Bodies, byOperator)
			}) {
				g.onMail = answering
				g.after(max(due-g.now, 0), do)
			}
		}
	})
}

func TestRestoreOutlivesFaults(t *testing.T) {
	type fault struct {
		keysLeft int
		strike   func(*stage)
	}
	variants(t, nine, map[string]fault{
		"none":                  {0, func(*stage) {}},
		"four wiped midway":     {20, func(g *stage) { g.Wipe(g.Cast()[:4]...) }},
		"all are killed midway": {20, func(g *stage) { g.reconfigure(func(*node) {}) }},
		"a power cut as it ends": {0, func(g *stage) {
			g.afterOneHasStoredARequest(g.between(0, 300*time.Millisecond), func() { g.PowerCycle(g.nodes...) })
		}},
		"four away throughout": {30, func(g *stage) { g.CutOff(g.Cast()[:4]...) }},
	}, func(g *stage, f fault) {
		puts := g.Fill()
		saved := g.BackUp()
		later := []*operation{g.Put("feeder/00"), g.Put("later")}
		record, err := g.Restore(saved, func(keysLeft int) error {
			if keysLeft == f.keysLeft {
				f.strike(g)
			}
			return nil
		})
		g.Demand(err == nil, "%v", err)
		g.Heal()
		g.Run(time.Second)
		g.ConvergesWithin(10 * time.Second)
		g.Demand(len(g.Resets()) == 1 && record.Epoch > g.first && record.Index > later[1].stamp.index, "the epochs are %v", g.Epochs())
		g.Reads(puts...)
		g.Lost(record, later...)
	})
}

func TestBackupFromTheFutureOpensAnEpochAboveItsOwn(t *testing.T) {
	slow.Test(t)
	const year = 365 * 24 * 3600
	variants(t, nine, map[string]uint64{"ten years": 10 * year, "beyond any clock that is believed": 98 * year}, func(g *stage, ahead uint64) {
		puts := g.Fill()
		saved := g.BackUp()
		saved.Summary.Epoch = uint64(protocol.Built/1e6) + ahead
		saved.Summary.Index += saved.Summary.Epoch * 1e6
		record, err := g.Restore(saved, func(keysLeft int) error {
			if keysLeft == 20 {
				g.Wipe(g.Cast()[:4]...)
			}
			return nil
		})
		g.Demand(err == nil && record.Epoch > saved.Summary.Epoch && record.Index > saved.Summary.Index, "%v, %v", record, err)
		g.ConvergesWithin(10 * time.Second)
		g.Reads(puts...)

		// The next epoch is higher still, though the clocks are far behind it.
		saved.Summary.Epoch = 1
		later, err := g.Restore(saved, func(int) error { return nil })
		g.Demand(err == nil && later.Epoch > record.Epoch && later.Index > record.Index, "%v, %v", later, err)
	})
}

func TestRestoreThatIsLeftEndsInAnEpochThatSaysSo(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		saved := g.BackUp()
		puts = append(puts, g.Put("later"))
		_, err := g.Restore(saved, func(keysLeft int) error {
			if keysLeft == 20 {
				return errors.New("the link broke")
			}
			return nil
		})
		g.Demand(errors.Is(err, backup.ErrUnfinished), "%v", err)
		g.Run(18 * time.Second)
		g.Demand(len(g.Epochs()) == 0, "it did not wait")
		g.Run(5 * time.Second)
		record := g.ResetOnce()
		g.Demand(!record.Lossy && record.Restore != nil && !record.Restore.Complete, "%v", record)
		g.Reads(puts...)
	})
}

// The clock is far behind the index, so it cannot lift the next epoch's index above writes that the survivor has missed.
func TestIndexRisesThroughALossAfterABackupFromTheFuture(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		saved := g.BackUp()
		saved.Summary.Epoch = timeline.Epoch((dawn + protocol.Year).Seconds(), timeline.PerEra-1)
		saved.Summary.Index += (timeline.Era(saved.Summary.Epoch) + 5) * 1e6
		_, err := g.Restore(saved, func(int) error { return nil })
		g.Demand(err == nil, "%v", err)
		g.ConvergesWithin(10 * time.Second)
		cast := g.Cast()
		g.CutOff(cast[2])
		before := g.PutMany(20)[19].stamp
		g.Wipe(cast[:2]...)
		g.Run(time.Second)
		g.Heal()
		g.ConvergesWithin(bound)
		after := g.Put("after").stamp
		g.Demand(after.index > before.index, "stamps went from %v to %v", before, after)
	})
}

// /readyz went by the replica's own state, though a replica that is behind passes its requests on.
func TestReplicaThatIsBehindKnowsWhetherARestoreIsUnderWay(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		g.AllowResets()
		saved, cast := g.BackUp(), g.Cast()
		late := cast[2]
		late.kill()
		_, err := g.Restore(saved, func(int) error { return errors.New("the link broke") })
		g.Demand(errors.Is(err, backup.ErrUnfinished), "%v", err)
		late.restore(emptyDisks())
		g.checker.hurt = g.checker.hurt.With(late.seat)
		late.start()
		says := func(restoring bool) func() bool {
			return func() bool {
				view := late.view()
				return view.Leader != protocol.Ballot{} && view.Willing.Count() >= g.majority() && view.Restoring == restoring
			}
		}
		g.Demand(!g.RunUntil(2*time.Second, says(false)), "%v would say that it is ready, while the others refuse all that it passes on", late)
		g.Demand(g.RunUntil(5*time.Second, func() bool { return late.view().State == consensus.StateServing }), "%v does not catch up", late)

		g.CutOff(late)
		g.Run(25 * time.Second)
		g.Demand(late.view().Restoring && !cast[0].view().Restoring, "the restore has not ended without %v", late)
		g.Heal()
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Fetched); ok && to == late {
				return nil
			}
			return message
		}
		g.Demand(g.RunUntil(time.Second, says(false)), "%v would say that it is not ready, while the others serve all that it passes on", late)
		g.Demand(late.view().Applied.Epoch < cast[0].view().Applied.Epoch, "%v is not behind", late)
		g.Heal()
	})
}
