package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const day = 24 * 3600 * protocol.Second

// GetAheadOfTheClocks opens an epoch while all clocks are a day fast, and then sets them right.
func (g *stage) GetAheadOfTheClocks() {
	g.AllowUntracedLoss()
	g.Put("feeder/7")
	g.ShiftClocks(day, g.nodes...)
	g.Rises(func() { reboot(g.nodes...) })
	g.ShiftClocks(^day+1, g.nodes...)
}

func TestOldDisksAreAnnouncedWhileTheEpochIsAheadOfTheClocks(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.GetAheadOfTheClocks()
		goBack := g.OldMachines()
		for _, fault := range []func(){func() { reboot(g.nodes...) }, goBack, goBack} {
			g.Rises(fault)
			g.Run(3 * time.Second)
		}
	})
}

func TestEpochThatIsAheadOfTheClocksRisesOnOldDisks(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.GetAheadOfTheClocks()
		goBack := g.OldDisks()
		g.Rises(func() { reboot(g.nodes...) })
		g.ShiftClocks(day/12, g.nodes...)
		g.Rises(goBack)
	})
}

// A machine with no battery for its clock reads 1970 at each boot, or a time that it has saved on its disk.
// Each story has one chance in 10,000 of drawing the same epoch.
func TestLossIsAnnouncedThoughTheClocksReadAsBefore(t *testing.T) {
	type boot struct {
		clock protocol.Time
		wiped bool
	}
	variants(t, Options{Replicas: 3}, map[string]boot{
		"old disks and unset clocks": {0, false}, "old disks and their clocks": {dawn + day, false},
		"old disks and an epoch that is just ahead": {dawn - 30*protocol.Second, false}, "wiped disks and unset clocks": {0, true},
	}, func(g *stage, b boot) {
		g.AllowUntracedLoss()
		g.Rises(func() { reboot(g.nodes...) })
		lose := g.OldMachines()
		if b.wiped {
			lose = func() { g.WipeMachines(g.nodes...) }
		}
		var epochs [2]uint64
		for i := range epochs {
			for _, n := range g.nodes {
				n.clockOffset += b.clock - n.clock()
			}
			g.clients = clients{} // their stamps may fall
			lose()
			g.Run(protocol.TickInterval)
			g.ConvergesWithin(bound)
			epochs[i] = g.Put("breaker/7").stamp.epoch
		}
		g.Demand(epochs[0] != epochs[1], "epoch %d opened again", epochs[0])
	})
}

// SetClocks makes all clocks read one time.
func (g *stage) SetClocks(to protocol.Time) {
	for _, n := range g.nodes {
		n.clockOffset += to - n.clock()
	}
}

func TestAShortLeadIsWaitedOutSoThatOldDisksOpenAHigherEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Rises(func() { reboot(g.nodes...) })
		g.SetClocks(g.nodes[0].clock() - 8*protocol.Second)
		goBack := g.OldMachines()
		for _, fault := range []func(){func() { reboot(g.nodes...) }, goBack, goBack, func() { g.WipeMachines(g.nodes...) }} {
			g.Rises(fault)
		}
	})
}

func TestNoEpochOpensOnClocksThatAreSetSoonAfterTheBoot(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Rises(func() { reboot(g.nodes...) })
		goBack := g.OldMachines()
		for _, fault := range []func(){func() { reboot(g.nodes...) }, goBack, func() { g.WipeMachines(g.nodes...) }} {
			g.Rises(func() {
				before := g.nodes[0].clock()
				g.SetClocks(0)
				fault()
				g.Run(8 * time.Second)
				g.SetClocks(before + 8*protocol.Second)
			})
		}
	})
}

func TestAnEpochWaitsForWrongClocksNoLongerThanItMust(t *testing.T) {
	type clocks struct {
		behind protocol.Time
		wait   time.Duration
	}
	variants(t, Options{Replicas: 3}, map[string]clocks{
		"right": {0, 0}, "4s behind": {4 * protocol.Second, 4 * time.Second}, "9s behind": {9 * protocol.Second, 9 * time.Second},
		"a minute behind": {60 * protocol.Second, 0}, "unset": {dawn, 10 * time.Second},
	}, func(g *stage, c clocks) {
		put := g.Put("breaker/7")
		g.AllowResets()
		g.Rises(func() { reboot(g.nodes...) })
		g.SetClocks(g.nodes[0].clock() - c.behind)
		g.outlivePowerCut(c.wait + 3*time.Second)
		g.Reads(put)
		g.CalledTheRoll(2)
	})
}

// The story makes the one chance in 10,000 come true.
func TestKnownBugTheSameDisksClocksAndDrawOpenTheSameEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.reconfigure(func(n *node) {
			n.config.Random = func() uint64 { return g.random.Uint64() / (2 * timeline.PerEra) * (2 * timeline.PerEra) }
		})
		g.Rises(func() { reboot(g.nodes...) })
		goBack := g.OldMachines()
		var puts [2]*operation
		for i := range puts {
			g.SetClocks(dawn + day)
			g.clients, g.checker.judgeFrom = clients{}, never
			goBack()
			g.Run(protocol.TickInterval)
			g.ConvergesWithin(bound)
			puts[i] = g.Put(fmt.Sprint("breaker/", i))
		}
		g.Demand(!g.Has(puts[0]), "the group has kept the write")
		g.Should(puts[0].stamp.epoch != puts[1].stamp.epoch, "%v is lost in its own epoch", puts[0])
		g.clients = clients{}
	})
}

// A small group listens for longer after a boot, so only a large one is back within the second of the epoch that it forgot.
func TestIndexRisesIfDisksGoBackWithinTheSecond(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		goBack := g.OldMachines()
		for range 3 {
			g.Rises(goBack)
		}
	})
}
