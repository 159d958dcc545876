package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// The images of a majority go back, with all that lies beside the keys.
func TestKnownBugARivalManifestUndoesWritesIfTheKeysGoBackToo(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		o, a, b := g.Authority(), g.nodes[0], g.nodes[1]
		g.Put("feeder/7")
		var old []disks
		for _, n := range g.nodes {
			old = append(old, n.clone())
		}
		first := g.Strand(g.nodes[3], a)
		g.AllowUntracedLoss()
		for _, n := range g.nodes[1:] {
			g.Swap(n, old[n.seat])
		}
		g.ForgetPledges()
		g.GoOn(2, a)
		second := g.Strand(g.nodes[4], b, a)

		o.signed = append(o.signed, first)
		g.CutOff(b, g.nodes[3])
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		put := g.Put("breaker/7")

		o.signed[1] = second
		g.CutOff(g.nodes[4])
		for _, n := range g.nodes { // or a reset might go on from a state that is still in memory
			n.kill()
			n.adopt(b.manifest)
			n.restart()
		}
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		kept := g.Has(put)
		g.Demand(kept || g.Put("probe").stamp.epoch > put.stamp.epoch, "lost in silence: %v", put)
		g.Should(kept, "lost: %v", put)
	})
}
