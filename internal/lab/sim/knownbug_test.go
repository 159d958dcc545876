package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests that demand what the promises say, and are expected to fail. See "Known limits" in spec/CONVERGENCE.md.

// Should is Demand for a known bug.
func (g *stage) Should(so bool, format string, args ...any) {
	g.t.Helper()
	g.Demand(true, "")
	var wrong error
	if !so {
		wrong = fmt.Errorf(format, args...)
	}
	knownbug.Shows(g.t, wrong)
}

// ShouldKeepOrAnnounce demands a put, or else a reset.
func (g *stage) ShouldKeepOrAnnounce(put *operation) {
	g.t.Helper()
	g.Should(g.Has(put) || len(g.Resets()) > 0, "lost in silence: %v", put)
	g.clients = clients{} // their history shows the loss too
}

// The eight hold the same bytes as if the ninth were alone in holding a write that four old disks hide.
func TestKnownBugMajorityDoesNotServeWhileAPossibleHolderIsAbsent(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		g.Blackout(cast[0])
		g.Start(cast...)
		g.Should(g.RunUntil(bound, g.agrees), "eight are up and connected, and do not serve within %v", bound)
		g.Heal()
		g.Start(cast[0])
		g.ConvergesWithin(bound)
	})
}

// The same holds if the replica is heard, but its last entry cannot be had: two old disks would hide that write.
func TestKnownBugARollCallWaitsForAPossibleHolderWhoseDataNeverArrives(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		put, cast := g.WithholdLastEntry(false)
		g.Should(g.CommitsWithin(bound, cast[1]), "four of five are up and connected, and commit nothing within %v", bound)
		g.Demand(cast[1].view().State == consensus.StateDoubt, "they do not say that they are in doubt")
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

// Nobody is present to dissent.
func TestKnownBugMajorityWithTheSameFlipIsBelieved(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		puts, cast := g.Fill(), g.Cast()
		g.CutOff(cast[2])
		g.ForgeAway(cast[:2], puts[0])
		g.ConvergesWithin(bound)
		g.ShouldKeepOrAnnounce(puts[0])
		g.Heal()
		g.PowerCycle(g.nodes...) // a replay may yet find it out
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.clients = clients{}
	})
}

func TestKnownBugMachineRestoredWithItsMemoryHidesAWrite(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(bound)
		g.ShouldKeepOrAnnounce(put)
	})
}

func TestKnownBugEpochFallsIfEveryCounterIsGoneAndClocksAreBehind(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		before := g.Put("feeder/7").stamp
		for _, n := range g.nodes[:2] {
			n.clockOffset -= 24 * 3600 * protocol.Second
		}
		g.WipeMachines(g.nodes...)
		g.ConvergesWithin(bound)
		after := g.Put("feeder/7").stamp
		g.Should(after.epoch > before.epoch, "stamps went from %v to %v", before, after)
		g.clients = clients{}
	})
}

// From outside, a disk that is slow looks like one that is read again and again in vain. A reset waits 130 s for either.
func TestKnownBugAResetFromAWholeStateWaitsForADiskThatIsBeingRead(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		reading := g.ReadForEver(g.nodes[4])
		g.Wipe(g.nodes[:3]...)
		g.Should(g.RunUntil(bound, reading), "four of five do not serve within %v", bound)
		g.Demand(g.RunUntil(2*time.Minute, reading), "they wait for ever")
		g.nodes[4].toil.stalled = 0
		g.Revive()
		g.Reads(puts...)
	})
}

// The late replica cannot tell whether its history is older than the group's, or a later one with a lower epoch.
func TestKnownBugAReplicaWhoseHistoryWasGivenUpIsNoHelpInARollCall(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		g.CutOff(cast[2])
		g.WipeAndGoOn(cast[:2]...)
		put := g.Put("breaker/7")
		g.ConvergesWithin(time.Second)
		g.Wipe(cast[1])
		reboot(cast[0], cast[2])
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Should(g.resets() == 1, "a second epoch has opened, though only one replica was wiped")
	})
}
