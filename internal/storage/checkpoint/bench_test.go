package checkpoint

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var benchRecords = flag.Int("records", 8_000_000, "records of 256 bytes in a benchmark's store")

// BenchmarkLifeOfACheckpoint logs the cost of each thing that happens to one, on a real disk.
func BenchmarkLifeOfACheckpoint(b *testing.B) {
	options, paths := merkle.Options{Key: testKey, OffHeap: true}, []string{b.TempDir(), b.TempDir()}
	state, value := merkle.New(options), make([]byte, 224)
	put := func(n int) {
		le.PutUint64(value, rand.Uint64())
		state.Put(fmt.Appendf(nil, "/grid/region-1/setpoint/%08d", n), value)
	}
	for n := range *benchRecords {
		put(n)
	}
	var (
		stores  [2]*Store
		slowest time.Duration
		ticked  time.Time
		// The second store answers for all eight peers of the first.
		reachable = [2]uint16{0x1fe, 1}
	)
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	open := func(seat int) {
		var err error
		stores[seat], err = Open(disk.OS(paths[seat]), Options{Key: testKey, Seat: seat})
		check(err)
	}
	// Both shelves partition one thread, so a fetch pays for the serving too.
	runUntil := func(done func() bool) {
		for !done() {
			tick := time.Since(ticked) > 25*time.Millisecond
			for seat, s := range stores {
				start := time.Now()
				if tick {
					s.Tick(reachable[seat])
					ticked = start
				}
				s.Step()
				slowest = max(slowest, time.Since(start))
				for _, m := range s.Messages() {
					peer := stores[1-seat]
					peer.Receive(seat, m.Data)
					for _, reply := range peer.Messages() {
						s.Receive(m.To, reply.Data)
					}
				}
			}
		}
	}
	timed := func(what string, do func()) {
		start := time.Now()
		stores[0].counters = Counters{}
		slowest = 0
		do()
		fmt.Printf("%-34s %6.2f s, slowest step %3d ms; wrote %4d MB, received %d B; disk %.2f x state\n",
			what, time.Since(start).Seconds(), slowest.Milliseconds(), stores[0].counters.BytesWritten>>20,
			stores[0].counters.BytesReceived, float64(used(paths[0]))/float64(state.Size()))
	}
	var root checksum.Hash
	save := func() {
		root = state.Root()
		stores[0].Save(state.Snapshot())
		runUntil(func() bool { return stores[0].holds(root) })
	}
	open(0)
	open(1)
	timed("first save", save)
	for range 5 {
		stores[0].Keep(roots(root))
		for range *benchRecords / 32 {
			put(rand.IntN(*benchRecords))
		}
		timed("save, 3% of records changed", save)
	}
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	fmt.Printf("heap of store and shelf: %d MB\n", stats.HeapAlloc>>20)
	stores[0].Close()
	timed("open", func() { open(0) })
	stores[0].Keep(roots(root))
	load := func(old *merkle.Store) func() {
		return func() {
			var err error
			state, err = stores[0].Load(root, old, options, new(sync.Mutex), func() {})
			check(err)
		}
	}
	timed("load over itself", load(state))
	state.Close()
	timed("load from nothing", load(nil))
	defer func() { state.Close() }()

	stores[1].Want(roots(root))
	timed("fetch all into an empty shelf", func() { runUntil(func() bool { return stores[1].holds(root) }) })

	s := stores[0]
	corrupt := func(seat int, hash checksum.Hash) {
		name, offset := stores[seat].blobs.Where(hash)
		file, err := disk.OS(paths[seat]).Open(name)
		check(err)
		defer file.Close()
		_, err = file.WriteAt([]byte("rot"), int64(offset))
		check(err)
	}
	chunk := slices.Collect(stores[1].blobs.Newest(0))[0] // that store has nothing but this root
	corrupt(0, chunk)
	s.Want(roots(root))
	timed("mend one piece", func() {
		s.source(roots(chunk), func(int, []byte) {})
		runUntil(func() bool { return s.holds(root) })
	})
	timed("scrub all after that hit", func() { runUntil(func() bool { return !hurrying(s) }) })

	stores[1].Want(nil)
	for seat, owner := range stores {
		half := slices.DeleteFunc(slices.Collect(owner.blobs.Newest(0)), func(hash checksum.Hash) bool { return hash[0]%2 != 0 })
		for _, hash := range half {
			corrupt(seat, hash)
		}
		owner.source(half, func(int, []byte) {})
	}
	timed("stuck, half of the chunks gone", func() {
		runUntil(func() bool { lacking := s.Report().Lacking; return len(lacking) > 0 && lacking[0].Stuck })
	})
	timed("salvage", func() {
		salvaged, err := s.Salvage(root)
		check(err)
		runUntil(func() bool { return s.holds(salvaged) })
	})
}

func used(path string) (size int64) {
	names, _ := filepath.Glob(filepath.Join(path, "*"))
	for _, name := range names {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size
}
