package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// All boot on old disks, and then on those that they had before.
func TestAWriteThatARollCallGaveUpStaysAwayAndIsSetAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"by its first landmark": 0, "by a later one": 30}, func(g *stage, thousands int) {
		g.AllowUntracedLoss()
		kept := g.Put("kept")
		g.Run(time.Second)
		older := g.OldDisks()
		lost := g.Put("given up")
		g.Run(time.Second)
		newer := g.OldDisks()
		g.Rises(older)
		g.Demand(!g.Has(lost), "the old disks have %v", lost)
		if thousands > 0 {
			g.Limit(func(l *protocol.Limits) { *l = protocol.DefaultLimits })
			_, landmarks := g.burst(thousands)
			g.Demand(landmarks > 0, "no landmark was renewed")
		}
		g.Run(time.Second)
		g.Rises(newer)
		g.Reads(kept)
		g.Demand(!g.Has(lost), "it was given up, and is back: %v", lost)
		g.Run(time.Second)
		g.Exports(g.nodes, kept, lost)
	})
}

func TestARollCallThatKeptEverythingGivesUpNothingWhenItIsForgotten(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		put := g.Put("kept")
		g.Run(time.Second)
		goBack := g.OldDisks()
		g.Rises(func() { reboot(g.nodes...) })
		g.Run(time.Second)
		g.Rises(goBack)
		g.Reads(put)
	})
}

// The later roll calls went on from entries of the first one's epoch, which the returning disks never had.
func TestAWriteThatARollCallGaveUpStaysAwayAfterLaterOnes(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"on one chain": false, "with the log trimmed between": true}, func(g *stage, trim bool) {
		g.AllowUntracedLoss()
		kept := g.Put("kept")
		g.Run(time.Second)
		older := g.OldDisks()
		lost := g.Put("given up")
		g.Run(time.Second)
		newer := g.OldDisks()
		g.Rises(older)
		for range 2 {
			if trim {
				g.Churn()
			}
			g.Rises(func() { reboot(g.nodes...) })
		}
		g.Run(time.Second)
		g.Rises(newer)
		g.Reads(kept)
		g.Demand(!g.Has(lost), "it was given up, and is back: %v", lost)
		g.Run(time.Second)
		g.Exports(g.nodes, kept, lost)
	})
}
