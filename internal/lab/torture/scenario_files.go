package torture

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// corruptConfig damages the configuration, the keys and the spare copies of every replica
// in turn. Each replica must raise the alarm, and come back from a power cut by itself.
func corruptConfig(r *run) {
	r.record.Expect.NewEpochs = new(0)
	seats := r.seats(r.random)
	alarmed := func(want bool) func() bool {
		return func() bool {
			for _, endpoint := range r.Endpoints {
				if status := cluster.ReadStatus(endpoint); status.State != cluster.Serving || (len(status.DamagedFiles) > 0) != want {
					return false
				}
			}
			return true
		}
	}
	for _, order := range []inject.Order{
		{Fault: "scribble", In: inject.Config},
		{Fault: "scribble", In: inject.Keys},
		{Fault: "garble", In: inject.Config},
		{Fault: "truncate", In: inject.Keys, Count: 3},
		{Fault: "wipe", In: inject.Keys},
	} {
		putBack := r.keepFiles(order.In, seats)
		r.landed(r.corrupt(order, seats...))
		r.find("alarm", "every replica names its damaged files", await(r.ctx, Patience, alarmed(true)), "not after %s %s", order.Fault, order.In)
		r.landed(r.corruptCold(inject.Order{Fault: "garble", In: inject.Spares}, seats...))
		r.find("restart", "all serve again within 30 s", await(r.ctx, Patience, alarmed(true)), "not after %s %s", order.Fault, order.In)
		putBack()
		r.find("all-clear", "the alarm ends once the files are put back", await(r.ctx, Patience, alarmed(false)), "not after %s %s", order.Fault, order.In)
		sleep(r.ctx, time.Second)
	}
}

var readOnlyCorruptions = []corruption{
	readOnly(inject.Order{Fault: "scribble", In: inject.Config, Count: 2}),
	readOnly(inject.Order{Fault: "scribble", In: inject.Keys, Count: 8}),
}

// readOnly damages the configuration or the keys, and restarts the replicas on them. No
// replica may write those files, so in the end it puts them back, as an operator would.
func readOnly(order inject.Order) corruption {
	return func(r *run, random *rand.Rand, seats []int) {
		defer r.keepFiles(order.In, seats)()
		r.corruptCold(drawn(order, random), seats...)
		r.find("restart", "all serve again within 30 s", await(r.ctx, Patience, r.allServing), "not after %s %s", order.Fault, order.In)
	}
}

// keepFiles copies some replicas' files, and returns the function that puts them back.
func (r *run) keepFiles(in string, seats []int) (putBack func()) {
	dir := filepath.Join(r.group.Dir(), "kept")
	each := func(fault string) {
		for _, seat := range seats {
			r.must(inject.Apply(r.group.Replica(seat), inject.Order{Fault: fault, In: in, Copy: filepath.Join(dir, cluster.Name(seat))}, r.injections))
		}
	}
	each("save")
	return func() {
		each("restore")
		r.must(os.RemoveAll(dir))
	}
}
