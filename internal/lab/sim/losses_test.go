package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Every disk loses one put, and a replica serves in the new epoch before the checker has seen its seal.
// The loss is needless only if the checker takes one of the disks for sound.
func TestAReplicaThatHealsInANewEpochOwesNothingOfTheOld(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]protocol.Seats{"all are damaged": 0, "the third counts as sound": 1 << 2}, func(g *stage, sound protocol.Seats) {
		g.AllowResets()
		r := &g.checker
		r.enabled = true
		g.Put("feeder/7")
		lost := g.Put("feeder/8")
		g.Put("feeder/9")
		for _, n := range g.nodes {
			n.kill()
			n.deface(lost)
		}
		r.hurt = seatsOf(g.nodes...) &^ sound
		g.Start(g.nodes...)
		// With no spare holder, the first answer waits until its seal is stored.
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if to == g.nodes[2] && len(r.unsealed) > 0 {
				return nil
			}
			return message
		}
		early := false
		for end := g.now + bound; !early && g.failure == nil && g.now < end; g.Run(10 * time.Microsecond) {
			for _, n := range g.nodes {
				if len(r.unsealed) > 0 && n.view().State == consensus.StateServing && n.view().Durable {
					r.onHealed(n)
					early = true
				}
			}
		}
		g.Demand(early, "no replica served before the checker saw a seal")
		r.judgeFrom = g.now
		g.put(g.leader(), "other")
		g.Run(time.Second)
		if sound != 0 {
			verdict := g.failure
			g.failure = nil
			g.Demand(verdict != nil && strings.HasPrefix(verdict.Error(), "a needless loss"), "the verdict is %v", verdict)
		}
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), lost)
	})
}

// The checker is told of a reset to nothing, whose seal only a landmark shows, and then of the next reset.
func TestALandmarkExcusesNoNeedlessLoss(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"the holders are sound": true, "all are damaged": false}, func(g *stage, sound bool) {
		g.Put("feeder/7")
		g.Run(time.Second)
		r, n := &g.checker, g.leader()
		before := r.lossCheck
		r.enabled, r.strict, r.acknowledged, r.unsealed = true, false, maps.Clone(r.acknowledged), map[uint64]openedReset{}
		if !sound {
			r.hurt = seatsOf(g.nodes...)
		}
		reset := protocol.Entry{Position: 1, Epoch: g.first + 1}
		r.onReset(n, &reset)
		e, seal := g.Mark(n).Head, g.Mark(n).Seal
		r.unsealed[seal.Epoch] = r.unsealed[reset.Epoch] // only the present epoch has a seal that is sound
		r.watchLosses(n, protocol.Keep{Landmark: new(protocol.Landmark).Next(&e, &seal)})
		g.Demand(r.unsealed[seal.Epoch].landmarked, "the checker has not seen the landmark")
		reset.Epoch++
		r.onReset(n, &reset)
		verdict := g.failure
		g.failure, r.lossCheck, r.hurt, r.strict = nil, before, 0, true
		g.Demand(sound == (verdict != nil && strings.HasPrefix(verdict.Error(), "a needless loss")), "the verdict is %v", verdict)
	})
}
