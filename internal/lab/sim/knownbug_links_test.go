package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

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
