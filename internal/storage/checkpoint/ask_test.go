package checkpoint

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func resumed(t *testing.T, dir disk.Dir, options Options, store merkle.Options) (*Start, *merkle.Store) {
	start := FindStart(dir, options)
	if start == nil {
		t.Fatal("there is no start")
	}
	t.Cleanup(start.Close)
	state, _ := start.Resume(store, func(checksum.Hash) []byte { return nil }, func() {})
	return start, state
}

// fetchKey reads what a key needs, as for a parked request.
func fetchKey(start *Start, key []byte) {
	for parts := start.PartsOf([][]byte{key}); slices.ContainsFunc(parts, start.Lacks); parts = start.PartsOf([][]byte{key}) {
		start.Ask(ForRead, parts)
		start.fetch(1)
	}
}

func TestStoreNeverWaitsForAKeyThatWasAskedFor(t *testing.T) {
	v := newSaver(t, 1)
	for range 12 { // so that the map's ranges begin inside chunks
		v.savepoint()
	}
	start, state := v.resume(v.dirs[0])
	for _, n := range v.Perm(testKeys + 100) {
		key := fmt.Appendf(nil, "key/%04d", n)
		fetchKey(start, key)
		start.TakeFetched(state)
		got, _ := state.Get(key)
		if want, _ := v.state.Get(key); string(got) != string(want) || state.Misses() > 0 {
			t.Fatalf("%s is %q after %d misses: %v", key, got, state.Misses(), state.Err())
		}
	}
}

func TestPatchesThatTheSweepHasPassedAreNotReadAgain(t *testing.T) {
	g := newPatching(t, 1, 0)
	g.age(40)
	g.savepoints(2, 40)
	g.patched()
	var reads [2]int // for a hundred chunks
	for round, share := range []int{0, 2} {
		var count int
		start, state := resumed(t, disk.Observed(g.dirs[0], func() { count++ }), startOptions, roomy)
		for !start.pagesAreAtHand() || len(start.shared.chunks) < len(g.leaves())*share/4 {
			start.slice = 1 << 20 // room for all
			start.readMap(1 << 20)
			start.sweeper.Step(testSlice*min(share, 1), start.deliver)
		}
		start.Feed(state)
		count = 0
		var chunks int
		for part := range Part(len(start.had) * 64) {
			if start.Lacks(part) {
				start.Ask(ForRead, []Part{part})
				start.fetch(1)
				chunks++
			}
		}
		if start.TakeFetched(state); contentOf(state) != contentOf(g.state) {
			t.Fatal(state.Err())
		}
		reads[round] = 100 * count / chunks
	}
	if reads[1] >= reads[0] {
		t.Errorf("a hundred chunks take %d reads at first, and %d beside a sweep that is half done", reads[0], reads[1])
	}
}

func TestChunkThatCannotBeReadIsNotWaitedForAndNotTaken(t *testing.T) {
	v := newSaver(t, 1)
	start, state := v.resume(v.dirs[0])
	names, _ := v.dirs[0].List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == v.mapFile() }) {
		for data, at := v.dirs[0].Bytes(name), 0; at < len(data); at += 64 {
			data[at]++
		}
	}
	fetchKey(start, []byte("key/1000"))
	start.TakeFetched(state)
	if _, found := state.Get([]byte("key/1000")); found || state.Err() == nil || len(start.shared.missed) != 1 {
		t.Errorf("found is %v, with %v, and %d chunks are sought", found, state.Err(), len(start.shared.missed))
	}
}

func TestFilesOfTheLastKeysAreSweptLast(t *testing.T) {
	v := newSaver(t, 2)
	for i := range 3 * testKeys { // which fill the newest files
		v.state.Put(fmt.Appendf(nil, "log/%04d", i), make([]byte, 40))
	}
	v.checkpoint()
	v.run(5)
	options := startOptions
	options.Last = merkle.Range{From: []byte("log/"), To: []byte("m")}
	start, state := resumed(t, v.dirs[0], options, small)
	lacks := func(key string) bool { return start.Lacks(start.PartsOf([][]byte{[]byte(key)})[0]) }
	for lacks("key/0500") || lacks("key/2500") {
		start.Step()
		start.Feed(state)
	}
	if !lacks("log/4500") {
		t.Error("it is swept first")
	}
	for start.Step() {
		start.Feed(state)
	}
	if start.Feed(state); contentOf(state) != contentOf(v.state) || state.Misses() > 0 {
		t.Errorf("%d misses: %v", state.Misses(), state.Err())
	}
}

// The owner of the checkpoints is held up by its writes, and calls Step only once.
func TestWorkersReadForRequestsFirstAndThenWarmTheStore(t *testing.T) {
	v := newSaver(t, 2)
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		options, began := startOptions, time.Now()
		options.Workers, options.Clock = 1, func() time.Duration { return time.Since(began) }
		start, state := resumed(t, disk.Observed(v.dirs[0], func() { reads.Add(1); time.Sleep(time.Millisecond) }), options, small)
		start.Tick(true, Serving)
		start.Step()
		key := [][]byte{[]byte("key/2999")}
		for parts := start.PartsOf(key); slices.ContainsFunc(parts, start.Lacks); parts = start.PartsOf(key) {
			start.Ask(ForRead, parts)
			time.Sleep(time.Millisecond)
		}
		early := reads.Load()
		for ; !start.Finished(); start.Feed(state) {
			time.Sleep(25 * time.Millisecond)
		}
		if state.Err() != nil || early > reads.Load()/3 || time.Since(began) > time.Second {
			t.Errorf("the request waits for %d of %d reads, which take %v: %v", early, reads.Load(), time.Since(began), state.Err())
		}
		if contentOf(state) != contentOf(v.state) {
			t.Error("the state differs")
		}
	})
}
