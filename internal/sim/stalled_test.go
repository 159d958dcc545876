package sim

import (
	"testing"
	"time"
)

func TestEveryReplicaLearnsWhoseDisksAreFull(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		for _, n := range cast[:5] {
			n.log.SetCapacity(1)
		}
		g.KeepWriting()
		g.Run(8 * time.Second)
		stalled := cast[8].replica.View().Stalled
		g.Demand(stalled.Count() == 5, "the disks of %v are said to be full", stalled)
		for _, n := range cast[:5] {
			n.log.SetCapacity(0)
		}
		g.ConvergesWithin(10 * time.Second)
		g.Run(time.Second)
		stalled = cast[8].replica.View().Stalled
		g.Demand(stalled == 0, "the disks of %v are still said to be full", stalled)
		g.KeptItsEpoch()
	})
}
