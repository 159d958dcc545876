package sim

import (
	"testing"
	"time"
)

// Each of these runs has a twin that no replica can tell from it, and in which the same behaviour is right: see journal/impossible.

func TestKnownBugAForgedEpochIsBelievedAfterABlackout(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast, image := g.ImageOfAFollower()
		put := g.Put("feeder/7")
		g.Run(100 * time.Millisecond)
		g.PowerCycle(g.nodes...)
		g.Lie(cast[1], image, lie{openEpoch})
		g.ConvergesWithin(bound)
		g.Demand(g.Has(put) || g.resets() > 0, "lost with no reset: %v", put)
		g.Should(g.Has(put), "one replica has undone %v", put)
	})
}

func TestKnownBugARevivedFounderThatIsCutOffServes(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		founder, put := g.ReviveTheFounder(false)
		g.AllowUntracedLoss()
		g.Run(3 * time.Second)
		read := g.get(founder, put.key)
		g.Run(time.Second)
		g.Should(read.outcome != answered || read.saw.value == put.value, "%v follows %v", read, put)
		g.Heal()
		g.Run(5 * time.Second)
		g.ConvergesWithin(bound)
		g.clients = clients{}
	})
}

func TestKnownBugAWriteIsLostWithAllItsCopies(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put := g.Put("feeder/7")
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		g.Demand(ownsUpTo(g.ResetOnce(), put), "the epoch says nothing of %v", put)
		g.Should(g.Has(put), "lost: %v", put)
	})
}

func TestKnownBugAllMachinesGoBackTogetherInSilence(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		var put *operation
		g.RollBack(func() { put = g.Put("feeder/7") })
		g.ConvergesWithin(bound)
		g.ShouldKeepOrAnnounce(put)
	})
}

func TestKnownBugAnOrderGivesUpAWriteThatOnlyTheAbsentHold(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowUntracedLoss()
		put, _, _ := g.WriteOnFive(g.wipe)
		g.GoOnWithoutTheAbsent()
		g.Demand(ownsUpTo(g.ResetOnce(), put), "the epoch says nothing of %v", put)
		g.Should(g.Has(put), "given up: %v", put)
	})
}
