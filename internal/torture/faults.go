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

	"github.com/keelhaul/keelhaul/internal/inject"
	"github.com/keelhaul/keelhaul/internal/lab"
)

func names(seats []int) string {
	var all []string
	for _, seat := range slices.Sorted(slices.Values(seats)) {
		all = append(all, lab.Name(seat))
	}
	return strings.Join(all, " ")
}

// begin puts a fault on the record, and returns the function that ends it.
func (r *run) begin(what string, seats []int, corrupts bool) (end func()) {
	start := r.now()
	r.say("%s: %s", what, names(seats))
	return func() { r.keepFault(Fault{what, start, r.now(), slices.Clone(seats), corrupts}) }
}

func (r *run) keepFault(f Fault) { r.locked(func() { r.record.Faults = append(r.record.Faults, f) }) }

// outage applies a fault that corrupts nothing to some seats at once.
func (r *run) outage(what string, seats []int, apply func(seat int) (undo func())) (undo func()) {
	end := r.begin(what, seats, false)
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

func (r *run) kill(seats ...int) func()  { return r.outage("kill -9", seats, r.group.Kill) }
func (r *run) pause(seats ...int) func() { return r.outage("pause", seats, r.group.Pause) }

// cut stops the traffic from some seats to others, from those back, or both.
func (r *run) cut(seats, others []int, out, in bool) func() {
	what := "cut off from "
	if !in {
		what = "unheard by "
	} else if !out {
		what = "deaf to "
	}
	return r.outage(what+names(others), seats, func(seat int) func() { return r.group.Cut(seat, others, out, in) })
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
	first := slices.MaxFunc(seats, func(a, b int) int { return votes[lab.Name(a)] - votes[lab.Name(b)] })
	at := slices.Index(seats, first)
	seats[0], seats[at] = seats[at], seats[0]
	return seats
}

func (r *run) minority() int { return (len(r.Endpoints) - 1) / 2 }

// randomOutage may take any number of replicas, since no number excuses a loss.
func (r *run) randomOutage(random *rand.Rand) {
	seats := r.seats(random)
	if random.IntN(2) == 0 {
		slices.Reverse(seats)
	}
	count := 1 + random.IntN(max(r.minority(), 1))
	if random.IntN(4) == 0 {
		count = 1 + random.IntN(len(seats))
	}
	some, others := seats[:count], seats[count:]
	var undo func()
	switch random.IntN(9) {
	case 0, 1:
		undo = r.kill(some...)
	case 2:
		undo = r.kill(seats...)
	case 3:
		undo = r.pause(some...)
	case 4:
		undo = r.cut(some, others, true, true)
	case 5:
		out := random.IntN(2) == 0
		undo = r.cut(some, others, out, !out)
	case 6:
		undo = r.cut(some, others[:(len(others)+1)/2], true, true)
	case 7:
		undo = r.outage("full disk", some, r.group.FillDisk)
	case 8:
		undo = r.outage("kill -9 the worker", some, r.group.KillWorker)
	}
	r.hold(between(random, 200*time.Millisecond, 4*time.Second), undo)
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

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
	r.say("%s: %s", what, names(seats))
	atOnce(seats, func(seat int) {
		order := order
		order.Seed += r.Seed<<32 + uint64(seat)<<24
		err := inject.Apply(r.group.Replica(seat), order, r.injections)
		if errors.Is(err, inject.ErrNoTarget) {
			r.say("%s: %v", lab.Name(seat), err)
			return
		}
		r.must(err)
		r.locked(func() { hit = append(hit, seat) })
	})
	if len(hit) > 0 {
		r.keepFault(Fault{what, start, r.now(), hit, true})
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
	order := inject.Order{Fault: "save", In: in, Copy: filepath.Join(r.group.Dir(), "copy")}
	r.must(os.MkdirAll(order.Copy, 0o700))
	r.must(inject.Apply(r.group.Replica(seat), order, r.injections))
	order.Fault = "restore"
	return order, func() { r.must(os.RemoveAll(order.Copy)) }
}

// A corruption is one way to hurt some replicas.
type corruption func(r *run, random *rand.Rand, seats []int)

// heavy draws from 1 to 2^bits, with each power of two equally likely.
func heavy(random *rand.Rand, bits int) int { return 1 << random.IntN(bits+1) }

func drawn(order inject.Order, random *rand.Rand) inject.Order {
	order.Seed, order.Count, order.Bytes = random.Uint64(), heavy(random, order.Count), []int{0, 8, 8, 512}[random.IntN(4)]
	return order
}

// live, cold and stored take the order's Count as the most bits that a drawn count may have.
func live(order inject.Order) corruption {
	return func(r *run, random *rand.Rand, seats []int) { r.corrupt(drawn(order, random), seats...) }
}

func cold(order inject.Order) corruption {
	return func(r *run, random *rand.Rand, seats []int) { r.corruptCold(drawn(order, random), seats...) }
}

func stored(order inject.Order) corruption {
	return func(r *run, random *rand.Rand, seats []int) {
		[]corruption{live(order), cold(order), cold(order)}[random.IntN(3)](r, random, seats)
	}
}

// old turns back the data or the mark. Both together look like a restart, which
// is a known limit, so the replica is given time to be whole before and after.
func old(in string) corruption {
	return func(r *run, random *rand.Rand, seats []int) {
		await(r.ctx, Patience, r.allServing)
		order, discard := r.saved(seats[0], in)
		defer discard()
		sleep(r.ctx, between(random, time.Second, 3*time.Second))
		r.corruptCold(order, seats[0])
		await(r.ctx, Patience, r.allServing)
	}
}

func foreign(r *run, random *rand.Rand, seats []int) {
	order, discard := r.saved((seats[0]+1+random.IntN(max(len(r.Endpoints)-1, 1)))%len(r.Endpoints), "")
	defer discard()
	r.corruptCold(order, seats[0])
}

var corruptions = []corruption{
	live(inject.Order{Fault: "memory", Count: 12}),
	live(inject.Order{Fault: "memory", In: inject.Small, Count: 10}),
	live(inject.Order{Fault: "memory", Supervisor: true, Count: 10}),
	live(inject.Order{Fault: "counters", Count: 6}),
	live(inject.Order{Fault: "forge-chunk"}),
	stored(inject.Order{Fault: "scribble", In: inject.Data, Count: 12}),
	stored(inject.Order{Fault: "scribble", In: inject.Mark, Count: 8}),
	stored(inject.Order{Fault: "garble", Count: 3}),
	stored(inject.Order{Fault: "zero", Count: 3}),
	stored(inject.Order{Fault: "truncate", Count: 3}),
	stored(inject.Order{Fault: "swap", Count: 1}),
	stored(inject.Order{Fault: "delete", Count: 3}),
	stored(inject.Order{Fault: "wipe", In: inject.Data}),
	stored(inject.Order{Fault: "wipe", In: inject.Mark}),
	stored(inject.Order{Fault: "wipe"}),
	stored(inject.Order{Fault: "destroy"}),
	stored(inject.Order{Fault: "forge-piece", Count: 6}),
	cold(inject.Order{Fault: "forge-record", Count: 6}),
	cold(inject.Order{Fault: "forge-tail", Count: 6}),
	cold(inject.Order{Fault: "forge-mark", Count: 2}),
	cold(inject.Order{Fault: "overflow"}),
	old(inject.Data),
	old(inject.Mark),
	foreign,
}

// storm runs outages and corruptions side by side, so that each lands on the
// other's recovery. Only victims are corrupted.
func (r *run) storm(duration time.Duration, victims []int) {
	end := r.now() + duration
	var tracks sync.WaitGroup
	track := func(step func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(r.Seed, r.random.Uint64()))
		tracks.Go(func() {
			for sleep(r.ctx, between(random, 0, 3*time.Second)) && r.now() < end {
				step(random)
			}
		})
	}
	track(r.randomOutage)
	if len(victims) > 0 {
		track(func(random *rand.Rand) {
			random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
			corruptions[random.IntN(len(corruptions))](r, random, victims[:1+random.IntN(len(victims))])
		})
	}
	tracks.Wait()
}

// storms picks new victims every two minutes, after a calm long enough that the
// old ones are owed their health. So no more than count are ever corrupt at once.
func (r *run) storms(count int) {
	const longest = 90 * time.Second
	for end := r.now() + r.Duration; ; {
		r.storm(min(longest, end-r.now()), r.seats(r.random)[:count])
		if end-r.now() < 2*Patience || !sleep(r.ctx, Patience+5*time.Second) {
			return
		}
	}
}
