package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of entries that are applied before they commit.

// The leader and one more apply a write that the new leader never hears of.
func TestEntryThatIsReplacedIsUndoneWithoutALoad(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast, tried := g.Cast(), 0
		g.onMail = func(n *node, mail any) {
			g.Demand(!is[protocol.Load](mail), "%v loads its state", n)
			if p, ok := mail.(protocol.Progress); ok && p.Attempt != 0 && n == cast[1] {
				tried++
			}
		}
		g.CutOff(cast[:2]...)
		put := g.put(cast[1], "feeder/7")
		g.Run(time.Second)
		g.Demand(tried > 0 && put.outcome != answered, "it was not applied early, or was answered: %v", put)
		other := g.await(g.put(cast[2], "feeder/8"))
		g.Heal()
		g.await(put) // its origin has kept it
		g.ConvergesWithin(time.Second)
		g.Reads(put, other)
		g.onMail = nil
	})
}

func TestReadsGoOnWhileAnEntryCannotCommit(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		before := g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		for _, n := range cast {
			n.toil.stalled = g.now + 1500*time.Millisecond
		}
		put := g.put(cast[0], "feeder/7")
		g.Run(50 * time.Millisecond)
		get := g.await(g.get(cast[1], "feeder/7"))
		g.Demand(get.saw.value == before.value && put.outcome != answered, "%v, beside %v", get, put)
		g.Run(time.Second)
		g.await(put)
	})
}

// Only the leader stores the entry, and confirms it on that ground. One more confirmation would make a seal.
func TestCorruptCommitPointCompletesNoSeal(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		victim := cast[1]
		victim.toil.stalled, victim.scrambled = g.now+time.Second, true
		g.checker.hurt = seatsOf(victim)
		g.CutOff(cast[2])
		g.onMail = func(n *node, mail any) {
			if p, ok := mail.(protocol.Progress); ok && p.Attempt != 0 && n == victim {
				*field(n.replica, "node", "log", "commit").Addr().Interface().(*protocol.Point) = p.State.Point
			}
		}
		put := g.put(cast[0], "feeder/7")
		g.Run(900 * time.Millisecond)
		g.Demand(put.outcome != answered, "answered: %v", put)
		g.onMail = nil
		g.Heal()
		g.ConvergesWithin(3 * time.Second)
	})
}

// Applied again, an entry may give a wrong result. The seal on what it first gave says nothing of that.
func TestSealOnStatesThatWereUndoneReleasesNothing(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		origin, deaf := g.Cast()[1], true
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if heartbeat, ok := message.(*protocol.Heartbeat); ok && to == origin && deaf {
				return &protocol.Heartbeat{Beat: heartbeat.Beat, Echo: heartbeat.Echo, Leading: heartbeat.Leading}
			}
			return message
		}
		var reported uint64
		g.onMail = func(n *node, mail any) {
			if p, ok := mail.(protocol.Progress); ok && n == origin {
				reported = p.State.Position
			} else if answer, ok := mail.(protocol.Answer); ok && n == origin {
				g.Demand(answer.Seal.Position <= reported, "it answers under %v, and has applied only %d", answer.Seal.Point, reported)
			}
		}
		put := g.put(origin, "a")
		g.Run(50 * time.Millisecond)
		g.put(origin, "b")
		g.Run(600 * time.Millisecond)
		deaf, origin.toil.apply = false, 100*time.Millisecond
		g.await(put)
		g.onMail, origin.toil.apply = nil, 0
		g.Heal()
	})
}
