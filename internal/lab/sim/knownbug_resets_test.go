package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Every seat is present, so the group must go on. Its only other choice is the empty state.
func TestKnownBugAResetServesMemoryThatNobodySealed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.LeaveOnlyWrongMemory()
		g.Should(g.Has(puts[0]) || !g.Has(puts[1]), "the group serves a state that never was")
	})
}

func TestKnownBugReplaysThatAlwaysDifferOpenEpochsWithoutEnd(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.onMail = func(n *node, mail any) {
			if !is[protocol.Apply](mail) {
				return
			}
			find[kv.Machine](n.stateMachine()).OnWrite = func(bool) {
				if g.onMail != nil {
					find[merkle.Store](n.stateMachine()).Put([]byte("p"), []byte{byte(n.seat)})
				}
			}
		}
		g.put(g.nodes[0], "breaker/7")
		g.Run(8 * time.Second)
		g.Should(g.resets() <= 1, "%d epochs have opened", g.resets())
		g.onMail = nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}
