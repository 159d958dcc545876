package sim

import "testing"

// Every seat is present, so the group must go on. Its only other choice is the empty state.
func TestKnownBugAResetServesMemoryThatNobodySealed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.LeaveOnlyWrongMemory()
		g.Should(g.Has(puts[0]) || !g.Has(puts[1]), "the group serves a state that never was")
	})
}
