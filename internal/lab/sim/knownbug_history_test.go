package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Each may be the last copy of its writes, so none is deleted to keep the bound of three times the state.
func TestKnownBugHistoriesThatAreSetAsidePassTheBoundOnTheDisk(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		late, copies := g.nodes[2], 1
		for range 3 {
			g.Fill()
			g.CutOff(late)
			g.WipeAndGoOn(g.nodes[:2]...)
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

// A survivor cannot tell the entries that were confirmed from those that a later leader replaced.
func TestKnownBugALossyEpochCanOpenOnAStateThatNeverWas(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("kept")
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[0])
		replaced := g.put(cast[0], "replaced")
		g.Run(2 * time.Second)
		g.Put("lost")
		g.Demand(g.await(g.get(cast[1], replaced.key)).saw.value == "", "the deposed leader's write took effect")
		g.Wipe(cast[1:]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Should(g.await(g.get(cast[1], replaced.key)).saw.value == "", "the epoch has %v, which the group's history never had", replaced)
	})
}

// The group must serve within 30 s, and cannot tell whether the absent replica has more, or is dead.
func TestKnownBugAResetGoesOnFromASurvivorThatIsBehind(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		kept, cast := g.Put("kept"), g.Cast()
		g.Run(time.Second)
		g.CutOff(cast[3])
		put := g.Put("feeder/7")
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(cast[4])
		g.Wipe(cast[:3]...)
		g.ConvergesWithin(bound)
		g.Revive()
		g.Reads(kept)
		g.Should(g.Has(put), "a sound replica held %v, which is only set aside", put)
		g.Exports(cast[4:], put)
	})
}

// The holder has the same bytes as if the first epoch had never opened, and may have the last copy of a write.
func TestKnownBugAWriteThatWasGivenUpComesBackIfNoLandmarkSaysSo(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, ...*node){
		"the landmarks are lost": (*stage).WipeMachines,
		"a later reset has replaced them": func(g *stage, nodes ...*node) {
			g.WipeAndGoOn(nodes[0])
			g.Wipe(nodes...)
		},
	}, func(g *stage, forget func(*stage, ...*node)) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		g.CutOff(cast[2])
		g.WipeAndGoOn(cast[:2]...)
		g.Lost(g.ResetOnce(), put)
		forget(g, cast[:2]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Should(!g.Has(put), "it was given up, and is back: %v", put)
	})
}

// The bytes are those of a reset that never answered, and whose landmark only a minority kept.
func TestKnownBugAWriteThatWasGivenUpComesBackIfAMajoritysLandmarksGoBack(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Put("kept")
		g.Run(time.Second)
		majority := g.Cast()[:3]
		var landmarks []*disk.Memory
		for _, n := range majority {
			landmarks = append(landmarks, n.keys.Clone())
		}
		_, lost, _, goBack := g.GiveUpTheLastWrite()
		g.Rises(func() {
			for i, n := range majority {
				n.keys.Restore(landmarks[i])
			}
			g.Heal()
			goBack()
		})
		g.Should(!g.Has(lost), "it was given up, and is back: %v", lost)
	})
}

// The holders have the same bytes as if the landmark's reset had come after their write, and had given it up.
func TestKnownBugAStaleLandmarkDecidesIfNoMajorityOverrulesIt(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		confirmed, stale := g.AbandonAnEpoch(3)
		holders := g.nodes[3:]
		g.Rises(func() { g.WipeMachines(g.nodes[1:3]...); reboot(holders...); stale.start() })
		g.Should(g.Has(confirmed), "two sound replicas held %v, which is only set aside", confirmed)
		g.Run(time.Second)
		g.Exports(holders, confirmed)
	})
}
