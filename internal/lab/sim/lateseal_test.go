package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests that no entry is sealed behind a precaution's back.

// That voter could still confirm an entry of the old ballot, beside a confirmation that an old disk has forgotten.
func TestPrecautionWaitsForThePromiseOfEveryPresentVoter(t *testing.T) {
	slow.Test(t)
	tell(t, withPrecautions, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		voter, dead, promised := cast[1], cast[8], g.Mark(cast[1]).Promise
		g.AllowResets()
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			heartbeat, ok := message.(*protocol.Heartbeat)
			if !ok || to != voter {
				return message
			}
			old := *heartbeat
			old.PreVote = protocol.Signature{} // or it would promise a ballot of its own
			if old.Status != nil {
				old.Status = new(*old.Status)
				old.Status.Promise = promised
			}
			return &old
		}
		for _, n := range without(g.nodes, voter) {
			n.cutPower()
		}
		g.checker.away = seatsOf(dead)
		g.Start(g.nodes...)
		g.Run(18 * time.Second)
		g.Demand(g.resets() == 0, "the epoch opens without the promise of %v", voter)
		g.heal()
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
		g.ResetOnce()
	})
}

// The leader and one more confirm a write. The leader is paused, and the other gets an old disk. A third
// promises the precaution's ballot in memory, forgets that in a restart, and then hears only the leader.
func TestPromiseThatARestartForgetsCostsNoWrite(t *testing.T) {
	stalls := map[string]bool{"its disk has long been stalled": true, "its disk stalls at the promise": false}
	variants(t, Options{Replicas: 5, Precautions: true}, stalls, func(g *stage, early bool) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		g.Run(time.Second)
		cast := g.Cast()
		leader, old, voter, before := cast[0], cast[1], cast[4], cast[1].clone()
		g.AllowResets()
		if voter.toil.stalled = never; early {
			g.await(g.put(leader, "feeder/8"))
		}
		g.CutOff(leader, old)
		put := g.put(leader, "feeder/7")
		g.Run(30 * time.Millisecond)
		leader.paused = true
		g.CutOff(leader)
		g.Swap(old, before)
		g.PowerCycle(cast[2:4]...)
		opened := false
		g.onMail = func(_ *node, mail any) { opened = opened || isNotice(mail, protocol.NoticeResetPrecaution) }
		g.RunUntil(bound, func() bool { return opened })
		g.Run(500 * time.Millisecond)

		g.CutOff(leader, voter)
		voter.kill()
		voter.toil.stalled = 0
		voter.start()
		leader.resume()
		g.await(put)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}
