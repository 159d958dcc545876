package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The savepoints name the lost chunk, but a cold start does not read it. The remains of the checkpoint know that it is gone.
func TestAnEpochThatGoesOnFromRemainsOpensOnNoSavepoint(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		saved := g.Fill()
		g.Run(time.Second)
		g.Limit(func(l *protocol.Limits) { l.SaveBytes = 1 << 20 })
		for i := range 60 {
			g.Put(fmt.Sprint("later/", i))
		}
		g.Run(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, saved[18])
		}
		roots := map[uint64]protocol.AppliedState{}
		g.onMail = func(n *node, mail any) {
			if progress, ok := mail.(protocol.Progress); ok && progress.Loaded && progress.State.Epoch > g.first && progress.State.Ballot != (protocol.Ballot{}) {
				state := progress.State
				if other, seen := roots[state.Position]; seen && other != state {
					g.fail("%v has a second state at position %d", n, state.Position)
				}
				roots[state.Position] = state
			}
		}
		// A replica that knows its anchor to be lost loads nothing until the reset.
		g.RunUntil(healing, func() bool { return g.checker.notices[protocol.NoticeAnchorLost] == len(g.nodes) || g.resets() > 0 })
		if g.Run(200 * time.Millisecond); g.resets() == 0 {
			restartProcesses(g.nodes...)
		}
		g.Run(healing)
		g.ConvergesWithin(bound)
		g.Run(healing)
		g.Demand(g.checker.notices[protocol.NoticeSalvagedPart] == 1 && g.checker.notices[protocol.NoticeStateDamaged] == 0, "the notices are %v", g.checker.notices)
		g.Lost(g.ResetOnce(), saved[18])
	})
}
