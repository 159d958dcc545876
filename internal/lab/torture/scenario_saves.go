package torture

import (
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/server"
)

// powerCutSaves needs a preload that is large enough for a map. The first cuts come just as some replica has
// written pieces, which no map names yet, or has written to its map. The others come with damage to a minority's pieces.
func powerCutSaves(r *run) {
	const aimed = 6
	damages := []string{"restore", "truncate", "garble", "delete"}
	r.record.Expect.NewEpochs, r.record.Expect.RollCalls = new(0), new(aimed+len(damages))
	seats := r.seats(r.random)
	old, discard := r.saved(seats[0], inject.Checkpoints)
	defer discard()
	for i := range aimed + len(damages) {
		r.landed(r.awaitGrowth(seats[i%len(seats)], []string{inject.Checkpoints, inject.Maps}[i%2]))
		restart := r.reboot(seats...)
		switch {
		case i < aimed || r.minority() == 0:
		case i == aimed:
			r.corrupt(old, seats[0])
		default:
			r.corrupt(inject.Order{Fault: damages[i-aimed], In: inject.Checkpoints, Count: 2, Seed: uint64(i)}, seats[:r.minority()]...)
		}
		restart()
		r.find("restart", "all serve again within 30 s", await(r.ctx, Patience, r.allServing), "they did not")
	}
}

// awaitGrowth reports whether some of a replica's checkpoint files have grown in time.
func (r *run) awaitGrowth(seat int, prefix string) bool {
	size := func() (total int64) {
		paths, err := filepath.Glob(filepath.Join(r.group.Replica(seat).DataDir, server.CheckpointDirectory, prefix+"*"))
		r.must(err)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				total += info.Size()
			}
		}
		return total
	}
	for before, end := size(), time.Now().Add(4*Patience); time.Now().Before(end) && r.ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		now := size()
		if now > before {
			return true
		}
		before = now
	}
	return false
}
