package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Each of these stories catches a mutant that only one seed in thousands does.

func TestNewcomerCountsAfterARestartThoughNoSealNamesIt(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.CutOff(g.leader()) // for a ballot that has no founders
		g.Run(time.Second)
		g.Heal()
		g.ConvergesWithin(time.Second)
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Run(time.Second)
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if heartbeat, ok := message.(*protocol.Heartbeat); ok {
				bare := *heartbeat
				bare.Confirmations = nil
				return &bare
			}
			return message
		}
		g.Wipe(cast[2])
		g.Run(2 * time.Second)
		g.Demand(g.Mark(cast[2]).Voter, "%v is not admitted", cast[2])
		for _, n := range cast {
			n.kill()
		}
		g.checker.away = seatsOf(cast[0])
		g.Start(cast...)
		g.Run(time.Second)
		g.ChangedLeader(2)
		g.heal()
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
	})
}

// The origin's state machine stands still until its first write has timed out.
func TestWriteThatTimesOutInTheLogFailsAlone(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		origin := g.Cast()[1]
		g.RunUntil(time.Second, func() bool { return !origin.scheduled[replica.StateMachine] })
		origin.delay(replica.StateMachine, 3300*time.Millisecond)
		first := g.put(origin, "feeder/7")
		g.Run(2800 * time.Millisecond)
		g.await(g.put(origin, "feeder/8"))
		g.Demand(first.outcome != answered, "%v was in time", first)
	})
}

func TestWritesThatPileUpInAStallAreNotReplaced(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		slow, inFlight := g.Cast()[1], 0
		g.Run(time.Second)
		g.onMail = func(n *node, mail any) {
			if n == slow && is[protocol.Write](mail) {
				inFlight++
			} else if n == slow && is[protocol.Written](mail) {
				inFlight--
			}
		}
		slow.toil.write, slow.toil.stalled = 25*time.Millisecond, g.now+3500*time.Millisecond
		g.KeepWriting()
		g.Run(3400 * time.Millisecond)
		g.Demand(inFlight > 2, "only %d writes have piled up", inFlight)
		g.Run(time.Second)
		g.Demand(inFlight <= 1, "%d writes are in flight", inFlight)
		g.onMail, slow.toil.write = nil, 0
	})
}

func TestPowerCutAtAnyStepOfATrimLeavesTheLogWhole(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		put, n := g.Put("breaker/7"), g.nodes[0]
		for cut := range 24 {
			anchor, boot := g.Mark(n).Anchor, n.config.WAL.Boot
			g.onMail = func(_ *node, mail any) {
				if w, ok := mail.(protocol.Write); ok && w.Trim > 0 && w.Mark.Anchor != anchor {
					g.onMail = nil
					n.log.CutPowerAt(1 + cut%6)
				}
			}
			for n.config.WAL.Boot == boot && g.now < time.Hour {
				g.put(n, "feeder/7")
				g.Run(5 * time.Millisecond)
			}
			g.ConvergesWithin(5 * time.Second)
		}
		g.Reads(put)
	})
}
