package merkle

import (
	"maps"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

// shelf is a map in memory, made of a store's changes, and a Pager.
type shelf struct {
	outline Outline
	pages   []Page
	links   map[string]uint32
	ranges  [][]byte
	chunks  func(checksum.Hash) []byte
}

func (h *shelf) take(c *Changes) {
	if c.Whole() {
		h.outline, h.pages, h.links = Outline{}, nil, map[string]uint32{}
	}
	o := &h.outline
	o.Root, o.Size = c.Root, c.Size
	for _, page := range c.Pages {
		for len(o.Pages) <= int(page.Number) {
			o.Pages, o.Taken, h.pages = append(o.Pages, checksum.Hash{}), append(o.Taken, 0, 0, 0, 0), append(h.pages, Page{})
		}
		o.Pages[page.Number] = page.Hash
	}
	for _, slot := range c.Slots {
		h.pages[slot.Number/PageSlots][slot.Number%PageSlots] = slot.Hash
		if o.Taken[slot.Number/64] &^= 1 << (slot.Number % 64); slot.Hash != (checksum.Hash{}) {
			o.Taken[slot.Number/64] |= 1 << (slot.Number % 64)
		}
	}
	for links := slices.Concat(c.Index, c.Links); len(links) > 0; {
		key, slot, size := FirstLink(links)
		if h.links[string(key)], links = slot, links[size:]; slot == NoSlot {
			delete(h.links, string(key))
		}
	}
}

// cold returns a store of the shelf as it is now. Its ranges begin anywhere, as those of an old map do, and some are empty.
func (h *shelf) cold(t *testing.T, w *world, options Options, blobs checkpoint) *Store {
	frozen := &shelf{outline: h.outline, pages: slices.Clone(h.pages), chunks: func(hash checksum.Hash) []byte { return blobs[hash] }}
	firsts := map[string]bool{"": true}
	for range 100 {
		firsts[string(w.key())] = true
	}
	keys := slices.Sorted(maps.Keys(h.links))
	for _, first := range slices.Backward(slices.Sorted(maps.Keys(firsts))) {
		var links []byte
		from, _ := slices.BinarySearch(keys, first)
		for _, key := range keys[from:] {
			links = AppendLink(links, []byte(key), h.links[key])
		}
		keys, frozen.ranges = keys[:from], slices.Insert(frozen.ranges, 0, links)
		frozen.outline.Firsts = slices.Insert(frozen.outline.Firsts, 0, []byte(first))
	}
	s, err := Cold(options, &frozen.outline, frozen)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func (h *shelf) Page(number uint32) *Page                  { return &h.pages[number] }
func (h *shelf) Links(number uint32) ([]byte, bool)        { return h.ranges[number], true }
func (h *shelf) Chunk(_ uint32, hash checksum.Hash) []byte { return h.chunks(hash) }
func (*shelf) Warmed(uint32)                               {}
func (*shelf) ExpectPage(uint32)                           {}
func (*shelf) ExpectLinks(uint32)                          {}

func (h *shelf) Chunks(slots []uint32, found func(uint32, []byte)) {
	for _, slot := range slots {
		found(slot, h.chunks(h.pages[slot/PageSlots][slot%PageSlots]))
	}
}

func saved(t *testing.T, s *Store) checkpoint {
	blobs, err := save(s.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	return blobs
}

func warmUp(s *Store) error {
	for s.IsCold() && s.Err() == nil {
		s.Warm(16)
	}
	return scrub(s)
}

// Each cold store is made from the changes of the one before, which never got warm.
func TestColdStoreHasTheRootsAndChargesOfAWarmOne(t *testing.T) {
	for seed, size := range []int{64, 128, 512} {
		options := Options{Key: testKey, ChunkSize: size}
		warm, h := New(options), new(shelf)
		w := newWorld(uint64(seed), warm)
		w.writes(t, 5000)
		h.take(warm.Cut(false, 0))
		for round := range 40 {
			blobs := saved(t, warm)
			cold := h.cold(t, w, options, blobs)
			w.stores = []*Store{warm, cold}
			var changes *Changes
			for range 1 + w.IntN(30) {
				warm.StartMeter(nil, 0)
				cold.StartMeter(nil, 0)
				cold.Expect([][]byte{w.key()})
				cold.Scrub(1000)
				warm.Run(func() { cold.Run(func() { w.writes(t, 10) }) })
				if cold.Root() != warm.Root() || cold.Work() != warm.Work() || cold.Size() != warm.Size() {
					t.Fatalf("round %d: work %d, and %d if warm: %v", round, cold.Work(), warm.Work(), cold.Err())
				}
				changes = changes.Then(cold.Cut(false, 0))
			}
			if h.take(changes); round%8 == 0 {
				w.compare(t, cold, w.key(), w.key())
				if err := warmUp(cold); err != nil {
					t.Fatal(err)
				}
				w.compare(t, cold, nil, nil)
			}
		}
	}
}

func TestSnapshotOfAColdStoreHasEveryNode(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 64}
	warm, h := New(options), new(shelf)
	w := newWorld(1, warm)
	w.writes(t, 5000)
	h.take(warm.Cut(true, 0))
	cold := h.cold(t, w, options, saved(t, warm))
	w.stores = append(w.stores, cold)
	w.writes(t, 1)
	snapshot := cold.Snapshot()
	if cold.mapIsRead() {
		t.Fatal("the store has no cold page")
	}
	for height := 1; height <= Height; height++ {
		for n := range uint32(len(warm.tree.levels[height-1].place)) {
			if warm.Root(); !slices.Equal(snapshot.blob(height, n), warm.tree.levels[height-1].node(n)) {
				t.Fatalf("node %d of height %d differs", n, height)
			}
		}
	}
}

// waitCounter counts how often a store waits for chunks.
type waitCounter struct {
	Pager
	waits int
}

func (c *waitCounter) Chunk(slot uint32, hash checksum.Hash) []byte {
	c.waits++
	return c.Pager.Chunk(slot, hash)
}

func (c *waitCounter) Chunks(slots []uint32, found func(uint32, []byte)) {
	c.waits++
	c.Pager.Chunks(slots, found)
}

func TestOnlyALongScanReadsFarAhead(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 64}
	warm, h := New(options), new(shelf)
	w := newWorld(1, warm)
	w.writes(t, 5000)
	h.take(warm.Cut(true, 0))
	cold := h.cold(t, w, options, saved(t, warm))
	counter := &waitCounter{Pager: cold.cold.pager}
	cold.cold.pager = counter
	if cold.Scan(nil, nil, func(_, _ []byte) bool { return false }); cold.Misses() != 1 {
		t.Errorf("it reads %d chunks for one key", cold.Misses())
	}
	if w.compare(t, cold, nil, nil); counter.waits > int(warm.Chunks()/16) {
		t.Errorf("it waits %d times for %d chunks", counter.waits, warm.Chunks())
	}
}

// The scrambler reaches the cold store, its outline and its pager's pages and links. Some chunks are missing, or are others.
func TestColdStoreNeverLies(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 64}
	warm, h := New(options), new(shelf)
	w := newWorld(2, warm)
	w.writes(t, 1500)
	h.take(warm.Cut(true, 0))
	blobs, failed := saved(t, warm), uint64(0)
	for seed := range *seeds {
		w.Rand = newWorld(seed).Rand
		cold := h.cold(t, w, options, blobs)
		pager := cold.cold.pager.(*shelf)
		switch seed % 4 {
		case 0:
			storetest.Scramble(w.Rand, cold.cold)
		case 1:
			storetest.Scramble(w.Rand, &pager.pages)
		case 2:
			storetest.Scramble(w.Rand, &pager.ranges)
		default:
			victim, other := warm.tree.leaf(warm.slotOf(w.key())), warm.tree.leaf(warm.slotOf(w.key()))
			pager.chunks = func(hash checksum.Hash) []byte {
				if hash == victim {
					return blobs[other][:len(blobs[other])*int(seed/4%2)]
				}
				return blobs[hash]
			}
		}
		w.compare(t, cold, w.key(), w.key())
		err := warmUp(cold)
		if w.compare(t, cold, nil, nil); err != nil {
			failed++
		}
	}
	if failed < *seeds/2 {
		t.Errorf("only %d of %d stores noticed anything", failed, *seeds)
	}
}

// Some cuts that are undone are taken back. The others had been saved, since their entries were sealed.
func TestUndoBelowACutLeavesAMapThatIsRight(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 128}
	warm, h := New(options), new(shelf)
	w := newWorld(3, warm)
	w.writes(t, 3000)
	h.take(warm.Cut(true, 0))
	for round := range 40 {
		before := saved(t, warm)
		cold := h.cold(t, w, options, before)
		cold.Cut(false, 1<<20)
		w.stores = []*Store{warm, cold}
		w.writes(t, 30)
		lost := &world{w.Rand, maps.Clone(w.model), []*Store{cold}}
		cold.BeginStep()
		lost.writes(t, 100)
		undone := cold.Cut(false, 1<<20)
		lost.writes(t, 100)
		if cold.Undo(); round%2 == 0 {
			cold.Uncut(undone)
		} else {
			h.take(undone)
		}
		w.writes(t, 30)
		next, after := cold.Cut(false, 1<<20), saved(t, warm)
		for _, c := range next.Chunks {
			if !slices.Equal(after[c.Hash], c.AppendChunk(nil)) || after[c.Hash] == nil || round%2 == 0 && !slices.Equal(c.Before, before[c.BeforeHash]) {
				t.Fatalf("round %d: slot %d has a chunk that was undone, or is based on one", round, c.Number)
			}
		}
		if next.From != h.outline.Root || !slices.ContainsFunc(next.Chunks, func(c Change) bool { return c.Before != nil }) {
			t.Fatalf("round %d: the changes do not follow the last, or none could be a patch", round)
		}
		h.take(next)
		if err := warmUp(h.cold(t, w, options, after)); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
