package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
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

// Only the log or the mark says which history a checkpoint belongs to.
func TestKnownBugALateCheckpointWithoutLogAndMarkIsNotSetAside(t *testing.T) {
	tell(t, nine, func(g *stage) {
		_, _, survivors := g.ResetWithoutSurvivors()
		n := survivors[0]
		g.Swap(n, disks{disk.NewMemory(0), n.checkpoints.Clone(), disk.NewMemory(0)})
		g.Heal()
		g.ConvergesWithin(bound)
		g.Should(len(g.Histories(n)) > 0, "%v had a whole checkpoint of the lost writes, and has set nothing aside", n)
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
