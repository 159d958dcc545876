package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// RuinNewerState cuts four off, and has the other five write until only their checkpoints
// have those writes. It then wipes four of the five, and spoils some values on the last.
func (g *stage) RuinNewerState(keys []string, spoiled func(i int) bool) (newer []*operation, last *node) {
	g.AllowResets()
	cast := g.Cast()
	g.CutOff(cast[5:]...)
	var corrupted []*operation
	for i, key := range keys {
		if newer = append(newer, g.await(g.put(cast[0], key))); spoiled(i) {
			corrupted = append(corrupted, newer[i])
		}
	}
	for at := g.clients.seal.Position; g.Mark(cast[0]).Anchor.Position <= at; {
		g.await(g.put(cast[0], "filler"))
	}
	g.ConvergesWithin(time.Second)
	g.Wipe(cast[1:5]...)
	g.CorruptPuts(cast[0], corrupted...)
	return newer, cast[0]
}

func TestSalvagePrefersAWholeOlderStateToRuins(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"the four kept running": false, "the four restart": true}, func(g *stage, restart bool) {
		puts := g.Fill()
		var keys []string
		for i := 0; i < len(puts); i += 3 {
			keys = append(keys, puts[i].key)
		}
		newer, last := g.RuinNewerState(keys, func(int) bool { return true })
		for _, n := range g.nodes {
			if restart && g.checker.away.Has(n.seat) {
				n.kill()
				n.start()
			}
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...) // all of the older state, with nothing of the newer mixed in
		g.Lost(g.ResetOnce(), newer...)
		logs := slices.DeleteFunc(g.Histories(last), func(h replica.History) bool { return h.Position == 0 })
		g.Demand(len(logs) == 1, "%v has set aside the logs %v", last, logs)
	})
}

func TestSalvagePrefersANewerStateThatLacksLittle(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		older := g.Fill()
		var keys []string
		for i := range 60 {
			keys = append(keys, fmt.Sprintf("breaker/%02d", i))
		}
		newer, _ := g.RuinNewerState(keys, func(i int) bool { return i == 30 })
		behind := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return !g.checker.away.Has(n.seat) })
		g.Heal()
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), newer[30])
		g.Reads(slices.Concat(older, newer[:24], newer[37:])...)
		g.Exports(behind, older...)
	})
}

// The survivor has stored the entry that names a checkpoint, but has only the checkpoint before and the log since.
func TestSurvivorThatHadNotSavedTheBaseIsNotPassedOver(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]string{"it boots 3s late": "late", "its mark cannot be written": "full", "a value has rotted": "rot"}, func(g *stage, harm string) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		survivor, dead, wiped := cast[4], cast[3], cast[:3]
		g.Demand(g.RunUntil(time.Second, func() bool { return g.Mark(survivor).Anchor == g.Mark(survivor).Head.Base }), "the survivor is behind")
		survivor.toil.apply = time.Hour
		for anchor := g.Mark(survivor).Anchor; g.Mark(survivor).Head.Base == anchor; {
			g.await(g.put(cast[0], "filler"))
		}
		g.Run(50 * time.Millisecond)
		g.Blackout(dead)
		survivor.toil, survivor.scheduled = toil{}, [replica.Actors]bool{}
		g.Wipe(wiped...)
		switch harm {
		case "late":
			g.Run(3 * time.Second)
			g.Start(survivor)
		case "full":
			g.BootWithoutRoom(survivor)
			g.checker.away = seatsOf(dead, survivor)
		case "rot":
			g.CorruptPuts(survivor, puts[0])
			puts = puts[12:]
			defer g.orderAfterGrace(cast[3:4])() // the dead one may have that value
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.RestartWithRoom(survivor)
		g.checker.away = seatsOf(dead)
		g.ConvergesWithin(bound)
	})
}

// The survivor has a whole log, a checkpoint that lacks one chunk, and a part of the next.
func TestSalvagePrefersAnOlderCheckpointAndItsLogToOneThatIsUnfinished(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		const room = 5000 // for about two thirds of a checkpoint
		puts := g.Fill()
		g.AllowResets()
		survivor, others := g.nodes[0], g.nodes[1:] // the first seat saves the tree's nodes before its chunks
		g.Run(time.Second)
		base := g.Mark(survivor).Head.Base
		g.Demand(base.Position > 0 && g.Mark(survivor).Saved == base, "the survivor is behind")
		survivor.checkpoints.SetCapacity(survivor.checkpoints.Used() + room)
		var later []*operation
		for g.Mark(survivor).Head.Base == base {
			later = append(later, g.Put(fmt.Sprintf("breaker/%02d", len(later))))
		}
		g.Run(50 * time.Millisecond)
		g.Demand(g.Mark(survivor).Anchor == base, "the survivor has finished its checkpoint")
		g.Blackout()
		survivor.checkpoints.SetCapacity(0)
		g.Wipe(others...)
		g.CorruptPuts(survivor, puts[18])
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), puts[18])
		g.Reads(slices.Concat(puts[:12], puts[25:], later)...)
	})
}

// How much a full disk takes of a checkpoint varies. Here the survivor has saved all of it, and loses power before its mark says so. Rot makes the gaps.
func TestSalvagePrefersAnOlderCheckpointAndItsLogToOneWithMoreGaps(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		g.Run(time.Second)
		survivor, base := cast[2], g.Mark(cast[2]).Head.Base
		survivor.checkpoints.SetCapacity(1)
		var later []*operation
		for g.Mark(survivor).Head.Base == base {
			later = append(later, g.await(g.put(cast[0], fmt.Sprintf("breaker/%02d", len(later)))))
		}
		g.Run(50 * time.Millisecond)
		left := survivor.clone()
		survivor.checkpoints.SetCapacity(0)
		g.Demand(g.RunUntil(bound, func() bool { return g.Mark(survivor).Anchor != base }), "the survivor saves nothing")
		left.checkpoints = survivor.checkpoints.Clone()
		g.Blackout()
		rotting := emptyDisks()
		rotting.checkpoints = left.checkpoints
		g.Demand(rotting.deface(later[5]) && rotting.deface(later[15]), "the newer checkpoint lacks the later puts")
		survivor.restore(left)
		g.Wipe(cast[:2]...)
		g.CorruptPuts(survivor, puts[18])
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), puts[18])
		g.Reads(slices.Concat(puts[:12], puts[25:], later)...)
	})
}

// Only the survivor's memory has the data, so nobody can fetch it, and only the survivor can open the epoch on it.
func TestResetIsLeftToASurvivorThatJoinsLate(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		puts, cast := append(g.Fill(), g.PutMany(20)...), g.Cast()
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		survivor, dead := cast[4], cast[3]
		dead.cutPower()
		g.CutOff(survivor, dead)
		survivor.log.Restore(disk.NewMemory(0))
		survivor.checkpoints.Restore(disk.NewMemory(0))
		g.Run(10 * time.Second)
		g.Wipe(cast[:3]...)
		g.Run(5 * time.Second)
		g.CutOff(dead)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

func TestLostChunkCostsNoLaterPuts(t *testing.T) {
	tell(t, nine, func(g *stage) {
		saved := g.Fill()
		over, later := g.Put(saved[18].key), g.Put("elsewhere")
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, saved[18])
		}
		g.ConvergesWithin(bound)
		g.ResetOnce()
		g.Reads(over, later)
	})
}

func TestAnAddToALostValueCostsNoLaterPuts(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			tell(t, Options{Replicas: replicas}, func(g *stage) {
				saved := g.Fill()
				needsOldLog := func(n *node) bool { return g.Mark(n).Anchor != g.Mark(n).Head.Base }
				g.Demand(g.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(g.nodes, needsOldLog) }), "the base is not yet the anchor")
				g.Run(100 * time.Millisecond) // until the disks say so
				g.Limit(func(l *protocol.Limits) { l.SaveBytes = 1 << 20 })
				var later []*operation
				for i := range 3 {
					g.Ask(pb.WrapRequest(&pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte(saved[18].key), Delta: 1}}}), false)
					later = append(later, g.Put(fmt.Sprint("elsewhere/", i)))
				}
				g.AllowResets()
				for _, n := range g.nodes {
					g.CorruptPuts(n, saved[18])
				}
				g.ConvergesWithin(bound)
				g.Lost(g.ResetOnce(), saved[18])
				g.Reads(later...)
			})
		})
	}
}

// Replay after a lost chunk stops before an earlier reset.
func TestLostChunkCostsNoPutsThatFollowedAnEarlierEpoch(t *testing.T) {
	variants(t, nine, map[string]func(*stage, []*node) *operation{
		"there is a base": func(g *stage, _ []*node) *operation { return g.Fill()[18] },
		"the first checkpoint is not yet the base": func(g *stage, cast []*node) *operation {
			g.CutOff(cast[4]) // and the base waits for it
			g.ConvergesWithin(bound)
			saved := g.Put("feeder/00")
			for g.Mark(cast[8]).Saved.Position == 0 {
				g.Put("filler")
			}
			g.ConvergesWithin(time.Second)
			g.Demand(g.Mark(cast[8]).Head.Base.Position == 0, "there is a base")
			g.Heal()
			return saved
		},
	}, func(g *stage, fill func(*stage, []*node) *operation) {
		cast := g.Cast()
		saved := fill(g, cast)
		g.AllowResets()
		g.Wipe(cast[:5]...)
		g.ConvergesWithin(bound)
		g.Run(time.Second)
		later := g.Put("elsewhere")
		for _, n := range g.nodes {
			g.CorruptPuts(n, saved)
		}
		g.ConvergesWithin(bound)
		g.Reads(later)
	})
}

// A replica whose save has stalled is busy for as long as its disk is full.
func TestACheckpointFollowsAResetBesideAFullDisk(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Fill()
		cast := g.Cast()
		cast[8].checkpoints.SetCapacity(1)
		g.Fill()
		g.AllowResets()
		g.Wipe(cast[:5]...)
		g.ConvergesWithin(bound)
		opened := g.Mark(cast[7]).Head.Opened
		g.Demand(g.RunUntil(bound, func() bool { return g.Mark(cast[7]).Head.Base.Position >= opened }), "the reset stays above the base")
		cast[8].checkpoints.SetCapacity(0)
	})
}

// A reset orders a checkpoint at once, but until that is the base, a salvage of the old base must replay the epoch's first entry.
func TestALostChunkJustAfterAnEpochCostsNoWriteOfThatEpoch(t *testing.T) {
	variants(t, nine, map[string]func(*stage){
		"a reset's":     func(g *stage) { g.Wipe(g.Cast()[:5]...) },
		"a roll call's": func(g *stage) { reboot(g.nodes...) },
	}, func(g *stage, open func(*stage)) {
		saved := g.Fill()
		// A power cut may take back the entry that names the base, until that is committed. No checkpoint would then be left to salvage.
		naming := g.Mark(g.leader()).Head.Position
		g.Demand(g.RunUntil(time.Second, func() bool { return g.leader().view().Committed >= naming }), "the base is not committed")
		g.AllowResets()
		g.onMail = func(n *node, mail any) {
			if apply, ok := mail.(protocol.Apply); ok && apply.Resets() {
				n.checkpoints.SetCapacity(1)
			}
		}
		open(g)
		g.ConvergesWithin(bound)
		later, before := g.Put("elsewhere"), g.Epochs()
		g.onMail = nil
		for _, n := range g.nodes {
			n.kill()
			n.checkpoints.SetCapacity(0)
			g.CorruptPuts(n, saved[18])
		}
		g.ConvergesWithin(bound)
		g.Reads(later)
		after := g.Epochs()
		g.Demand(len(before) == 1 && len(after) == 2 && proto.Equal(before[0], after[0]), "the records went from %v to %v", before, after)
		g.Lost(after[1], saved[18])
	})
}

// The survivor's state must reach the disks of a majority, and be loaded there, before anything is answered.
func TestKnownBugAResetStallsWhileDataMoves(t *testing.T) {
	var wrong error
	tell(t, nine, func(g *stage) {
		saved := g.Fill()
		g.AllowResets()
		for _, n := range g.nodes {
			n.diskDelay = 200 * time.Millisecond
		}
		cast, began := g.Cast(), g.now
		g.Wipe(cast[1:]...)
		g.CorruptPuts(cast[0], saved[18])
		serves := func(n *node) bool { return n.view().State == consensus.StateServing }
		g.Demand(g.RunUntil(bound, func() bool { return slices.ContainsFunc(g.nodes, serves) }), "nobody serves")
		if g.now-began > 2*time.Second {
			wrong = fmt.Errorf("with eight wiped and the ninth damaged, slow disks served nothing for %v", g.now-began)
		}
		for _, n := range g.nodes {
			n.diskDelay = time.Millisecond
		}
	})
	knownbug.Shows(t, wrong)
}
