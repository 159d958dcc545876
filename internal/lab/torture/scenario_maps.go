package torture

import (
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/server"
)

// powerCutMaps needs a preload that is large enough for a map. A map is only a hint, so its damage is not
// recorded as corruption, which would excuse a loss.
func powerCutMaps(r *run) {
	seats := r.seats(r.random)
	inMaps := func(order inject.Order) func() {
		order.In = inject.Maps
		return func() {
			r.say("%s maps: all", order.Fault)
			for _, seat := range seats {
				order.Seed = r.random.Uint64()
				r.landed(inject.Apply(r.group.Replica(seat), order, r.injections) == nil)
			}
		}
	}
	old := r.copyMaps(seats)
	damages := []func(){
		func() {}, func() {}, old,
		inMaps(inject.Order{Fault: "scribble", Count: 20, Bytes: 8}), inMaps(inject.Order{Fault: "truncate", Count: inject.All}),
		inMaps(inject.Order{Fault: "garble", Count: inject.All}), inMaps(inject.Order{Fault: "delete", Count: inject.All}),
	}
	r.record.Expect.NewEpochs, r.record.Expect.RollCalls = new(0), new(len(damages))
	for i, damage := range damages {
		restart := r.reboot(seats...)
		damage()
		restart()
		r.find("restart", "all serve again within 30 s", await(r.ctx, Patience, r.allServing), "they did not")
		if i > 0 { // the second blackout comes at once
			sleep(r.ctx, 3*time.Second)
		}
	}
}

// copyMaps returns a function that puts the replicas' present maps back, in place of any later ones.
func (r *run) copyMaps(seats []int) (restore func()) {
	list := func() (paths []string) {
		for _, seat := range seats {
			found, err := filepath.Glob(filepath.Join(r.group.Replica(seat).DataDir, server.CheckpointDirectory, inject.Maps+"*"))
			r.must(err)
			paths = append(paths, found...)
		}
		return paths
	}
	copies := map[string][]byte{}
	for _, path := range list() {
		copies[path], _ = os.ReadFile(path) // its replica may have just replaced it
	}
	return func() {
		r.landed(len(copies) > 0)
		r.say("old maps: all")
		for _, path := range list() {
			r.must(os.Remove(path))
		}
		for path, data := range copies {
			r.must(os.WriteFile(path, data, 0o600))
		}
	}
}
