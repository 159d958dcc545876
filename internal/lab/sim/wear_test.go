package sim

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Its seal has no new revision, and goes to the disk with the next entry.
func TestRequestThatChangesNoKeyCostsOneWrite(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, writes, follower := g.Put("feeder/7"), 0, g.Cast()[1]
		g.Run(200 * time.Millisecond)
		g.Demand(g.Mark(follower).Seal.Index == put.stamp.index, "the mark has %v", g.Mark(follower).Seal)
		var sealed uint64
		g.onMail = func(n *node, mail any) {
			if written, ok := mail.(protocol.Written); ok && n == follower {
				writes, sealed = writes+1, written.Mark.Seal.Position
			}
		}
		renewal := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 7}}})
		for range 5 {
			follower.deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: kvapi.AppendRequest(nil, renewal)})
			g.Run(3 * time.Second)
		}
		g.Demand(writes == 5, "five requests took %d writes", writes)
		g.Run(3 * time.Second)
		g.Demand(writes == 6 && sealed == follower.view().Tip, "the disk has the seal of position %d", sealed)
	})
}

// Each replica claims twice a second. They started at different times, and their clocks of the day are far apart.
func TestIdleGroupWithALeaseWritesTwiceASecond(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"all are up": 0, "four are dead": 4}, func(g *stage, dead int) {
		for _, n := range g.Cast()[1:] {
			n.kill()
			n.clockOffset = protocol.Time(g.between(0, time.Second).Microseconds())
			g.Run(g.between(0, time.Second))
			n.start()
			g.ConvergesWithin(5 * time.Second)
		}
		g.Ask(pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 3600}}}), false)
		cast, writes := g.Cast(), 0
		g.CutOff(cast[9-dead:]...)
		g.Run(10 * time.Second)
		g.onMail = func(n *node, mail any) {
			if is[protocol.Written](mail) && n == cast[1] {
				writes++
			}
		}
		tip := cast[1].view().Tip
		g.Run(20 * time.Second)
		entries := cast[1].view().Tip - tip
		g.Demand(entries >= 38 && entries <= 46, "%d entries in 20 s", entries)
		// A bare majority also writes each seal: see traces.go in package consensus.
		g.Demand(dead > 0 || writes <= 48, "%d writes in 20 s", writes)
		g.Heal()
	})
}

func TestWriteDoesNotWaitWithAClaim(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		for _, writer := range cast {
			usual := g.await(g.put(writer, "feeder/7"))
			g.Run(time.Second)
			claim := kvapi.ByClock.Append(nil, []byte{1})
			cast[1].deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: claim})
			put := g.await(g.put(writer, "feeder/7"))
			took, limit := put.ended-put.began, usual.ended-usual.began+protocol.TickInterval
			g.Demand(took < limit, "it took %v, and not under %v", took, limit)
		}
	})
}

func TestLoneClaimWaitsOnlyAFewTicks(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		g.Run(time.Second)
		ordered, claim := cast[0].view().Ordered, kvapi.ByClock.Append(nil, []byte{1})
		cast[1].deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: claim})
		isOrdered := func() bool { return cast[0].view().Ordered > ordered }
		g.Demand(!g.RunUntil(protocol.TickInterval, isOrdered), "it did not wait")
		g.Demand(g.RunUntil(4*protocol.TickInterval, isOrdered), "it still waits")
	})
}
