package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Every seat is present, so the group must go on. Its only other choice is the empty state.
func TestKnownBugAResetServesMemoryThatNobodySealed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.LeaveOnlyWrongMemory()
		g.Should(g.Has(puts[0]) || !g.Has(puts[1]), "the group serves a state that never was")
	})
}

// The horizon moves, so a ballot that was just beyond it becomes valid, and outranks all that came since.
func TestKnownBugABallotThatTheHorizonHasPassedUndoesAnEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		kept, late := g.Put("kept"), g.nodes[2]
		g.Run(time.Second)
		g.AllowResets()
		forged := g.Mark(late).Head
		forged.Certificate.Ballot.Era = (late.clock() + 100*protocol.Year).Seconds() + 10
		forged.Position, forged.Prev, forged.Batches = forged.Position+1, forged.Hash, nil
		g.certify(&forged)
		for _, n := range g.nodes {
			n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
				mark.Head, mark.Promise = forged, forged.Certificate
				g.signer(n.seat).SignMark(mark)
				return append(records, protocol.Record{Entry: forged})
			})
		}
		late.kill()
		g.CutOff(late)
		g.GoOnWithoutTheAbsent()
		put := g.Put("feeder/7")
		g.Run(15 * time.Second)
		g.Heal()
		late.start()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.Reads(kept)
		g.Should(g.Has(put), "one replica's return has undone %v", put)
		g.clients = clients{}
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
