package merkle

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const (
	slabSize  = 2 << 20       // a huge page
	maxShared = slabSize / 16 // a bigger block has a slab to itself
)

var mappedBytes atomic.Int64

// Mapped returns the memory that this process's stores have outside the heap.
func Mapped() uint64 { return uint64(mappedBytes.Load()) }

// block locates a chunk's bytes: size determines the size class, and number is the place in that
// class. The zero block means no chunk.
type block struct{ size, number uint32 }

// length is the size as an int. However corrupt, it is not negative, and does not overflow when rounded up.
func (b block) length() int { return int(min(b.size, 1<<30)) }

// holds reports whether the block is of the right class for size bytes.
func (b block) holds(size int) bool {
	have, _ := classOf(b.length())
	want, _ := classOf(size)
	return b.size > 0 && have == want
}

// arena allocates blocks in size classes. A class is one long array, divided into slabs. It fills
// from the start, and Scrub moves outlying blocks toward the start, so the last slabs become empty
// and are returned to the system, whatever the order of allocations was.
//
// On the heap every block is its own slab, which keeps tiny stores tiny.
type arena struct {
	offHeap bool
	classes []class
}

type class struct {
	slabs []slab
	taken bitmap
	count uint32
}

type slab struct {
	data   []byte
	count  uint32
	mapped bool
}

// classOf rounds a size up by less than 128 bytes or a sixteenth.
func classOf(size int) (class, rounded int) {
	last := max(size, 1) - 1
	shift := max(bits.Len(uint(last))-5, 7)
	return (shift-7)*16 + last>>shift, (last>>shift + 1) << shift
}

func (a *arena) perSlab(rounded int) uint32 {
	if !a.offHeap || rounded > maxShared {
		return 1
	}
	return slabSize / uint32(rounded)
}

// locate returns the class and slab of a block, and its offset in the slab.
func (a *arena) locate(b block) (*class, *slab, int) {
	i, rounded := classOf(b.length())
	c, per := &a.classes[i], a.perSlab(rounded)
	return c, &c.slabs[b.number/per], int(b.number%per) * rounded
}

func (a *arena) bytes(b block) []byte {
	_, slab, at := a.locate(b)
	end := at + b.length()
	return slab.data[at:end:end]
}

// put copies some parts, one after another, into a new block.
func (a *arena) put(parts ...[]byte) block {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size == 0 {
		return block{}
	}
	i, rounded := classOf(size)
	for len(a.classes) <= i {
		a.classes = append(a.classes, class{})
	}
	c, per := &a.classes[i], a.perSlab(rounded)
	b := block{uint32(size), c.taken.take()}
	if int(b.number/per) == len(c.slabs) {
		c.slabs = append(c.slabs, slab{})
	}
	s := &c.slabs[b.number/per]
	s.count++
	c.count++
	switch {
	case s.data != nil:
	case !a.offHeap:
		s.data = make([]byte, rounded)
	case per == 1:
		s.data, s.mapped = mapMemory(rounded, false)
	default:
		a.trim()
		// A class that may never fill its first slab should not pay for all of it.
		huge := b.number >= per
		if huge {
			s.data, s.mapped = reserved(), true
		}
		if s.data == nil {
			s.data, s.mapped = mapMemory(slabSize, huge)
		}
	}
	room := a.bytes(b)
	for _, part := range parts {
		room = room[copy(room, part):]
	}
	return b
}

func (a *arena) free(b block) {
	if b.size == 0 {
		return
	}
	c, slab, _ := a.locate(b)
	check(c.taken.has(b.number), "a block was freed twice")
	c.taken.clear(b.number)
	c.count--
	if slab.count--; slab.count == 0 && b.size > maxShared {
		slab.release()
	}
}

// outlying reports whether a block lies well beyond where its class would end if
// it had no gaps.
func (a *arena) outlying(b block) bool {
	c, _, _ := a.locate(b)
	check(c.taken.has(b.number), "a block in use is marked free")
	return a.offHeap && b.size <= maxShared && b.number > c.count+c.count/32+64
}

// trim frees the empty slabs at the end of each class. It keeps one, so that a class whose size
// hovers at a slab boundary does not map and unmap repeatedly.
func (a *arena) trim() {
	for i := range a.classes {
		c := &a.classes[i]
		for n := len(c.slabs); n > 1 && c.slabs[n-1].count == 0 && c.slabs[n-2].count == 0; n-- {
			c.slabs[n-1].release()
			c.slabs = c.slabs[:n-1]
		}
	}
}

// forget marks every block free and leaves its bytes, for keep to take some back.
func (a *arena) forget() {
	for i := range a.classes {
		c := &a.classes[i]
		c.taken, c.count = bitmap{}, 0
		for j := range c.slabs {
			c.slabs[j].count = 0
		}
	}
}

// intact reports whether a block is reusable, and holds bytes with this hash.
func (a *arena) intact(b block, key *checksum.Key, hash checksum.Hash) bool {
	return a.reusable(b) && key.Of(a.bytes(b)) == hash
}

// vacant reports whether a block is reusable, and has not been kept.
func (a *arena) vacant(b block) bool {
	if !a.reusable(b) {
		return false
	}
	c, _, _ := a.locate(b)
	return !c.taken.has(b.number)
}

// reusable reports whether a block, whose fields may be corrupt, lies in a slab of the right size.
func (a *arena) reusable(b block) bool {
	if b.size == 0 {
		return false
	}
	defer ignoreBounds()
	_, slab, _ := a.locate(b)
	_, size := classOf(b.length())
	if a.perSlab(size) > 1 {
		size = slabSize
	}
	return len(slab.data) == size
}

// keep takes back an intact block after forget.
func (a *arena) keep(b block) {
	c, slab, _ := a.locate(b)
	c.taken.set(b.number)
	c.count++
	slab.count++
}

// releaseEmpty gives back every slab that holds no block.
func (a *arena) releaseEmpty() {
	for _, c := range a.classes {
		for j := range c.slabs {
			if c.slabs[j].count == 0 {
				c.slabs[j].release()
			}
		}
	}
}

func (a *arena) close() {
	a.forget()
	a.releaseEmpty()
}

// view returns a read-only arena that can locate the current blocks while the original changes.
func (a *arena) view() arena {
	v := arena{a.offHeap, make([]class, len(a.classes))}
	for i, c := range a.classes {
		v.classes[i].slabs = slices.Clone(c.slabs)
	}
	return v
}

func (s *slab) release() {
	if s.mapped {
		unmapMemory(s.data)
	}
	*s = slab{}
}
