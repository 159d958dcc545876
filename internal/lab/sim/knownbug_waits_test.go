package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The files may be intact, and the last copy. Without give_up_after the group prefers them to its 30 s.
func TestKnownBugAMajorityWaitsForFilesThatCannotBeRead(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, []*node) []*locked{
		"every checkpoint": func(_ *stage, cast []*node) (dirs []*locked) {
			for _, n := range cast {
				dirs = append(dirs, lock(n, &n.config.Checkpoints))
			}
			return dirs
		},
		"the only log with a write, after a power cut": func(g *stage, cast []*node) []*locked {
			before := cast[1].clone()
			g.CutOff(cast[2])
			g.Put("feeder/7")
			reboot(cast...)
			g.Swap(cast[1], before)
			defer g.Heal()
			return []*locked{lock(cast[0], &cast[0].config.Log)}
		},
	}, func(g *stage, harm func(*stage, []*node) []*locked) {
		g.Churn() // so that the log is trimmed
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		dirs := harm(g, cast)
		g.Should(g.CommitsWithin(bound, cast[1]), "all are up and connected, and commit nothing within %v", bound)
		for _, dir := range dirs {
			dir.names = nil
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// The next epoch could be below the last, or far ahead.
func TestKnownBugAWipedMajorityWaitsIfItsClocksDiffer(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[4])
		cast[0].clockOffset += 24 * 3600 * protocol.Second
		cast[1].clockOffset += 24 * 3600 * protocol.Second
		g.Wipe(cast[:3]...)
		g.Should(g.CommitsWithin(bound, cast[1]), "four of five are up and connected, and commit nothing within %v", bound)
		cast[0].clockOffset -= 24 * 3600 * protocol.Second
		cast[1].clockOffset -= 24 * 3600 * protocol.Second
		g.Heal()
		g.ConvergesWithin(bound)
	})
}
