package blobs

import (
	"math/bits"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// index says where each blob is. It is not one of Go's maps, because a walk looks
// up every blob of a checkpoint, and their three cache misses in a row were half
// of all that a repair cost. Here there is one, and those of siblings overlap.
//
// Rows are probed in a line from their home, and a free one has the zero hash.
// Damage can hide a row or misdirect it, but cannot make a search endless.
type index struct {
	rows  []row
	count int
}

// place is a segment, and an entry in it.
type place struct{ segment, entry uint32 }

// inPatches in a place's entry says that it is one of the segment's patches.
const inPatches = 1 << 31

type row struct {
	hash checksum.Hash
	place
}

func newIndex(room int) index { return index{rows: make([]row, 2*room+16)} }

func (x *index) home(hash checksum.Hash) int {
	home, _ := bits.Mul64(le.Uint64(hash[:]), uint64(len(x.rows)))
	return int(home)
}

func (x *index) next(i int) int {
	if i++; i < len(x.rows) {
		return i
	}
	return 0
}

// seek returns the row that a hash has or would take, or -1 if all are taken.
func (x *index) seek(hash checksum.Hash) int {
	i := x.home(hash)
	for range x.rows {
		if at := &x.rows[i]; at.hash == hash || at.hash == (checksum.Hash{}) {
			return i
		}
		i = x.next(i)
	}
	return -1
}

func (x *index) get(hash checksum.Hash) (place, bool) {
	if i := x.seek(hash); i >= 0 && x.rows[i].hash != (checksum.Hash{}) {
		return x.rows[i].place, true
	}
	return place{}, false
}

// prefetch brings the rows of so many hashes into the cache, all at once.
func (x *index) prefetch(count int, hash func(int) checksum.Hash) {
	const probed = 4
	for i := range count {
		rows := x.rows[x.home(hash(i)):]
		merkle.Prefetch(rows[:min(probed, len(rows))])
	}
}

func (x *index) set(hash checksum.Hash, at place) {
	// A long search shows a crowd even if the count is wrong.
	i, n := x.seek(hash), len(x.rows)
	if i < 0 || uint(x.count) > uint(n/4*3) || (i-x.home(hash)+n)%n > n/64+256 {
		x.rebuild()
		i = x.seek(hash)
	}
	if x.rows[i].hash != hash {
		x.count++
	}
	x.rows[i] = row{hash, at}
}

func (x *index) rebuild() {
	old, count := x.rows, 0
	for _, r := range old {
		if r.hash != (checksum.Hash{}) {
			count++
		}
	}
	*x = newIndex(count)
	x.count = count
	for _, r := range old {
		if r.hash != (checksum.Hash{}) {
			x.rows[x.seek(r.hash)] = r
		}
	}
}

// shrink gives back memory once most rows are free.
func (x *index) shrink() {
	if x.count < len(x.rows)/5-16 {
		x.rebuild()
	}
}

// remove closes the gap, so that no search stops short at it.
func (x *index) remove(hash checksum.Hash) {
	gap, n := x.seek(hash), len(x.rows)
	if gap < 0 || x.rows[gap].hash == (checksum.Hash{}) {
		return
	}
	x.rows[gap], x.count = row{}, x.count-1
	for i, left := x.next(gap), n; left > 0 && x.rows[i].hash != (checksum.Hash{}); i, left = x.next(i), left-1 {
		if (i-x.home(x.rows[i].hash)+n)%n >= (i-gap+n)%n {
			x.rows[gap], x.rows[i], gap = x.rows[i], row{}, i
		}
	}
}
