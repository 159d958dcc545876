package checkpoint

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/heap"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var (
	wearScale      = flag.Int("wear-scale", 8, "by which BenchmarkWear divides the state, the load and the files")
	wearGB         = flag.Int("wear-gb", 2, "the size of the state, before it is divided")
	wearSeconds    = flag.Int("wear-seconds", 2400, "of load; the last third is measured")
	wearCheckpoint = flag.Int("wear-checkpoint", 19, "seconds between checkpoints")
	wearChunks     = flag.Int("wear-chunks", 6000, "that change between savepoints; 0 is no savepoints")
	wearPuts       = flag.Int("wear-puts", 8500, "setpoints written in a second; the mix writes has about 32000")
	wearValue      = flag.Int("wear-value", 224, "bytes in a setpoint's value; a key has 32")
	wearEven       = flag.Bool("wear-even", false, "spread the writes evenly")
)

// grid writes to a store about what 50,000 ops/s of that mix write, over a scale.
type grid struct {
	*merkle.Store
	*rand.Rand
	setpoints      int
	revision, tail int
	due            int
	changed        int // bytes of clients' keys and values
	noise          *rand.ChaCha8
}

// metadata is what a record has besides its key and value.
const metadata = 14

func (g *grid) put(key []byte, size int) {
	value := make([]byte, size)
	_, _ = g.noise.Read(value) // it never fails
	g.Put(key, value)
}

func (g *grid) write(key []byte, size int) {
	g.revision, g.changed = g.revision+1, g.changed+len(key)+size
	g.put(fmt.Appendf(nil, "h%09d", g.revision), len(key)+size+metadata)
	g.put(key, size+metadata)
}

func setpoint(n int) []byte { return fmt.Appendf(nil, "kbench/01234567/setpoint/%07d", n) }

// tick is 25 ms of load.
func (g *grid) tick(scale int) {
	for g.due += *wearPuts; g.due > 0; g.due -= 40 * scale {
		rank := int(math.Pow(float64(g.setpoints)/0.56, g.Float64()) * 0.56) // about Zipf 1
		if *wearEven {
			rank = g.IntN(g.setpoints)
		}
		g.write(setpoint(int(int64(rank)*2654435761%int64(g.setpoints))), *wearValue)
	}
	for range 7500 / 40 / scale {
		g.write(fmt.Appendf(nil, "kbench/01234567/counter/1/%06d", g.IntN(100_000/scale)), 4)
	}
	for range 12500 / 40 / scale {
		g.put(fmt.Appendf(nil, "l%08d", g.IntN(20_000/scale)), 7)
	}
	if kept := g.revision - 256<<20/scale/(g.changed/g.revision+2*metadata); kept > g.tail {
		g.DeleteRange(fmt.Appendf(nil, "h%09d", g.tail), fmt.Appendf(nil, "h%09d", kept))
		g.tail = kept
	}
}

// worn counts the bytes of each kind that are written, with half a block for each sync.
type worn struct {
	disk.Dir
	bytes        map[string]int
	syncs, reads int
}

type wornFile struct {
	disk.File
	dir   *worn
	isMap bool
}

func (w *worn) wrap(name string, file disk.File, err error) (disk.File, error) {
	return wornFile{file, w, strings.HasPrefix(name, slotmap.Prefix)}, err
}

func (w *worn) Create(name string) (disk.File, error) {
	file, err := w.Dir.Create(name)
	return w.wrap(name, file, err)
}

func (w *worn) Open(name string) (disk.File, error) {
	file, err := w.Dir.Open(name)
	return w.wrap(name, file, err)
}

func (f wornFile) WriteAt(data []byte, offset int64) (int, error) {
	for rest := data; len(rest) > 0; {
		kind, size := "map", len(rest)
		if !f.isMap {
			kind, size = firstKind(rest)
		}
		f.dir.bytes[kind], rest = f.dir.bytes[kind]+size, rest[size:]
	}
	return f.File.WriteAt(data, offset)
}

// firstKind returns the kind and the length of the frame or the table with which some bytes begin.
func firstKind(data []byte) (kind string, size int) {
	shape, start := le.Uint32(data), blobs.Span(0)
	end := start + int(shape&blobs.MaxSize)
	if end > len(data) {
		return "tables", len(data)
	}
	switch hash := testKey.Of(data[start:end]); {
	case [8]byte(hash[:]) != [8]byte(data[8:]):
		return "tables", len(data)
	case shape>>28 > 13:
		kind = "parity"
	case shape>>28 == 13:
		kind = "patches"
	case shape>>28 > 0:
		kind = "nodes"
	case data[start+3] == 'h':
		kind = "history"
	default:
		kind = "chunks"
	}
	return kind, blobs.Span(end - start)
}

func (f wornFile) ReadAt(data []byte, offset int64) (int, error) {
	f.dir.reads++
	return f.File.ReadAt(data, offset)
}

func (f wornFile) Sync() error {
	f.dir.bytes["padding"] += disk.Block / 2 / *wearScale
	f.dir.syncs++
	return nil
}

// BenchmarkWear plays the load without a log and faster than time, until the files have long had their full size.
func BenchmarkWear(b *testing.B) {
	scale, path := *wearScale, b.TempDir()
	heap.UseHugePages(*wearGB << 30 / scale) // as the server does
	g := &grid{Store: merkle.New(merkle.Options{Key: testKey, OffHeap: true}), Rand: rand.New(rand.NewPCG(1, 2)), setpoints: 1e9 / (32 + *wearValue) * *wearGB / scale}
	defer g.Close()
	g.noise = rand.NewChaCha8([32]byte{})
	for n := g.setpoints - 1; n >= 0; n-- { // which leaves the chunks half full, as keelhaul bench does
		g.put(setpoint(n), *wearValue+metadata)
	}
	dir := &worn{Dir: disk.OS(path), bytes: map[string]int{}}
	s, err := Open(dir, Options{Key: testKey, SliceSize: 1 << 20 / scale})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	var (
		kept           [2]checksum.Hash
		busy, slowest  time.Duration
		files          int64
		chunks, window = *wearChunks / scale, *wearSeconds / 3
	)
	for tick := range *wearSeconds * 40 {
		if tick == (*wearSeconds-window)*40 {
			*dir, g.changed, busy, slowest, files = worn{Dir: dir.Dir, bytes: map[string]int{}}, 0, 0, 0, 0
		}
		g.tick(scale)
		var checkpoint checksum.Hash
		if tick%(*wearCheckpoint*40) == 0 {
			checkpoint, files = g.Root(), max(files, used(path))
			s.Save(g.Snapshot())
		}
		if chunks > 0 && (checkpoint != checksum.Hash{} || g.Changed() >= chunks) {
			g.Touch(s.Aged(chunks / 2))
			s.SaveChanges(Savepoint{Changes: g.Cut(tick == 0, 4*chunks*merkle.DefaultChunkSize), Checkpoint: checkpoint})
		}
		if tick%4 == 0 { // as slowly as it scrubs files that are not in the cache
			s.Tick(0)
		}
		for more := true; more; {
			began := time.Now()
			_, more = s.Step()
			busy, slowest = busy+time.Since(began), max(slowest, time.Since(began))
		}
		if checkpoint != (checksum.Hash{}) {
			kept = [2]checksum.Hash{checkpoint, kept[0]}
			s.Keep(kept[:])
		}
	}
	if r := s.Report(); s.Err() != nil || r.BlobsLost+r.WrongPatches > 0 || !s.holds(kept[0]) {
		b.Fatalf("%+v: %v", r, s.Err())
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	each := func(count int) float64 { return float64(count*scale) / float64(window) }
	written := 0
	for kind, bytes := range dir.bytes {
		b.ReportMetric(each(bytes)/1e6, kind+"-MB/s")
		written += bytes
	}
	b.ReportMetric(each(written)/1e6, "all-MB/s")
	b.ReportMetric(float64(written)/float64(g.changed), "B/changed")
	b.ReportMetric(float64(files)/float64(g.Size()), "files/state")
	b.ReportMetric(float64(memory.HeapAlloc)/float64(g.Size()), "heap/state")
	b.ReportMetric(each(dir.reads), "reads/s")
	b.ReportMetric(float64(dir.syncs)/float64(window), "syncs/s")
	b.ReportMetric(each(int(busy))/1e9, "cores")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
	b.ReportMetric(0, "ns/op")
}
