package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The simulator has one machine for each seat. So the old machine is put away, memory and all, while its successor runs.
func TestReplacedMachineThatStillRunsAnswersNoStaleRead(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		leader, behind, replaced := cast[0], cast[1], cast[2]
		old := replaced.clone()
		g.oldRunDir = replaced.runDir.Clone()
		replaced.kill()
		replaced.restore(emptyDisks())
		replaced.start()
		g.ConvergesWithin(bound)
		g.Put("other")
		g.ConvergesWithin(time.Second)
		g.CutOff(behind)
		put := g.await(g.put(leader, "feeder/7"))

		g.partition(seatsOf(leader))
		g.restoreWithMemory(replaced, old)
		g.Run(2 * time.Second)
		g.CutOff(leader)
		// The read gets its votes before the old machine gets the entry that replaced it.
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Fetched); ok {
				return nil
			}
			return message
		}
		g.Run(100 * time.Millisecond)
		read := g.get(replaced, put.key)
		g.Run(100 * time.Millisecond)
		g.network.tamper = nil
		g.Run(4 * time.Second)
		g.Demand(read.outcome != answered, "answered on the side of the minority: %v", read)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// The data that a survivor sends can fill the queue of its link, and its heartbeats then come too late to count.
func TestResetWaitsForASurvivorBehindALongQueue(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		survivor, wiped := g.nodes[2], g.nodes[:2]
		delay := func(by time.Duration) {
			for _, n := range wiped {
				g.network.lag[survivor.seat][n.seat] = by
			}
		}
		delay(1500 * time.Millisecond)
		g.Wipe(wiped...)
		g.Run(bound)
		delay(0)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

func TestResetFromAWholeStateDoesNotWaitForEverForASurvivorBehindALongQueue(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.AllowResets()
		survivor, wiped := g.nodes[4], g.nodes[:3]
		for _, n := range g.nodes[:4] {
			g.network.lag[survivor.seat][n.seat] = 1500 * time.Millisecond
		}
		g.checker.away = seatsOf(survivor)
		g.Wipe(wiped...)
		g.Run(2 * time.Minute)
		g.ConvergesWithin(bound)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}
