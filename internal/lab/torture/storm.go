package torture

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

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
	switch random.IntN(11) {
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
		// The limit covers the run directory too, so a restart may find no copy of the vote there.
		undo = r.outage(Fault{What: "full disk", Boots: true}, some, r.group.FillDisk)
	case 8:
		undo = r.outage(Fault{What: "kill -9 the worker"}, some, r.group.KillWorker)
	case 9:
		undo = r.reboot(some...)
	case 10:
		undo = r.reboot(seats...)
	}
	r.hold(between(random, 200*time.Millisecond, 4*time.Second), undo)
}

func between(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)))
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

// old turns back the data or the mark of a replica that has had time to be whole.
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

// oldDisks turns back the data and the mark together, while the replicas are stopped in the given way.
func oldDisks(stop func(*run, ...int) func()) corruption {
	return func(r *run, random *rand.Rand, seats []int) {
		orders := map[int]inject.Order{}
		for _, seat := range seats {
			order, discard := r.saved(seat, "")
			defer discard()
			orders[seat] = order
		}
		sleep(r.ctx, between(random, time.Second, 3*time.Second))
		defer stop(r, seats...)()
		for _, seat := range seats {
			r.corrupt(orders[seat], seat)
		}
	}
}

// foreign swaps in another replica's disk, while the replica is stopped in the given way.
func foreign(stop func(*run, ...int) func()) corruption {
	return func(r *run, random *rand.Rand, seats []int) {
		order, discard := r.saved((seats[0]+1+random.IntN(max(len(r.Endpoints)-1, 1)))%len(r.Endpoints), "")
		defer discard()
		defer stop(r, seats[0])()
		r.corrupt(order, seats[0])
	}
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
	foreign((*run).kill),
	foreign((*run).reboot),
	oldDisks((*run).kill),
	oldDisks((*run).reboot),
	stored(inject.Order{Fault: "scribble", In: inject.Run, Count: 8}),
	stored(inject.Order{Fault: "truncate", In: inject.Run}),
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
