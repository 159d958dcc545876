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

// A state leaves memory only through its replica's own disk.
func TestKnownBugAResetCannotUseASurvivorThatCannotSaveItsMemory(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(cast[2])
		mend := g.LoseDiskUnder(cast[2])
		g.Wipe(cast[:2]...)
		g.Heal()
		served := g.CommitsWithin(bound, cast[0])
		mend()
		g.ConvergesWithin(bound)
		g.Should(served && g.Has(puts[0]), "a replica that is present has every write, and the group does not serve them within %v", bound)
		g.Run(time.Second)
		g.Exports(cast[2:], puts...)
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
