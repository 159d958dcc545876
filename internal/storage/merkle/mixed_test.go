package merkle

import (
	"fmt"
	"maps"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// ordeal puts one store through everything at once: cold starts, entries that are undone, flipped bits, the
// scrub, snapshots and cuts. A second store, and the map, get only the entries that become final.
type ordeal struct {
	*world
	t            *testing.T
	options      Options
	tried, plain *Store
	tentative    []tried
	// The shelf and the blobs are made only of the cuts, and each cold start only of them.
	shelf    shelf
	blobs    checkpoint
	snapshot *Snapshot
	// flipped has the slots that may have a flipped bit. Two in one chunk cannot be mended.
	flipped map[uint32]bool
	mends   uint32
}

type tried struct {
	seed  uint64
	root  checksum.Hash
	work  int64
	model map[string]string
}

func (o *ordeal) apply(s *Store, seed uint64, model map[string]string) tried {
	w := newWorld(seed, s)
	w.model = maps.Clone(model)
	s.StartMeter(nil, 0)
	s.Run(func() { w.writes(o.t, w.IntN(60)) })
	return tried{seed, s.Root(), s.Work(), w.model}
}

func (o *ordeal) latest() map[string]string {
	if n := len(o.tentative); n > 0 {
		return o.tentative[n-1].model
	}
	return o.model
}

func (o *ordeal) try() {
	o.tried.BeginStep()
	o.tentative = append(o.tentative, o.apply(o.tried, o.Uint64(), o.latest()))
}

func (o *ordeal) settle() {
	count := o.IntN(len(o.tentative) + 1)
	for _, got := range o.tentative[:count] {
		want := o.apply(o.plain, got.seed, o.model)
		if o.model = want.model; got.root != want.root || got.work != want.work {
			o.t.Fatalf("root %v and work %d, want %v and %d", got.root, got.work, want.root, want.work)
		}
	}
	o.tentative = o.tentative[count:]
	o.tried.KeepSteps(len(o.tentative))
}

func (o *ordeal) undo() {
	o.tentative = nil
	if o.tried.Undo(); o.tried.Root() != o.plain.Root() || o.tried.Size() != o.plain.Size() || o.tried.Chunks() != o.plain.Chunks() {
		o.t.Fatalf("an undo gave another state: %v", o.tried.Err())
	}
}

func (o *ordeal) flip() {
	s := o.tried
	if slot := o.Uint32N(uint32(len(s.blocks))); !o.flipped[slot] && 0 < s.blocks[slot].size && s.blocks[slot].size < 2<<10 {
		o.flipped[slot] = true
		data := s.bytesOf(slot)
		data[o.IntN(len(data))] ^= 1 << o.IntN(8)
	}
}

// cut heals first, since a cut copies the chunks unchecked. Whoever saves them checks them.
func (o *ordeal) cut() {
	o.heal()
	changes := o.tried.Cut(false, 1<<30)
	if changes == nil {
		o.t.Fatalf("no cut: %v", o.tried.Err())
	}
	for _, c := range changes.Chunks {
		if testKey.Of(c.AppendChunk(nil)) != c.Hash || c.Before != nil && (testKey.Of(c.Before) != c.BeforeHash || o.blobs[c.BeforeHash] == nil) {
			o.t.Fatalf("a cut has a wrong version of chunk %d", c.Number)
		}
		o.blobs[c.Hash] = c.AppendChunk(nil)
	}
	o.shelf.take(changes)
}

func (o *ordeal) startCold() {
	o.undo()
	o.cut()
	o.tried, o.snapshot = o.shelf.cold(o.t, o.world, o.options, o.blobs), nil
	clear(o.flipped)
}

// save reads the last snapshot, after all that has happened since, and takes the next.
func (o *ordeal) save() {
	if o.snapshot != nil {
		o.heal()
		if _, err := save(o.snapshot); err != nil {
			o.t.Fatal(err)
		}
	}
	if o.snapshot = nil; !o.tried.IsCold() {
		o.snapshot = o.tried.Snapshot()
	}
}

func (o *ordeal) heal() {
	for range 2 { // the first pass may be under way
		if scrub(o.tried) != nil {
			return
		}
	}
	for slot := range o.flipped {
		if data := o.tried.bytesOf(slot); data != nil && testKey.Of(data) != o.tried.tree.leaf(slot) {
			o.t.Fatalf("a whole pass of the scrub left a flip in chunk %d; cold: %v", slot, o.tried.IsCold())
		}
	}
	clear(o.flipped)
}

func (o *ordeal) read() {
	(&world{Rand: o.Rand, model: o.latest()}).compare(o.t, o.tried, o.key(), o.key())
}

func TestUndosMendsColdStartsAndCutsMix(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds / 20 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := Options{Key: testKey, ChunkSize: 64 << (seed % 4)}
			o := &ordeal{t: t, options: options, tried: New(options), plain: New(options), flipped: map[uint32]bool{}}
			o.world = newWorld(seed, o.tried, o.plain)
			o.writes(t, 2000)
			o.blobs = saved(t, o.tried)
			o.cut()
			scrub, warm := func() { o.tried.Scrub(o.IntN(20_000)) }, func() { o.tried.Warm(1 << o.IntN(12)) }
			usual := []func(){o.try, o.try, o.try, o.settle, o.settle, o.undo, o.flip, o.flip, scrub, warm}
			rare := []func(){o.startCold, o.save, o.cut, o.cut, o.read}
			for range 400 {
				steps := usual
				if o.IntN(8) == 0 {
					steps = rare
				}
				if steps[o.IntN(len(steps))](); o.tried.Err() != nil {
					t.Fatal(o.tried.Err())
				}
				o.mends += o.tried.TakeMended()
			}
			if o.mends == 0 {
				t.Error("no bit was mended")
			}
		})
	}
}
