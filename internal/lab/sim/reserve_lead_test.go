package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func TestKnownBugAnOldSiteThatStartsAMonthLaterOutranksItsReserve(t *testing.T) {
	tell(t, Options{Replicas: 3, ReserveFor: lostGroup}, func(g *stage) {
		_, err := g.fillReserve(backup.Fill, nil)
		g.Demand(err == nil, "%v", err)
		g.ConvergesWithin(10 * time.Second)
		g.ShiftClocks(32*day, g.nodes...)
		g.Run(10 * time.Second)
		// This is where the old site's roll call would open now.
		rival := timeline.Epoch((dawn + protocol.Time(g.now.Microseconds()) + 32*day).Seconds(), 0)
		g.Should(g.leader().view().Applied.Epoch > rival, "the old site would open an epoch above the reserve's")
	})
}
