package checkpoint

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A chunk that has not been read has not changed, so the savepoint's map tells any goroutine which one a key needs.
// A wrong answer costs only time.

// Part is something that a [Start] reads by itself: the chunk in a slot, or a range of the map.
// Slots belong to the state, so they are the same on every replica.
type Part uint32

// rangePart marks the number of a range.
const rangePart Part = 1 << 31

// sharedBits is a set of the numbers below a bound, that any goroutine may use.
type sharedBits []atomic.Uint64

func (t *Start) newSlotSet() sharedBits { return make(sharedBits, len(t.slots.Outline.Taken)) }

func (b sharedBits) set(n uint32) {
	if int(n/64) < len(b) {
		b[n/64].Or(1 << (n % 64))
	}
}

func (b sharedBits) has(n uint32) bool { return int(n/64) < len(b) && b[n/64].Load()&(1<<(n%64)) != 0 }

// keyRange is the links of a range of the map, and where each starts. It does not change.
type keyRange struct {
	links  []byte
	starts []uint32
	// checksum is that of the links, unless they could not be read.
	checksum uint64
}

func (r *keyRange) link(i int) (key []byte, slot uint32) {
	key, slot, _ = merkle.FirstLink(r.links[min(uint(r.starts[i]), uint(len(r.links))):])
	return key, slot
}

// keyRanges is the ranges that have been read, for any goroutine.
type keyRanges struct {
	mu   sync.Mutex
	read []*keyRange
}

func (k *keyRanges) get(number uint32) *keyRange {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.read[number]
}

func (k *keyRanges) set(number uint32, r *keyRange) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.read[number] = r
}

// keyRange returns a range, which it reads only once.
func (t *Start) keyRange(number uint32) *keyRange {
	if r := t.ranges.get(number); r != nil {
		return r
	}
	r := new(keyRange)
	if links, ok := t.slots.Links(number); ok {
		r.checksum, r.links = checksum.OfBytes(links), slices.Clone(links)
	}
	for at, size := 0, 1; at < len(r.links) && size > 0; at += size {
		_, _, size = merkle.FirstLink(r.links[at:])
		r.starts = append(r.starts, uint32(at))
	}
	t.ranges.set(number, r)
	return r
}

func (t *Start) expectLinks(number uint32) {
	if t.ranges.get(number) == nil {
		t.slots.ExpectLinks(number)
		t.spend(blobs.Cost{Reads: 1, Bytes: mapPartSize})
	}
}

// PartsOf returns the chunks that some keys were in at the savepoint, or the range that will tell. Any goroutine may call it.
func (t *Start) PartsOf(keys [][]byte) (parts []Part) {
	defer t.giveUpIfConfused()
	if t.rewound || t.confused.Load() {
		return nil
	}
	firsts := t.slots.Outline.Firsts
	for _, key := range keys {
		number := sort.Search(len(firsts), func(i int) bool { return bytes.Compare(firsts[i], key) > 0 })
		for number--; number >= 0; number-- {
			r := t.ranges.get(uint32(number))
			if r == nil {
				parts = append(parts, rangePart|Part(number))
				break
			}
			if after := sort.Search(len(r.starts), func(i int) bool {
				low, _ := r.link(i)
				return bytes.Compare(low, key) > 0
			}); after > 0 {
				_, slot := r.link(after - 1)
				parts = append(parts, Part(slot))
				break
			}
		}
	}
	return parts
}

// Lacks reports whether the savepoint has a part that has yet to be read. Any goroutine may call it.
func (t *Start) Lacks(part Part) bool {
	if number := uint32(part &^ rangePart); part&rangePart != 0 {
		return uint(number) < uint(len(t.ranges.read)) && t.ranges.get(number) == nil
	}
	taken := t.slots.Outline.Taken
	return int(part/64) < len(taken) && taken[part/64]>>(part%64)&1 != 0 && !t.had.has(uint32(part))
}

// Breadth guesses how many of the map's ranges, of some hundred chunks each, a scan of [from, to) would have to read
// beyond the first. Any goroutine may call it.
func (t *Start) Breadth(from, to []byte) int {
	if t.rewound {
		return 0
	}
	first, _ := slices.BinarySearchFunc(t.slots.Outline.Firsts, from, bytes.Compare)
	last, _ := slices.BinarySearchFunc(t.slots.Outline.Firsts, to, bytes.Compare)
	return max(last-first, 0)
}
