package checkpoint

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var benchSlots = flag.Int("slots", 1_000_000, "chunks in BenchmarkStart: a state of 2 GB has a million")

// BenchmarkStart has one tiny record in each chunk, so that a small machine can hold the map of a large state.
func BenchmarkStart(b *testing.B) {
	options, dir := merkle.Options{Key: testKey, ChunkSize: 1, OffHeap: true}, disk.OS(b.TempDir())
	key := func(i int) []byte { return fmt.Appendf(nil, "kbench/00000007/setpoint/%08x", 8*i) }
	state := merkle.New(options)
	defer state.Close()
	for i := range *benchSlots {
		state.Put(key(i), make([]byte, 16))
	}
	s, err := Open(dir, Options{Key: testKey})
	if err != nil {
		b.Fatal(err)
	}
	root := state.Root()
	s.Save(state.Snapshot())
	s.Keep([]checksum.Hash{root})
	began := time.Now()
	whole := state.Cut(true, 0)
	listing := time.Since(began)
	s.SaveChanges(Savepoint{Changes: whole, Checkpoint: root})
	for more := true; more; {
		_, more = s.Step()
	}
	s.Close()

	for b.Loop() {
		start := FindStart(dir, Options{Key: testKey})
		cold, err := start.Resume(options, nil, func() {})
		if _, found := cold.Get(key(*benchSlots / 2)); !found {
			b.Fatal(err, cold.Err())
		}
		cold.Close()
		start.Close()
	}
	b.ReportMetric(float64(len(whole.Slots)), "chunks")
	b.ReportMetric(listing.Seconds(), "s/listing")
}
