package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// No seal has reached their marks, so their entry looks like a deposed leader's.
func TestKnownBugHoldersThatAreKilledJustAfterAWriteHaveNoProofOfItsLoss(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		holder, machine := cast[0], cast[1]
		before := machine.clone()
		g.oldRunDir = machine.runDir.Clone()
		g.CutOff(cast[2])
		g.onMail = func(_ *node, mail any) {
			if answer, ok := mail.(protocol.Answer); ok && answer.Ticket != 0 {
				g.onMail = nil
				g.after(0, holder.kill)
			}
		}
		put := g.await(g.put(holder, "feeder/7"))
		g.CutOff(holder)
		g.restoreWithMemory(machine, before)
		g.ConvergesWithin(bound)
		g.Put("other")

		g.Revive()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		setAside := slices.ContainsFunc(g.nodes, func(n *node) bool { return len(g.Histories(n)) > 0 })
		g.Should(setAside || g.Has(put) || len(g.Resets()) > 0, "all are back, and it is lost in silence: %v", put)
		g.clients = clients{}
	})
}
