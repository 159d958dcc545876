package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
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

func TestKnownBugAResetIgnoresASavepointBeyondAHoleInTheLog(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		survivor, puts := g.saveBeyondTheCheckpoint()
		g.Blackout()
		checkpoints := survivor.checkpoints.Clone()
		g.Demand(survivor.deface(puts[0]), "the log lacks the put")
		survivor.checkpoints.Restore(checkpoints)
		g.Start(survivor)
		g.Wipe(g.nodes[:2]...)
		g.ConvergesWithin(bound)
		g.Should(g.Has(puts[0]), "a whole savepoint held %v", puts[0])
	})
}
