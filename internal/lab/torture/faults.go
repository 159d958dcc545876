package torture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

// begin puts a fault on the record, and returns the function that ends it.
func (r *run) begin(f Fault, seats []int) (end func()) {
	f.Start, f.Seats = r.now(), slices.Clone(seats)
	r.say("%s: %s", f.What, cluster.Names(seats))
	return func() {
		f.End = r.now()
		r.keepFault(f)
	}
}

func (r *run) keepFault(f Fault) { r.locked(func() { r.record.Faults = append(r.record.Faults, f) }) }

// outage applies a fault that corrupts nothing to some seats at once.
func (r *run) outage(f Fault, seats []int, apply func(seat int) (undo func())) (undo func()) {
	end := r.begin(f, seats)
	undos := make([]func(), len(r.Endpoints))
	atOnce(seats, func(seat int) { undos[seat] = apply(seat) })
	return func() {
		atOnce(seats, func(seat int) { undos[seat]() })
		end()
	}
}

func atOnce(seats []int, do func(seat int)) {
	var all sync.WaitGroup
	for _, seat := range seats {
		all.Go(func() { do(seat) })
	}
	all.Wait()
}

func (r *run) kill(seats ...int) func()  { return r.outage(Fault{What: "kill -9"}, seats, r.group.Kill) }
func (r *run) pause(seats ...int) func() { return r.outage(Fault{What: "pause"}, seats, r.group.Pause) }

func (r *run) reboot(seats ...int) func() {
	return r.outage(Fault{What: "reboot", Boots: true}, seats, r.group.Reboot)
}

// cut stops the traffic from some seats to others, from those back, or both.
func (r *run) cut(seats, others []int, out, in bool) func() {
	what := "cut off from "
	if !in {
		what = "unheard by "
	} else if !out {
		what = "deaf to "
	}
	return r.outage(Fault{What: what + cluster.Names(others)}, seats, func(seat int) func() { return r.group.Cut(seat, others, out, in) })
}

func (r *run) hold(d time.Duration, undo func()) {
	sleep(r.ctx, d)
	undo()
}

// seats returns every seat in random order, but with the leader first.
func (r *run) seats(random *rand.Rand) []int {
	seats, votes := random.Perm(len(r.Endpoints)), map[string]int{}
	for _, s := range r.look() {
		votes[s.Leader]++
	}
	first := slices.MaxFunc(seats, func(a, b int) int { return votes[cluster.Name(a)] - votes[cluster.Name(b)] })
	at := slices.Index(seats, first)
	seats[0], seats[at] = seats[at], seats[0]
	return seats
}

func (r *run) minority() int { return (len(r.Endpoints) - 1) / 2 }

// corrupt carries out an order on some seats at once, with a different seed for
// each. Only those that it hit count as corrupt, and it reports whether all were.
func (r *run) corrupt(order inject.Order, seats ...int) bool {
	what := strings.TrimSuffix(order.Fault+" "+order.In, " ")
	if order.Supervisor {
		what += " of the supervisor"
	}
	if order.Count > 1 && order.Count < inject.All {
		what += fmt.Sprint(" ×", order.Count)
	}
	var hit []int
	start := r.now()
	r.say("%s: %s", what, cluster.Names(seats))
	atOnce(seats, func(seat int) {
		order := order
		order.Seed += r.Seed<<32 + uint64(seat)<<24
		err := inject.Apply(r.group.Replica(seat), order, r.injections)
		if errors.Is(err, inject.ErrNoTarget) {
			r.say("%s: %v", cluster.Name(seat), err)
			return
		}
		r.must(err)
		r.locked(func() { hit = append(hit, seat) })
	})
	if len(hit) > 0 {
		r.keepFault(Fault{What: what, Start: start, End: r.now(), Seats: hit, Corrupts: true})
	}
	r.locked(func() { r.misses += len(seats) - len(hit) })
	return len(hit) == len(seats)
}

// corruptCold corrupts replicas while they are down, so that memory cannot cure the disk.
func (r *run) corruptCold(order inject.Order, seats ...int) bool {
	defer r.kill(seats...)()
	return r.corrupt(order, seats...)
}

// saved copies a replica's files, and returns the order that would put them back.
func (r *run) saved(seat int, in string) (restore inject.Order, discard func()) {
	order := inject.Order{Fault: "save", In: in, Copy: filepath.Join(r.group.Dir(), "copy-of-"+cluster.Name(seat))}
	r.must(os.MkdirAll(order.Copy, 0o700))
	r.must(inject.Apply(r.group.Replica(seat), order, r.injections))
	order.Fault = "restore"
	return order, func() { r.must(os.RemoveAll(order.Copy)) }
}
