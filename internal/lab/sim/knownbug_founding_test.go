package sim

import "testing"

// Only an epoch that no roll call opened pages anybody.
func TestKnownBugALossToOldDisksLooksLikeAnyBlackout(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/6")
		images := []disks{g.nodes[0].clone(), g.nodes[1].clone(), g.nodes[2].clone()}
		lost := g.Put("feeder/7")
		g.bootOn(images)
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(lost), "the group has kept the write")
		g.Should(len(g.Resets()) > 0, "%v is lost, and the only epoch is a roll call's", lost)
	})
}
