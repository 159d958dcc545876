package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// saveBeyondTheCheckpoint makes writes that the last replica's savepoint has, and no checkpoint.
func (g *stage) saveBeyondTheCheckpoint() (survivor *node, puts []*operation) {
	g.Fill()
	g.Run(time.Second)
	survivor = g.nodes[len(g.nodes)-1]
	survivor.config.Savepoints.Chunks = 1
	saved := func() bool {
		start := checkpoint.FindStart(survivor.checkpoints.Clone(), survivor.config.CheckpointStore)
		return start != nil && start.Root == survivor.view().Applied.Root
	}
	for tries := 0; len(puts) < 4 || !saved(); tries++ {
		g.Demand(tries < 200, "no savepoint follows a checkpoint")
		before := survivor.view().Log
		puts = append(puts, g.Put(fmt.Sprint("saved/", tries)))
		if g.Run(time.Second); survivor.view().Log <= before {
			puts = nil
		}
	}
	g.AllowResets()
	return survivor, puts
}

func TestAResetGoesOnFromASavepointBeyondAHoleInTheLog(t *testing.T) {
	type story struct{ noLog, again bool }
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			variants(t, Options{Replicas: replicas}, map[string]story{
				"a hole": {}, "no log": {noLog: true}, "a hole, and another power cut": {again: true},
			}, func(g *stage, s story) {
				survivor, puts := g.saveBeyondTheCheckpoint()
				g.Blackout()
				checkpoints := survivor.checkpoints.Clone()
				g.Demand(survivor.deface(puts[0]), "the log lacks the put")
				if survivor.checkpoints.Restore(checkpoints); s.noLog {
					survivor.log.Restore(disk.NewMemory(0))
				}
				if g.Start(survivor); s.again {
					g.Run(15 * time.Second)
					g.PowerCycle(survivor)
				}
				g.Wipe(g.nodes[:replicas-1]...)
				g.Heal()
				g.ConvergesWithin(bound)
				g.Reads(puts...)
			})
		})
	}
}

func TestALateReplicaSetsAsideASavepointWhoseLogIsLost(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		late, puts := g.saveBeyondTheCheckpoint()
		g.Blackout(late)
		g.CutOff(late)
		late.log.Restore(disk.NewMemory(0))
		g.Wipe(g.nodes[:2]...)
		g.GoOnWithoutTheAbsent()
		g.Revive()
		g.Run(healing)
		g.Churn()
		g.Exports([]*node{late}, puts...)
	})
}

func (n *node) deleteMaps() {
	for _, name := range namesIn(n.checkpoints, slotmap.Prefix) {
		n.checkpoints.Delete(name)
	}
}

func TestAResetGoesOnFromASavepointIfEveryLogAndMarkIsLost(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		_, puts := g.saveBeyondTheCheckpoint()
		g.KeepOnlyCheckpoints(g.nodes...)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.Demand(g.ResetOnce().Lossy, "the epoch vouches for what no log has")
	})
}

func TestRuinsThatAResetPassesOverAreSetAside(t *testing.T) {
	tell(t, nine, func(g *stage) {
		var keys []string
		for three := range slices.Chunk(g.Fill(), 3) {
			keys = append(keys, three[0].key)
		}
		_, last := g.RuinNewerState(keys, func(int) bool { return true })
		g.Demand(g.RunUntil(time.Second, func() bool { return g.Mark(last).Anchor.Position > 0 }), "%v finds no mark", last)
		ruins := fmt.Sprintf("%x", g.Mark(last).Anchor.Root[:])
		g.Heal()
		g.ConvergesWithin(bound)
		g.Run(time.Second)
		all := g.Histories(last)
		g.Demand(slices.ContainsFunc(all, func(h replica.History) bool { return strings.Contains(h.Name, ruins) }), "none of %v has the checkpoint %s", all, ruins)
	})
}

// loseTheLogAnd damages the files of a group of one's checkpoints.
func (g *stage) loseTheLogAnd(damage func(name string, data []byte, last *operation)) (puts []*operation) {
	n, puts := g.saveBeyondTheCheckpoint()
	g.Blackout()
	n.log.Restore(disk.NewMemory(0))
	for _, name := range namesIn(n.checkpoints, "") {
		data := slices.Clone(n.checkpoints.Bytes(name))
		damage(name, data, puts[len(puts)-1])
		n.checkpoints.Overwrite(name, data)
	}
	g.Start(n)
	g.ConvergesWithin(bound)
	return puts
}

func TestASavepointWithoutALogIsMendedByItsParity(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		flips := 0
		puts := g.loseTheLogAnd(func(name string, data []byte, last *operation) {
			if at := bytes.LastIndex(data, []byte(last.value)); at >= 0 && !strings.HasPrefix(name, slotmap.Prefix) {
				data[at], flips = data[at]^1, flips+1
			}
		})
		g.Demand(flips > 0, "no chunk has the last put")
		g.Reads(puts...)
	})
}

// A map has no parity. It is only a hint for as long as there is a log.
func TestKnownBugASavepointIsLostWithItsLogIfItsMapIsDamaged(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		puts := g.loseTheLogAnd(func(name string, data []byte, _ *operation) {
			if strings.HasPrefix(name, slotmap.Prefix) && len(data) > 0 {
				data[0] ^= 1
			}
		})
		g.Demand(g.ResetOnce().Lossy, "no loss is announced")
		g.Should(g.Has(puts[len(puts)-1]), "every chunk of the savepoint is whole, and its writes are lost")
	})
}
