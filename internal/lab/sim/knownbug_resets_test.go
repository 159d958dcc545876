package sim

import (
	"testing"
	"time"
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
