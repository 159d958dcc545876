package merkle

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	pageEntries = 64
	// indexHeight is fixed, so that no damage can make a descent endless. Only
	// the root may outgrow pageEntries, to 512 if every slot is taken.
	indexHeight = 3
)

// index maps the low key of each chunk to its slot. It is a B-tree with a few
// pointers for each page and none for a key.
type index struct{ root page }

type page struct {
	entries []entry
	// keys holds each key, preceded by its length, in the order of insertion. An insertion
	// therefore moves no other key, which may be long, and costs about the work that it is charged.
	keys     []byte
	shared   int      // the length of a prefix that all the keys have
	start    [32]byte // of the first of keys, so that a search need not fetch those for a short prefix
	children []page   // unless it is a leaf: one for each entry, which has its first key

	tallies []tally // one for each entry
	seal    tally
}

type entry struct {
	head uint64 // the key's first bytes after the shared prefix; they settle most comparisons
	at   uint32 // of the key's length in keys
	slot uint32 // in an inner page it is only for the weight: see tally.go
}

// newIndex has an entry for the empty key, which is never removed.
func newIndex() index {
	var p page
	p.insert(0, nil, 0, uncounted)
	for range indexHeight {
		p = page{children: []page{p}}
		p.insert(0, nil, 0, uncounted)
	}
	return index{p}
}

// leaf returns the page with the last entry that is not above key.
func (x *index) leaf(key []byte) *page {
	p := &x.root
	for range indexHeight {
		p = &p.children[p.search(key)]
	}
	prefetch(p.entries)
	return p
}

// find returns the slot of the last entry that is not above key.
func (x *index) find(key []byte) uint32 {
	p := x.leaf(key)
	return p.entries[p.search(key)].slot
}

// before returns the slot of the last entry that is below key.
func (x *index) before(key []byte) uint32 {
	for p, height := &x.root, indexHeight; ; height-- {
		i := p.search(key)
		if bytes.Equal(p.key(i), key) {
			i--
		}
		if height == 0 {
			return p.entries[i].slot
		}
		p = &p.children[i]
	}
}

// around returns the page and place of the last entry that is not above key, and the next entry's key if there is one.
func (x *index) around(key []byte) (p *page, i int, next []byte) {
	p = &x.root
	for height := indexHeight; ; height-- {
		if i = p.search(key); i+1 < len(p.entries) {
			next = p.key(i + 1)
		}
		if height == 0 {
			return p, i, next
		}
		p = &p.children[i]
	}
}

func (x *index) insert(key []byte, slot uint32) {
	if len(key) == 0 {
		path := x.pathTo(key, x.find(key))
		path.add(blankTally - path.tally())
		x.leaf(key).entries[0].slot = slot
		path.add(uncounted - path.tally())
		return
	}
	x.root.insertUnder(indexHeight, key, slot)
}

func (x *index) remove(key []byte) { x.root.removeUnder(indexHeight, key) }

func (p *page) insertUnder(height int, key []byte, slot uint32) {
	i := p.search(key)
	if height == 0 {
		p.insert(i+1, key, slot, uncounted)
		return
	}
	child := &p.children[i]
	child.insertUnder(height-1, key, slot)
	p.add(i, uncounted)
	if count := len(child.entries); count >= pageEntries {
		right := child.slice(count/2, count)
		*child = child.slice(0, count/2)
		p.children = slices.Insert(p.children, i+1, right)
		p.add(i, -right.total())
		p.insert(i+1, right.key(0), right.entries[0].slot, right.total())
	}
}

// removeUnder returns the tally of the entry.
func (p *page) removeUnder(height int, key []byte) (removed tally) {
	i := p.search(key)
	if height == 0 {
		check(bytes.Equal(p.key(i), key), "the index lacks a chunk")
		return p.remove(i)
	}
	child := &p.children[i]
	removed = child.removeUnder(height-1, key)
	p.add(i, -removed)
	switch count := len(child.entries); {
	case count == 0 || i > 0 && len(p.children[i-1].entries)+count <= pageEntries/2:
		if count > 0 {
			p.children[i-1].extend(child, 0, count)
		}
		p.children = slices.Delete(p.children, i, i+1)
		if moved := p.remove(i); count > 0 {
			p.add(i-1, moved)
		}
	case bytes.Equal(p.key(i), key):
		p.insert(i, child.key(0), child.entries[0].slot, p.remove(i))
	}
	return removed
}

const lengthSize = 4

func (p *page) key(i int) []byte {
	rest := p.keys[p.entries[i].at:]
	return rest[lengthSize:][:binary.LittleEndian.Uint32(rest)]
}

func (p *page) prefix() []byte {
	if p.shared <= len(p.start) {
		return p.start[:p.shared]
	}
	return p.keys[lengthSize:][:p.shared]
}

// keyBytes returns the room that the keys of some entries take.
func (p *page) keyBytes(from, to int) (size int) {
	for i := from; i < to; i++ {
		size += lengthSize + len(p.key(i))
	}
	return size
}

func head(key []byte) (padded uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for _, b := range key {
		padded = padded<<8 | uint64(b)
	}
	return padded << (64 - 8*len(key))
}

// search returns the place of the last entry that is not above key, or -1.
func (p *page) search(key []byte) int {
	if p.shared != 0 && !bytes.HasPrefix(key, p.prefix()) {
		if bytes.Compare(key, p.prefix()) < 0 {
			return -1
		}
		return len(p.entries) - 1
	}
	want := head(key[p.shared:])
	low, high := 0, len(p.entries)
	for low < high {
		i := (low + high) / 2
		if h := p.entries[i].head; h < want || h == want && bytes.Compare(p.key(i), key) <= 0 {
			low = i + 1
		} else {
			high = i
		}
	}
	return low - 1
}

func (p *page) insert(i int, key []byte, slot uint32, t tally) {
	shared := len(key)
	if len(p.entries) > 0 {
		shared = CommonPrefix(key, p.prefix())
	}
	p.entries = slices.Insert(p.entries, i, entry{head(key[shared:]), uint32(len(p.keys)), slot})
	p.tallies = slices.Insert(p.tallies, i, blankTally)
	p.add(i, t-blankTally)
	p.keys = append(binary.LittleEndian.AppendUint32(p.keys, uint32(len(key))), key...)
	if len(p.entries) == 1 {
		copy(p.start[:], key)
	}
	if shared != p.shared {
		p.shared = shared
		for j := range p.entries {
			p.entries[j].head = head(p.key(j)[shared:])
		}
	}
}

// remove returns the entry's tally. It leaves the key's bytes behind, until a quarter of the page's are unused.
func (p *page) remove(i int) (removed tally) {
	p.total()
	removed = p.tallies[i]
	p.add(i, blankTally-removed)
	p.entries, p.tallies = slices.Delete(p.entries, i, i+1), slices.Delete(p.tallies, i, i+1)
	if count := len(p.entries); p.keyBytes(0, count) < len(p.keys)/4*3 {
		packed := (&page{entries: p.entries, keys: p.keys, tallies: p.tallies, seal: p.seal}).slice(0, count)
		p.entries, p.keys, p.shared, p.start = packed.entries, packed.keys, packed.shared, packed.start
	}
	return removed
}

func (p *page) extend(other *page, from, to int) {
	other.total()
	for i := from; i < to; i++ {
		p.insert(len(p.entries), other.key(i), other.entries[i].slot, other.tallies[i])
	}
	if other.children != nil {
		p.children = append(p.children, other.children[from:to]...)
	}
}

func (p *page) slice(from, to int) page {
	part := page{
		entries: make([]entry, 0, to-from),
		tallies: make([]tally, 0, to-from),
		keys:    make([]byte, 0, p.keyBytes(from, to)),
	}
	part.extend(p, from, to)
	return part
}
