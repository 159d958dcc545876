package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Tests of how many hops and frames a request takes.

// FarApart makes every packet take one time, and each disk a millisecond.
func (g *stage) FarApart(hop time.Duration) {
	g.network.latency = time.Microsecond
	for from := range g.nodes {
		for to := range g.nodes {
			g.network.lag[from][to] = hop
		}
	}
	g.Limit(func(l *protocol.Limits) {
		l.Window, l.Pipeline, l.EntryBytes, l.SaveBytes, l.Log, l.Unwritten = 64, 8, 64<<10, 1<<30, 1<<14, 1<<20
	})
}

func medianWait(operations []*operation) time.Duration {
	return sortedWaits(operations)[len(operations)/2]
}

func TestIdleGroupTakesThreeHopsForAWriteAndTwoForARead(t *testing.T) {
	const hop = 20 * time.Millisecond
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.FarApart(hop)
		through := g.Cast()[1]
		var puts, gets []*operation
		for range 9 {
			puts = append(puts, g.await(g.put(through, "feeder/7")))
			g.Run(g.between(0, 100*time.Millisecond))
			gets = append(gets, g.await(g.get(through, "feeder/7")))
			g.Run(g.between(0, 100*time.Millisecond))
		}
		g.Demand(medianWait(puts) < hop*7/2 && medianWait(gets) < hop*5/2, "a write takes %v, and a read %v", medianWait(puts), medianWait(gets))
	})
}

func TestBusyGroupSendsOneFrameARoundAndTakesNoMoreHops(t *testing.T) {
	const hop, round = 20 * time.Millisecond, 10 * time.Millisecond
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.FarApart(hop)
		cast := g.Cast()
		var puts, gets []*operation
		offer := func(d time.Duration) {
			for puts, gets = nil, nil; d > 0; d -= 3 * time.Millisecond {
				puts, gets = append(puts, g.put(pick(g.Group, cast[1:]...), "feeder/7")), append(gets, g.get(pick(g.Group, cast[1:]...), "feeder/7"))
				g.Run(3 * time.Millisecond)
			}
		}
		offer(time.Second)
		// All that one step sends to a peer shares a frame.
		first, frames := cast[0].view().Tip, map[time.Duration]bool{}
		g.onMail = func(n *node, mail any) {
			if replica.AddressOf(mail) == replica.Network && n == cast[1] {
				frames[g.now] = true
			}
		}
		offer(2 * time.Second)
		entries := int(cast[0].view().Tip - first)
		g.onMail = nil
		g.Run(time.Second)
		g.Demand(len(frames) <= entries*11/10 && entries <= 2*110, "%d frames for %d entries", len(frames), entries)
		g.Demand(medianWait(puts) < 3*hop+2*round && medianWait(gets) < 2*hop+round*3/2, "a write takes %v, and a read %v", medianWait(puts), medianWait(gets))
	})
}
