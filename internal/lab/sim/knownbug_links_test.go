package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The others cannot tell this from a thin link at the one that writes, which must not depose a leader.
func TestKnownBugALeaderOnAThinLinkStaysIfOnlyAMinorityWrites(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Run(500 * time.Millisecond)
		cast, busy := g.Cast(), g.now
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Batch); !ok || to != cast[0] {
				return message
			}
			busy = max(busy, g.now) + 500*time.Millisecond
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		for end := g.now + bound; g.now < end && g.failure == nil; g.Run(100 * time.Millisecond) {
			g.put(cast[1], "load")
		}
		put := g.put(cast[1], "later")
		g.Run(3 * time.Second)
		g.Should(put.outcome == answered, "two of three have sound links, and after %v a write through one of them still fails", bound)
		g.Heal()
	})
}

func TestKnownBugHeartbeatsAloneOverfillAThinLink(t *testing.T) {
	tell(t, nine, func(g *stage) {
		const perByte = 16 * time.Microsecond // 0.5 Mbit/s, since these packets have no headers
		far, busy := g.Cast()[1], g.now
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if message = awake(message); to != far {
				return message
			}
			p := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			busy = max(busy, g.now) + perByte*time.Duration(len(p.bytes))
			g.after(busy-g.now, func() { g.enclose(p).happen(g.Group) })
			return nil
		}
		g.Run(10 * time.Second)
		state := far.view().State
		g.Should(state == consensus.StateServing && busy-g.now < time.Second/4, "nobody writes, and %v is %s behind a queue of %v", far, state, busy-g.now)
		g.Heal()
	})
}
