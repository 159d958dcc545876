package sim

import "testing"

func TestKnownBugDisksThatGoBackToTheirFirstBytesOpenTheFirstEpochAgain(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/6")
		lost := g.Put("feeder/7")
		g.AllowUntracedLoss()
		g.checker.judgeFrom = never
		for _, n := range g.nodes {
			n.cutPower()
			n.restore(emptyDisks())
			n.format()
			n.start()
		}
		g.ConvergesWithin(bound)
		now := g.nodes[0].view().Applied
		g.Should(now.Epoch > lost.stamp.epoch && now.Index > lost.stamp.index, "epoch %d, index %d follows %v", now.Epoch, now.Index, lost)
	})
}
