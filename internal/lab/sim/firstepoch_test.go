package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestDisksThatGoBackToTheirFirstBytesOpenANewEpochEachTime(t *testing.T) {
	for _, size := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { tell(t, Options{Replicas: size}, goBackToTheFirstBytes) })
	}
}

func goBackToTheFirstBytes(g *stage) {
	g.Demand(g.Put("feeder/6").stamp.epoch == 1, "a group that has never run has left epoch 1")
	for range 2 {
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
		g.Demand(now.Epoch > lost.stamp.epoch && now.Index > lost.stamp.index, "epoch %d, index %d follows %v", now.Epoch, now.Index, lost)
		g.Demand(len(g.Resets()) == 0, "what may be a new group's first start was a reset")
	}
}

func TestANewGroupStaysInTheFirstEpochOnlyIfAMajorityHasNeverRun(t *testing.T) {
	for moved := range 6 {
		g := &stage{Group: NewGroup(Options{Replicas: 5}), t: t}
		for _, n := range g.nodes[:moved] {
			n.config.FirstStart = nil
		}
		g.AllowUntracedLoss()
		g.ConvergesWithin(3 * time.Second)
		epoch := g.Put("feeder/7").stamp.epoch
		g.Demand((epoch == 1) == (moved < 3) && len(g.Resets()) == 0, "with %d of five moved, it is in epoch %d", moved, epoch)
	}
}
