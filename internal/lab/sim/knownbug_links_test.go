package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Replies to fetches have a lane of their own, so the heartbeats do not show their queue. A fetch is
// repeated on a fixed timeout, and each repeat is answered in full, which makes the next reply later.
func TestKnownBugASlowRefillFetchesTheSameRecordsAgainAndAgain(t *testing.T) {
	const perBatch = 500 * time.Millisecond // as a batch of 1 MB takes at 16 Mbit/s
	tell(t, Options{Replicas: 3}, func(g *stage) {
		var puts []*operation
		for i := range 8 {
			puts = append(puts, g.Put(keyName(i)))
		}
		g.ConvergesWithin(time.Second)
		wiped, batches := g.Cast()[1], 0
		var busy time.Duration
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			reply, ok := message.(*protocol.Fetched)
			if !ok || to != wiped {
				return message
			}
			batches += bodies(reply)
			busy = max(busy, g.now) + time.Duration(bodies(reply))*perBatch
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.Wipe(wiped)
		g.RunUntil(bound, g.agrees)
		g.Should(batches <= 3*len(puts), "%d batches were sent to refill a log of %d puts", batches, len(puts))
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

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
