package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The damage must fall between the node's order and the cleaner's turn, and the process must die before
// a reset has saved the keys from its memory. So the story tries again and again.
func TestDamageToItsListOfCheckpointsCostsAGroupOfOneNoKey(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 1}, func(g *stage) {
		n, lost := g.nodes[0], false
		g.AllowResets()
		for try := 0; try < 300 && !lost; try++ {
			puts, damaged := g.Fill(), g.checker.notices[protocol.NoticeAnchorDamaged]
			n.scrambled, g.checker.hurt = true, seatsOf(n)
			for range 20 {
				if open := !field(n.replica, "checkpointer", "checkpoints").IsNil(); open {
					for _, root := range field(n.replica, "checkpointer", "checkpoints", "keep", "kept").Seq2() {
						root.SetZero()
					}
				}
				if g.Run(g.between(0, protocol.TickInterval)); g.checker.notices[protocol.NoticeAnchorDamaged] > damaged {
					break
				}
			}
			g.Run(g.between(0, 100*time.Millisecond))
			n.kill()
			n.start()
			g.Run(protocol.TickInterval)
			g.ConvergesWithin(bound)
			lost = slices.ContainsFunc(puts, func(put *operation) bool { return !g.Has(put) })
		}
		g.Demand(!lost, "keys are gone, though only memory was damaged")
	})
}
