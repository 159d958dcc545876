package sim

import (
	"testing"
	"time"
)

// No bounded log can remember the ballot of every position that it has trimmed.
func TestKnownBugProofOfARollbackComesTooLateAfterAnElectionAndATrim(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(bound)
		g.Fill()
		leader := g.leader()
		leader.kill()
		leader.start()
		g.ConvergesWithin(bound)
		g.Churn()
		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.ShouldKeepOrAnnounce(put)
	})
}

// Each may be the last copy of its writes, so none is deleted to keep the bound of three times the state.
func TestKnownBugHistoriesThatAreSetAsidePassTheBoundOnTheDisk(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		late, copies := g.nodes[2], 1
		for range 3 {
			g.Fill()
			g.CutOff(late)
			g.Wipe(g.nodes[:2]...)
			g.ConvergesWithin(bound)
			g.Heal()
			g.ConvergesWithin(bound)
		}
		g.Fill()
		for _, h := range g.Histories(late) {
			if _, complete := g.Backup(late, h); complete {
				copies++
			}
		}
		g.Should(copies <= 3, "%v keeps %d whole states", late, copies)
	})
}
