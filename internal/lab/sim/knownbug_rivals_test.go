package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
)

// The images of a majority go back, with all that lies beside the keys.
func TestKnownBugARivalManifestUndoesWritesIfTheKeysGoBackToo(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		a, b := g.nodes[0], g.nodes[1]
		g.Authority()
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
		g.UndoesWritesUnder(first, second, b, g.nodes[3], g.nodes[4])
	})
}

// Only a bare majority was there to pledge itself. One of those loses all that it had, and the other two are away.
func TestKnownBugARivalManifestUndoesWritesIfOnePledgeIsLost(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		a, b, c, d, e := g.nodes[0], g.nodes[1], g.nodes[2], g.nodes[3], g.nodes[4]
		g.Authority()
		g.Put("feeder/7")
		g.CutOff(d, e)
		g.ConvergesWithin(bound)
		first := g.Strand(d, a, c, d, e)
		g.AllowUntracedLoss()
		g.WipeMachines(b)
		b.pledge = nil
		g.CutOff(a, c)
		g.GoOn(0, a, c)
		second := g.Strand(c, b, a, c)
		g.UndoesWritesUnder(first, second, b, d, c)
	})
}

// UndoesWritesUnder lets the group take a write under the first manifest, until the holder of the second returns. Each removes one seat.
func (g *stage) UndoesWritesUnder(first, second *manifest.Manifest, holder, leftFirst, leftSecond *node) {
	o := g.Authority()
	o.signed = append(o.signed, first)
	g.CutOff(holder, leftFirst)
	g.Run(time.Second)
	g.ConvergesWithin(bound)
	put := g.Put("breaker/7")

	o.signed[1] = second
	g.CutOff(leftSecond)
	for _, n := range g.nodes { // or a reset might go on from a state that is still in memory
		n.kill()
		n.adopt(holder.manifest)
		n.restart()
	}
	g.Run(time.Second)
	g.ConvergesWithin(bound)
	kept := g.Has(put)
	g.Demand(kept || g.Put("probe").stamp.epoch > put.stamp.epoch, "lost in silence: %v", put)
	g.Should(kept, "lost: %v", put)
}
