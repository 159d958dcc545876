package merkle

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

var benchRecords = flag.Int("records", 8_000_000, "records of 256 bytes in a benchmark's store")

// benchKey is 32 bytes, most of them shared, like real keys.
func benchKey(to []byte, n uint64) []byte {
	to = append(to[:0], "/grid/region-1/setpoint/00000000"...)
	for i := len(to) - 1; n > 0; i, n = i-1, n/10 {
		to[i] = byte('0' + n%10)
	}
	return to
}

// footprint is the bytes of slabs and of the live heap.
func footprint(s *Store) (bytes float64) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	for _, c := range s.arena.classes {
		for _, slab := range c.slabs {
			bytes += float64(len(slab.data))
		}
	}
	return bytes + float64(stats.HeapAlloc)
}

func BenchmarkStore(b *testing.B) {
	for _, size := range []int{2048, 4096, 8192} {
		for _, order := range []string{"ascending", "random"} {
			b.Run(fmt.Sprintf("chunk=%d/%s", size, order), func(b *testing.B) { benchmarkStore(b, size, order) })
		}
	}
}

func benchmarkStore(b *testing.B, chunkSize int, order string) {
	s := New(Options{Key: testKey, ChunkSize: chunkSize, OffHeap: true})
	defer s.Close()
	count, random := uint64(*benchRecords), rand.New(rand.NewPCG(1, 1))
	key, value, start := []byte{}, make([]byte, 224), time.Now()
	for n := range count {
		if order == "random" {
			n = shuffle(n, count)
		}
		key = benchKey(key, n)
		s.Put(key, value)
	}
	s.Root()
	filled, memory := time.Since(start), footprint(s)/float64(count*256)

	// A write is what the state machine makes of one: read the record, replace
	// it, and append the old one to a history that is trimmed from the front.
	zipf, revision, history := rand.NewZipf(random, 1.01, 1, count-1), uint64(0), []byte("h12345678")
	write := func(next func() uint64) func(b *testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				revision++
				key = benchKey(key, next()*0x9e3779b1%count)
				old, _ := s.Get(key)
				binary.BigEndian.PutUint64(history[1:], revision)
				copy(value, old)
				copy(value, history)
				s.Put(key, value)
				s.Put(history, value)
				if revision%100 == 0 {
					binary.BigEndian.PutUint64(history[1:], max(revision, 100_000)-100_000)
					s.DeleteRange(history[:1], history)
					s.Root()
				}
			}
		}
	}
	b.Run("write-zipf", write(zipf.Uint64))
	b.Run("write-uniform", write(func() uint64 { return random.Uint64N(count) }))
	b.Run("get-zipf", func(b *testing.B) {
		s.Root()
		for b.Loop() {
			key = benchKey(key, zipf.Uint64()*0x9e3779b1%count)
			s.Get(key)
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			s.Snapshot().Close()
			s.snapshots = nil
		}
	})
	b.Run("scrub", func(b *testing.B) {
		for b.Loop() {
			if err := scrub(s); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(filled.Seconds(), "s-to-fill")
		b.ReportMetric(memory, "memory/data-filled")
		b.ReportMetric(footprint(s)/float64((count+100_000)*256), "memory/data-scrubbed")
	})
}

// shuffle is a permutation of the numbers below count.
func shuffle(n, count uint64) uint64 {
	mask := uint64(1)
	for mask < count {
		mask = mask<<1 | 1
	}
	for {
		for range 3 {
			n = (n*0x9e3779b97f4a7c15 + 1) & mask
			n ^= n >> 9
		}
		if n < count {
			return n
		}
	}
}
