package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestDisksThatGoBackToTheirFirstBytesOpenANewEpochEachTime(t *testing.T) {
	for _, size := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { tell(t, Options{Replicas: size}, goBackToTheFirstBytes) })
	}
}

func goBackToTheFirstBytes(g *stage) {
	g.Demand(g.Put("feeder/6").stamp.index == 2 && len(g.Epochs()) == 0, "a group that has never run has not begun afresh")
	for range 2 {
		lost := g.Put("feeder/7")
		g.AllowUntracedLoss()
		g.checker.judgeFrom = never
		for _, n := range g.nodes {
			n.cutPower()
			g.LoseLandmarks(n)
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

func TestANewGroupBeginsAtIndexOneOnlyIfAMajorityHasNeverRun(t *testing.T) {
	for moved := range 6 {
		g := &stage{Group: NewGroup(Options{Replicas: 5}), t: t}
		for _, n := range g.nodes[:moved] {
			n.config.FirstStart = nil
		}
		g.AllowUntracedLoss()
		g.ConvergesWithin(3 * time.Second)
		at := g.Put("feeder/7").stamp
		g.Demand((at.index == 2) == (moved < 3) && at.epoch > 1 && len(g.Resets()) == 0, "with %d of five moved, it is at %v", moved, at)
	}
}

func TestTicketsThatComeBackHideNoLoss(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"beside landmarks": true, "with the whole machines": false}, func(g *stage, landmarks bool) {
		lost := g.Put("feeder/7")
		g.Run(time.Second)
		g.AllowUntracedLoss()
		g.checker.judgeFrom, g.clients = never, clients{}
		for _, n := range g.nodes {
			if n.cutPower(); !landmarks {
				g.LoseLandmarks(n)
			}
			n.restore(emptyDisks())
			n.format()
			n.config.FirstStart = func() bool { return true }
			n.start()
		}
		g.ConvergesWithin(bound)
		now := g.Put("feeder/7").stamp
		g.Demand(now.epoch > lost.stamp.epoch && (now.index > lost.stamp.index || !landmarks), "%v follows %v", now, lost)
		for _, n := range g.nodes {
			n.config.FirstStart = nil
		}
	})
}

// Whole machines go back as fast as they can, so only the clock orders their epochs.
func TestFirstEpochsInQuickSuccessionRise(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		g.AllowUntracedLoss()
		n, epochs := g.nodes[0], []uint64{g.first}
		for range 10 {
			g.checker.judgeFrom, g.clients = never, clients{}
			n.cutPower()
			g.LoseLandmarks(n)
			n.restore(emptyDisks())
			n.format()
			n.config.FirstStart = func() bool { return true }
			n.start()
			g.ConvergesWithin(bound)
			epochs = append(epochs, g.Put("feeder/7").stamp.epoch)
		}
		n.config.FirstStart = nil
		g.Demand(slices.IsSorted(epochs) && len(slices.Compact(slices.Clone(epochs))) == len(epochs), "the epochs are %v", epochs)
	})
}
