package sim

import (
	"testing"
	"time"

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
		goBack := g.OldDisks()
		for _, fault := range []func(){func() { reboot(g.nodes...) }, goBack, goBack} {
			g.Rises(fault)
			g.Run(3 * time.Second)
		}
	})
}

// The disks hold the same bytes, and the clocks read the same, as after an outage of that length.
func TestKnownBugEpochThatIsAheadOfTheClocksCanFallOnOldDisks(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.GetAheadOfTheClocks()
		goBack := g.OldDisks()
		g.Rises(func() { reboot(g.nodes...) })
		before := g.Put("feeder/7").stamp
		g.ShiftClocks(day/12, g.nodes...)
		goBack()
		g.ConvergesWithin(bound)
		after := g.Put("feeder/7").stamp
		g.Demand(after.epoch != before.epoch, "epoch %d opened again", after.epoch)
		g.Should(after.epoch > before.epoch, "stamps went from %v to %v", before, after)
		g.clients = clients{}
	})
}
