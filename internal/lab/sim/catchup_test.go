package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of a replica that returns to a group which has gone on without it.

// Outgrow makes the state as large as the log between many checkpoints, as a real one is.
func (g *stage) Outgrow() {
	g.Limit(func(l *protocol.Limits) { l.SaveBytes, l.SpareLog = 4<<10, protocol.DefaultLimits.SpareLog })
	g.PutMany(600)
	g.Demand(g.leader().view().Size > 32<<10, "the state has only %d bytes", g.leader().view().Size)
}

func TestReplicaThatWasBrieflyAwayFetchesNoCheckpoint(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Outgrow()
		g.CutOff(g.Cast()[1])
		jumps := g.checker.notices[protocol.NoticeJumped]
		for range 30 { // as much log as lies between four checkpoints
			g.Put("filler")
			g.Run(50 * time.Millisecond)
		}
		g.Heal()
		g.ConvergesWithin(3 * time.Second)
		g.Demand(g.checker.notices[protocol.NoticeJumped] == jumps, "it has jumped to a checkpoint")
	})
}

func TestReplicaThatStaysAwayHoldsTheLogOnlyOnce(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Outgrow()
		g.CutOff(g.Cast()[1])
		longestIn := func(puts int) (longest int) {
			for range puts {
				g.Put("filler")
				g.Run(50 * time.Millisecond)
				longest = max(longest, g.leader().view().Log)
			}
			return longest
		}
		first, later := longestIn(90), longestIn(90)
		g.Demand(first < 75 && later < first/2, "the log had up to %d entries, and later %d", first, later)
		g.Heal()
	})
}

func TestLongGapIsAppliedWhileTheRestArrives(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log, l.SaveBytes = 4<<10, 1<<20 })
		away := g.Cast()[1]
		g.CutOff(away)
		g.PutMany(400)
		// Each peer has room for 40 records a second.
		var busy [protocol.MaxSeats]time.Duration
		g.Heal()
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			reply, ok := message.(*protocol.Fetched)
			if !ok {
				return message
			}
			reply.Records = reply.Records[:min(len(reply.Records), 4)]
			busy[from.seat] = max(busy[from.seat], g.now) + time.Duration(len(reply.Records))*25*time.Millisecond
			g.schedule(busy[from.seat]-g.now, g.enclose(packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, reply)}))
			return nil
		}
		from, to := away.view().Applied.Position, g.leader().view().Applied.Position
		g.Run(2 * time.Second)
		g.Demand(away.view().Applied.Position > from, "it has applied nothing")
		g.Run(5 * time.Second)
		g.Demand(away.view().Applied.Position >= to, "it has got from %d to %d of %d", from, away.view().Applied.Position, to)
		g.Heal()
	})
}

// A reply gets only what the clients leave of a link, and so would each copy of it.
func TestLargeReplyFromAWorkingGroupIsAwaited(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log, l.SaveBytes, l.Window = 16<<10, 4<<20, 1<<10 })
		g.CutOff(g.Cast()[1])
		g.PutMany(1000)
		g.Heal()
		asked := map[protocol.Fetch]bool{}
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if fetch, ok := message.(*protocol.Fetch); ok && fetch.Count == protocol.MaxFetch {
				g.Demand(!asked[*fetch], "it has asked again")
				asked[*fetch] = true
				return nil
			}
			return message
		}
		g.Run(800 * time.Millisecond)
		g.Demand(len(asked) > 0, "it has not asked")
		g.Heal()
	})
}
