package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const pageEntries = 128

// index maps the low key of each chunk to its slot. It is a B-tree of two
// levels, with a few pointers for each page and none for a key.
type index struct {
	top   page // the first key of each page
	pages []*page
}

type page struct {
	entries []entry
	keys    []byte // side by side
	shared  int    // the length of a prefix that all the keys have
}

type entry struct {
	head uint64 // the key's first bytes after the shared prefix; they settle most comparisons
	end  uint32 // of the key in keys
	slot uint32
}

// find returns the slot of the last entry that is not above key.
func (x *index) find(key []byte) uint32 {
	p := x.pages[x.top.search(key)]
	prefetch(p.entries)
	return p.entries[p.search(key)].slot
}

// before returns the slot of the entry before that of key.
func (x *index) before(key []byte) uint32 {
	n := x.top.search(key)
	if i := x.pages[n].search(key); i > 0 {
		return x.pages[n].entries[i-1].slot
	}
	entries := x.pages[n-1].entries
	return entries[len(entries)-1].slot
}

// has reports whether exactly this entry can be found.
func (x *index) has(key []byte, slot uint32) bool {
	p := x.pages[x.top.search(key)]
	i := p.search(key)
	return p.entries[i].slot == slot && bytes.Equal(p.key(i), key)
}

// insert adds an entry. The first must be the empty key, which is never removed.
func (x *index) insert(key []byte, slot uint32) {
	if len(x.pages) == 0 {
		x.pages = []*page{{}}
		x.top.insert(0, key, 0)
	}
	n := x.top.search(key)
	p := x.pages[n]
	p.insert(p.search(key)+1, key, slot)
	if count := len(p.entries); count >= pageEntries {
		right := p.slice(count/2, count)
		x.pages[n] = p.slice(0, count/2)
		x.pages = slices.Insert(x.pages, n+1, right)
		x.top.insert(n+1, right.key(0), 0)
	}
}

func (x *index) remove(key []byte) {
	n := x.top.search(key)
	p := x.pages[n]
	i := p.search(key)
	p.remove(i)
	switch {
	case n > 0 && (len(p.entries) == 0 || len(x.pages[n-1].entries)+len(p.entries) <= pageEntries/2):
		x.pages[n-1].extend(p, 0, len(p.entries))
		x.pages = slices.Delete(x.pages, n, n+1)
		x.top.remove(n)
	case i == 0:
		x.top.remove(n)
		x.top.insert(n, p.key(0), 0)
	}
}

func (p *page) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return p.entries[i-1].end
}

func (p *page) key(i int) []byte { return p.keys[p.start(i):p.entries[i].end] }

func head(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// search returns the place of the last entry that is not above key, or -1.
func (p *page) search(key []byte) int {
	switch bytes.Compare(key[:min(len(key), p.shared)], p.keys[:p.shared]) {
	case -1:
		return -1
	case 1:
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

func (p *page) insert(i int, key []byte, slot uint32) {
	shared := len(key)
	if len(p.entries) > 0 {
		shared = commonPrefix(key, p.keys[:p.shared])
	}
	start := p.start(i)
	p.keys = slices.Insert(p.keys, int(start), key...)
	p.entries = slices.Insert(p.entries, i, entry{head(key[shared:]), start, slot})
	for j := i; j < len(p.entries); j++ {
		p.entries[j].end += uint32(len(key))
	}
	if shared != p.shared {
		p.shared = shared
		for j := range p.entries {
			p.entries[j].head = head(p.key(j)[shared:])
		}
	}
}

func (p *page) remove(i int) {
	start, end := p.start(i), p.entries[i].end
	p.keys = slices.Delete(p.keys, int(start), int(end))
	p.entries = slices.Delete(p.entries, i, i+1)
	for j := i; j < len(p.entries); j++ {
		p.entries[j].end -= end - start
	}
}

func (p *page) extend(other *page, from, to int) {
	for i := from; i < to; i++ {
		p.insert(len(p.entries), other.key(i), other.entries[i].slot)
	}
}

func (p *page) slice(from, to int) *page {
	part := &page{
		entries: make([]entry, 0, to-from),
		keys:    make([]byte, 0, len(p.keys[p.start(from):p.start(to)])),
	}
	part.extend(p, from, to)
	return part
}
