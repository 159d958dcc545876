package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// An audit trail dates a change by these bounds.
func TestOneWrongClockLeavesTheTrueTimeWithinEachViewsBounds(t *testing.T) {
	const day, slack = 24 * 3600 * protocol.Second, 60 * protocol.Second
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		expect := func(present int, width protocol.Time) {
			right := cast[0].clockOffset
			for _, wrong := range []protocol.Time{right + day, right - day} {
				cast[0].clockOffset = wrong
				g.Run(5 * time.Second)
				honest := cast[1].view()
				now := honest.Clock + protocol.Time(honest.ClockSkew.Microseconds())
				for _, node := range cast[:present] {
					v := node.view()
					g.Demand(v.Earliest <= now+slack && now <= v.Latest+slack && v.Latest-v.Earliest <= width+slack, "at %d the bounds are %d and %d", now, v.Earliest, v.Latest)
				}
			}
			cast[0].clockOffset = right
		}
		expect(3, 0)
		g.CutOff(cast[2])
		expect(2, day)
		g.Heal()
	})
}
