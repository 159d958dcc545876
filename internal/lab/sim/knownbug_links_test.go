package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The leader alone has the last entry, which nobody was told is committed. The others have every
// acknowledged write, but they wait for the best log for as long as its heartbeats come.
func TestKnownBugALeaderWhoseDataNeverArrivesHoldsUpARollCallOrAReset(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"roll call": false, "reset": true}, func(g *stage, reset bool) {
		g.AllowResets()
		put := g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		onlyHeartbeats := func(from, _ *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Heartbeat); !ok && from == cast[0] {
				return nil
			}
			return message
		}
		g.network.tamper = onlyHeartbeats
		g.put(cast[0], "orphan")
		g.Run(100 * time.Millisecond)
		if reset {
			g.Wipe(cast[2:]...)
		} else {
			g.Blackout()
			g.network.tamper = onlyHeartbeats
			g.Start(cast...)
		}
		var probes []*operation
		served := func() bool {
			return slices.ContainsFunc(probes, func(o *operation) bool { return o.outcome == answered })
		}
		for end := g.now + bound; g.now < end && !served() && g.failure == nil; g.Run(time.Second) {
			probes = append(probes, g.put(cast[1], "probe"))
		}
		g.Should(served(), "four of five are up and connected, and commit nothing within %v", bound)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}
