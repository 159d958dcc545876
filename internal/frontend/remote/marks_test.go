package remote

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/sieve"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// busy writes a key of a thousand every few milliseconds, until the story ends.
func (r *rig) busy() {
	r.running.Go(func() {
		for i := 0; r.ctx.Err() == nil; i++ {
			do(r.Backend, put(fmt.Sprint("setpoints/rtu-", 100+i%1000), string(make([]byte, 256))))
			time.Sleep(4 * ms)
		}
	})
}

func TestOnlyWatchedChangesCrossTheLink(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, p := r.gateway(), r.replicas[0]
		stream := g.broker.Open(r.ctx)
		r.must(stream.Create(watch.Spec{Key: []byte("setpoints/"), RangeEnd: []byte("setpoints0")}))
		stream.Close() // so the sieve must forget this one
		var watchers []*watcher
		for i := range 50 {
			watchers = append(watchers, g.watch(fmt.Sprint("setpoints/rtu-", i), ""))
		}
		r.busy()
		time.Sleep(rebuildInterval + time.Second)
		bytes, packets := p.bytes.Load(), p.packets.Load()
		time.Sleep(5 * time.Second)
		const overhead = 2*66 + 22 // TCP, IP and Ethernet, an acknowledgement, and TLS
		if bits := (p.bytes.Load() - bytes + overhead*(p.packets.Load()-packets)) * 8 / 5; bits > 25_000 {
			t.Errorf("the link carries %d bit/s", bits)
		}
		r.must(do(r.Backend, put("setpoints/rtu-7", "49.9")).err)
		if r.sees(r.roundTrip, watchers[7], "49.9"); p.histories.Load() > 0 {
			t.Errorf("it has read history %d times", p.histories.Load())
		}
	})
}

func TestAWatchHasEveryChangeAfterItsCreation(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.roundTrip = 200 * ms
		g := r.gateway()
		g.watch("another", "")
		r.busy()
		w := g.watch("n", "")
		r.must(do(r.Backend, add("n")).err)
		r.sees(time.Second, w, "1")
	})
}

func TestChangesThatAReplicaSkipsAreReadFromHistory(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		w := g.watch("n", "")
		time.Sleep(10 * ms)
		r.must(do(r.Backend, put("other", "")).err)
		g.inUse().skips.Store(true)
		r.must(do(r.Backend, add("n")).err)
		g.inUse().skips.Store(false)
		r.must(do(r.Backend, add("n")).err)
		r.sees(time.Second, w, "1", "2")
	})
}

// The old link stays for a write, and is quicker than the new one.
func TestALinkThatWasLeftFeedsNoWatch(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		old := g.inUse()
		g.watch("another", "")
		old.queue.shut.Store(true)
		start(g, put("slow", ""), new(client))
		old.weary.Store(true)
		r.within(time.Second, "it moves", func() bool { return g.inUse() != old })
		w := g.watch("n", "")
		g.inUse().down.shut.Store(true)
		r.must(do(r.Backend, add("n")).err)
		time.Sleep(200 * ms)
		g.inUse().down.shut.Store(false)
		r.sees(time.Second, w, "1")
	})
}

func TestManyWatchesOutliveAMove(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		for i := range 2 * mostListed {
			g.Mark(strconv.Itoa(i), strconv.Itoa(i)+"\x00")
		}
		w, old := g.watch("n", ""), g.inUse()
		old.kill()
		time.Sleep(time.Second)
		r.must(do(r.Backend, add("n")).err)
		if r.sees(r.roundTrip, w, "1"); g.inUse().histories.Load() > 0 {
			t.Error("it came by history")
		}
	})
}

func TestWatchesThatEndDoNotFillAThinLink(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gatewayOver(16_000)
		for i := range 6000 {
			if g.Mark(strconv.Itoa(i), strconv.Itoa(i)+"\x00"); i%50 == 0 {
				time.Sleep(100 * ms)
			}
		}
		stop := r.neighbour(g)
		for i := range 30 {
			g.Unmark(strconv.Itoa(i), strconv.Itoa(i)+"\x00")
			time.Sleep(time.Second)
		}
		stop()
	})
}

// watchMany watches keys in streams of a hundred, and returns how many events they have had.
func (r *rig) watchMany(g *gateway, keys int) *atomic.Int64 {
	events := new(atomic.Int64)
	for first := 0; first < keys; first += 100 {
		stream := g.broker.Open(r.ctx)
		r.running.Go(func() {
			defer stream.Close()
			for responses, err := stream.Next(); err == nil; responses, err = stream.Next() {
				for _, response := range responses {
					events.Add(int64(len(response.Events)))
				}
			}
		})
		for i := range 100 {
			r.must(stream.Create(watch.Spec{Key: fmt.Append(nil, "setpoints/rtu-", first+i)}))
		}
	}
	return events
}

// The keys that nobody watches lie between those that are, so wide ranges bring them too.
func TestAGapAmongManyWatchesBringsFewChangesThatNobodyWatches(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gatewayOver(125_000)
		events, p := r.watchMany(g, 2000), g.inUse()
		time.Sleep(5 * time.Second)
		before := p.bytes.Load()
		p.skips.Store(true)
		p.pause(true)
		for i := range 2000 {
			r.must(do(r.Backend, put(fmt.Sprint("setpoints/rtu-", i, "/log"), string(make([]byte, 1000)))).err)
			if i%100 == 0 {
				r.must(do(r.Backend, add(fmt.Sprint("setpoints/rtu-", i))).err)
			}
		}
		p.pause(false)
		p.skips.Store(false)
		if time.Sleep(5 * time.Second); events.Load() != 20 || p.bytes.Load()-before > 200_000 {
			t.Errorf("%d of 20 events have come, in %d bytes", events.Load(), p.bytes.Load()-before)
		}
	})
}

func TestAMoveWithManyWatchesHoldsUpNeitherCallsNorChanges(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gatewayOver(16_000)
		r.watchMany(g, 8000)
		old := g.watch("n", "")
		time.Sleep(5 * time.Second)
		g.inUse().kill()
		r.must(do(r.Backend, add("n")).err)
		time.Sleep(500 * ms)
		began := time.Now()
		if r.must(do(g, put("k", "v")).err); time.Since(began) > time.Second {
			t.Errorf("a write took %v", time.Since(began))
		}
		made := g.watch("m", "") // while the marks cross
		r.sees(3*time.Second, old, "1")
		var want []string
		for i := range 100 {
			r.must(do(r.Backend, add("m")).err)
			want = append(want, strconv.Itoa(i+1))
			time.Sleep(100 * ms)
		}
		if r.sees(100*ms, made, want...); g.View().Moves != 1 {
			t.Errorf("it has moved %d times", g.View().Moves)
		}
	})
}

func TestTheReplicasSieveFollowsMarksThatComeAndGo(t *testing.T) {
	var m marks
	var copied sieve.Sieve
	random, live, now := rand.New(rand.NewPCG(1, 0)), map[string]bool{}, time.Now()
	for round := range 300 {
		for range 1 + random.IntN([]int{10, 3000}[round%2]) {
			key := strconv.Itoa(random.IntN([]int{50, 30_000}[random.IntN(2)]))
			if live[key] = !live[key]; live[key] {
				m.Mark(key, key+"\x00")
			} else {
				m.Unmark(key, key+"\x00")
			}
		}
		now = now.Add(rebuildInterval / 2)
		if err := m.review(now); err != nil {
			t.Fatal(err)
		}
		pruned := m.due
		if news := m.news(false); news != nil {
			copied.Follow(news.Fresh, news.Whole, news.Removed, news.Added)
		}
		var exact sieve.Sieve
		for key, watched := range live {
			if watched {
				exact.Add(sieve.MarkOf(key, key+"\x00"))
			}
		}
		if copied != m.sieve || pruned && copied != exact {
			t.Fatalf("the sieves differ in round %d", round)
		}
	}
}

// The last writes before a blackout often lie in its gap, and the feed has passed them for every watch.
func TestABlackoutEndsOnlyTheWatchesThatHeardOfItsGap(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		r.must(do(g, put("earlier", "")).err)
		quiet, told := g.watch("n", ""), g.watch("last", "")
		r.must(errors.Join(do(g, put("other", "")).err, do(g, put("last", "1")).err))
		r.sees(time.Second, told, "1")
		r.replicas[0].kill()
		r.must(do(r.Backend, add("n")).err)
		r.RollCall(3)
		r.replicas[0].dead.Store(false)
		r.must(do(r.Backend, add("n")).err)
		r.sees(time.Second, quiet, "1", "2")
		if _, err := told.seen(); err != pb.Error_ERROR_COMPACTED {
			t.Error("a watch that has had a change from the gap is left with", err)
		}
	})
}

func TestADamagedSieveHidesNoChange(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		w := g.watch("n", "")
		r.busy()
		g.marks.mutex.Lock()
		g.sieve[5] ^= 1
		g.marks.mutex.Unlock()
		other := g.watch("m", "")
		r.must(errors.Join(do(r.Backend, add("n")).err, do(r.Backend, add("m")).err))
		r.sees(time.Second, w, "1")
		if r.sees(time.Second, other, "1"); g.View().Moves != 1 {
			t.Error("the replica did not notice")
		}
	})
}

func TestALostMarkEndsTheWorkerAndHidesNothingMeanwhile(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		g.watch("n", "")
		g.marks.mutex.Lock()
		delete(g.counts, sieve.MarkOf("n", "n\x00"))
		g.rebuild()
		passes := g.sieve.Passes([]byte("n"))
		g.marks.mutex.Unlock()
		if err := <-g.ended; !errors.Is(err, corrupt.ErrMemory) || !passes {
			t.Errorf("it ended with %v, and that the key passes is %v", err, passes)
		}
	})
}

func TestAWatchWithoutAMarkIsEnded(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		w := g.watch("n", "")
		g.Unmark("n", "n\x00")
		r.within(6*time.Second, "the audit ends it", func() bool {
			_, err := w.seen()
			return errors.Is(err, watch.ErrDamaged)
		})
	})
}

// Counters are raised and watches begun through a gateway while replicas fail at random. Each counter is raised by
// one client, so its watch must see every number once, and its value lies between the answered and the unrefused.
func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	for seed := range uint64(6) {
		story(t, 5, func(r *rig) {
			r.roundTrip = []time.Duration{2 * ms, 40 * ms, 600 * ms}[seed%3]
			r.addOthers("n") // so that no outage may end a watch
			g, random := r.gateway(), rand.New(rand.NewPCG(seed, 0))
			var calm atomic.Bool
			var clients sync.WaitGroup
			for i := range 12 {
				clients.Go(func() {
					time.Sleep(time.Duration(i) * 2 * time.Second)
					r.raise(g, fmt.Sprint("counter/", i), &calm)
				})
			}
			for range 30 {
				p := r.replicas[random.IntN(5)]
				if used := g.inUse(); used != nil && random.IntN(3) > 0 {
					p = used
				}
				flag := []*atomic.Bool{&p.up.shut, &p.down.shut, &p.queue.shut, &p.dead, &p.weary, &p.forgets, &p.skips}[random.IntN(7)]
				if flag.Store(true); flag == &p.dead {
					p.kill()
				}
				time.AfterFunc(time.Duration(random.IntN(2500))*ms, func() { flag.Store(false) })
				time.Sleep(time.Duration(random.IntN(2000)) * ms)
			}
			time.Sleep(5 * time.Second)
			calm.Store(true)
			clients.Wait()
		})
	}
}

func (r *rig) raise(g *gateway, key string, calm *atomic.Bool) {
	w := g.watch(key, "")
	for _, err := w.seen(); err != nil; _, err = w.seen() {
		time.Sleep(100 * ms)
		w = g.watch(key, "")
	}
	least, most, index := 0, 0, uint64(0)
	for !calm.Load() {
		switch added := do(g, add(key)); {
		case added.err == nil && added.Header.Index <= index:
			r.t.Errorf("the index went from %d to %d", index, added.Header.Index)
		case added.err == nil:
			least, most, index = least+1, most+1, added.Header.Index
		case !errors.Is(added.err, backend.ErrRefused):
			most++
		}
		time.Sleep(100 * ms)
		count := r.count(key)
		if count < least || count > most {
			r.t.Errorf("%s is %d, and must be from %d to %d", key, count, least, most)
		}
		least, most = count, count // so one that applies later is caught too
	}
	time.Sleep(5 * time.Second)
	values, err := w.seen()
	if least == 0 || len(values) != least || err != nil {
		r.t.Errorf("the watch of %s has %d of %d values: %v", key, len(values), least, err)
	}
	for i, value := range values {
		if value != strconv.Itoa(i+1) {
			r.t.Errorf("the watch of %s has %s in place of %d", key, value, i+1)
			break
		}
	}
}

func TestALastChangeThatTheFeedLacksIsFoundByAPoll(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		w := g.watch("n", "")
		r.within(2*time.Second, "it is steady", g.Steady)
		g.inUse().skips.Store(true)
		r.must(do(r.Backend, add("n")).err)
		r.sees(700*ms, w, "1")
	})
}
