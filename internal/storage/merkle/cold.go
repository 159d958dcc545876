package merkle

import (
	"math/bits"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// PageSlots is the number of slots in a page, which is what lies under one node of height 2.
const PageSlots = Fanout * Fanout

// MaxPages is the number of pages in the largest store.
const MaxPages = maxSlots / PageSlots

// Page is the leaves of a page.
type Page [PageSlots]checksum.Hash

// Outline is the least that a store must know of itself to begin.
type Outline struct {
	Root checksum.Hash
	Size int64
	// Pages has the hash of each page, and Taken a bit for each slot that has a chunk.
	Pages []checksum.Hash
	Taken []uint64
	// Firsts divides the keys into ranges. The first of them is empty.
	Firsts [][]byte
}

// Pager supplies the rest, and may take its time. It need not be right: pages and chunks are proved
// against the root, and a link can only point to a chunk that is then proved.
type Pager interface {
	// Page returns nil if it cannot. A snapshot's reader calls it too.
	Page(number uint32) *Page
	// Links returns the links of the chunks that begin in a range of keys.
	Links(number uint32) (links []byte, ok bool)
	// Chunk returns nil if it cannot.
	Chunk(slot uint32, hash checksum.Hash) []byte
	// Chunks finds those of many that it quickly can. Found may not keep them.
	Chunks(slots []uint32, found func(slot uint32, chunk []byte))
	// These say that the same will soon be asked for.
	ExpectPage(number uint32)
	ExpectLinks(number uint32)
	// Warmed says that a slot's chunk will never be asked for again.
	Warmed(slot uint32)
}

// stub marks an entry of the index that stands for a range whose links have not been read.
const stub = 1 << 31

// cold is what a store has yet to read. A cold page has no nodes, and a cold slot no block.
// Reading them charges nothing, so that a cold store gives the roots and the charges of a warm one.
//
// Invariant: the store has all that is not listed here.
// Restored: what is wrongly taken for warm fails its proof, and so the store; it is never taken for
// empty. A page that is wrongly taken for cold is proved again.
type cold struct {
	pager  Pager
	pages  bitmap
	ranges bitmap
	firsts [][]byte
	unread int // pages and ranges
	misses uint64
	next   uint32 // where Warm goes on, among the ranges and then the slots
	heritage
}

// Cold returns a store that reads each part of itself when it is first needed.
func Cold(options Options, outline *Outline, pager Pager) (*Store, error) {
	s := blank(options)
	s.cold = &cold{pager: pager, firsts: outline.Firsts, unread: len(outline.Pages) + len(outline.Firsts)}
	s.sketch(outline)
	return s, s.err
}

func (s *Store) sketch(o *Outline) {
	defer s.catch()
	slots := len(o.Pages) * PageSlots
	check(0 < slots && slots <= maxSlots && len(o.Taken)*64 == slots && len(o.Firsts[0]) == 0, "an outline is malformed")
	s.blocks, s.taken = make([]block, slots), bitmap{words: slices.Clone(o.Taken)}
	t := &s.tree
	t.grow(uint32(slots - 1))
	for number, hash := range o.Pages {
		*t.above(1, uint32(number)) = hash
		s.cold.pages.set(uint32(number))
	}
	for i := 2; i < Height; i++ {
		for n := range uint32(len(t.levels[i].place)) {
			*t.above(i, n) = t.hashNode(t.levels[i].node(n))
		}
	}
	check(t.root == o.Root && t.settle(), "the pages do not match the root")
	for number, first := range o.Firsts {
		s.index.insert(first, stub|uint32(number))
		s.cold.ranges.set(uint32(number))
	}
	s.account(o.Size, 0)
	for _, word := range o.Taken {
		s.countChunks(bits.OnesCount64(word))
	}
	s.changed.from = o.Root
}

// IsCold reports whether the store may have anything left to read.
func (s *Store) IsCold() bool { return s.cold != nil }

// Misses returns a counter that rises whenever a cold store has to ask for a chunk.
func (s *Store) Misses() uint64 {
	if s.cold == nil {
		return 0
	}
	return s.cold.misses
}

func (s *Store) mapIsRead() bool { return s.cold == nil || s.cold.unread <= 0 }

// isCold reports whether a slot, or its place in the index, may not have been read.
func (s *Store) isCold(slot uint32) bool {
	return s.cold != nil && (s.blocks[slot].size == 0 || !s.mapIsRead())
}

// slotOf returns the slot of the chunk that covers a key, and slotBefore that of the chunk which ends there.
func (s *Store) slotOf(key []byte) uint32     { return s.resolve((*index).find, key) }
func (s *Store) slotBefore(key []byte) uint32 { return s.resolve((*index).before, key) }

func (s *Store) resolve(find func(*index, []byte) uint32, key []byte) uint32 {
	slot := find(&s.index, key)
	for ; slot&stub != 0; slot = find(&s.index, key) {
		check(s.warmRange(slot&^stub), "the index has a stub for nothing")
	}
	return slot
}

// warmRange puts a range's links in place of its stub, and reports whether it was cold.
func (s *Store) warmRange(number uint32) bool {
	c := s.cold
	if c == nil || !c.ranges.has(number) {
		return false
	}
	links, ok := c.pager.Links(number)
	check(ok, "a part of the index cannot be read")
	c.ranges.clear(number)
	if c.unread--; number > 0 {
		s.index.remove(c.firsts[number])
	}
	for len(links) > 0 {
		key, slot, size := FirstLink(links)
		check(size > 0 && slot < maxSlots, "a link is malformed")
		s.index.insert(key, slot)
		links = links[size:]
	}
	return true
}

func (s *Store) warmPage(number uint32) {
	if c := s.cold; c != nil && c.pages.has(number) {
		check(s.tree.fill(number, c.pager.Page(number)), "a page cannot be read, or does not match its hash")
		c.pages.clear(number)
		c.unread--
	}
}

// fill gives a page its nodes, and reports whether they match its hash.
func (t *tree) fill(number uint32, page *Page) bool {
	if page == nil {
		return false
	}
	for i, hash := range page {
		*t.levels[0].hash(number*PageSlots + uint32(i)) = hash
	}
	for n := number * Fanout; n < (number+1)*Fanout; n++ {
		*t.above(0, n) = t.hashNode(t.levels[0].node(n))
	}
	return t.hashNode(t.levels[1].node(number)) == *t.above(1, number)
}

// Hash returns the hash that a tree has for the page.
func (p *Page) Hash(key *checksum.Key) checksum.Hash {
	t := tree{key: *key}
	t.grow(PageSlots - 1)
	t.fill(0, p)
	return t.hashNode(t.levels[1].node(0))
}

// warm reads a slot's chunk if it is cold.
func (s *Store) warm(slot uint32) {
	c := s.cold
	if c == nil || s.blocks[slot].size > 0 {
		return
	}
	if s.warmPage(slot / PageSlots); s.recall(slot) {
		return
	}
	c.misses++
	check(s.admit(slot, c.pager.Chunk(slot, s.tree.leaf(slot))), "a chunk cannot be read")
	if s.meter.progress != nil {
		s.meter.progress()
	}
}

func (s *Store) admit(slot uint32, chunk []byte) bool {
	if len(chunk) == 0 || s.tree.key.Of(chunk) != s.tree.leaf(slot) {
		return false
	}
	s.settleIn(slot, s.arena.put(chunk))
	return true
}

func (s *Store) settleIn(slot uint32, b block) {
	s.blocks[slot] = b
	s.cold.pager.Warmed(slot)
}

// Offer gives a cold store a chunk that it has not asked for. It ignores any that it does not lack.
func (s *Store) Offer(slot uint32, chunk []byte) {
	if s.err != nil || s.cold == nil || uint(slot) >= uint(len(s.blocks)) {
		return
	}
	defer s.catch()
	if s.blocks[slot].size == 0 {
		s.warmPage(slot / PageSlots)
		s.admit(slot, chunk)
	}
}

// WarmMap reads a page and a range, unless it has them or there are none with this number.
// It takes the chunks that it has inherited for that page.
func (s *Store) WarmMap(number uint32) {
	if s.err != nil || s.cold == nil {
		return
	}
	defer s.catch()
	s.warmPage(number)
	s.warmRange(number)
	s.recallSlots(int(number)*PageSlots, int(number+1)*PageSlots)
}

// Warm goes on through the store, and reads what is cold, but no more than so many parts. At the end the store is warm.
func (s *Store) Warm(reads int) {
	if s.err != nil || s.cold == nil {
		return
	}
	defer s.catch()
	const looksPerRead = 1 << 14
	c := s.cold
	for looks := reads * looksPerRead; looks > 0; c.next, looks = c.next+1, looks-1 {
		slot := int64(c.next) - int64(len(c.firsts))
		switch {
		case slot >= int64(len(s.blocks)):
			s.recallSlots(0, maxSlots) // which frees what is left
			s.cold = nil
			return
		case slot < 0:
			if s.warmRange(c.next) {
				looks -= looksPerRead
			}
		case c.pages.has(uint32(slot)/PageSlots) || s.blocks[slot].size == 0 && s.taken.has(uint32(slot)):
			if s.warmPage(uint32(slot) / PageSlots); s.taken.has(uint32(slot)) {
				s.warm(uint32(slot))
			}
			looks -= looksPerRead
		}
	}
}

// Expect has a cold store read what some keys need, all at once, so that they do not wait one by one.
func (s *Store) Expect(keys [][]byte) {
	if s.err != nil || s.cold == nil {
		return
	}
	defer s.catch()
	c, slots := s.cold, make([]uint32, len(keys))
	for _, key := range keys {
		if slot := s.index.find(key); slot&stub != 0 {
			c.pager.ExpectLinks(slot &^ stub)
		}
	}
	for i, key := range keys {
		if slots[i] = s.slotOf(key); c.pages.has(slots[i] / PageSlots) {
			c.pager.ExpectPage(slots[i] / PageSlots)
		}
	}
	slices.Sort(slots)
	slots = slices.DeleteFunc(slices.Compact(slots), func(slot uint32) bool {
		s.warmPage(slot / PageSlots)
		return s.blocks[slot].size > 0 || s.recall(slot)
	})
	c.misses += uint64(len(slots))
	c.pager.Chunks(slots, func(slot uint32, chunk []byte) { s.admit(slot, chunk) })
}

// readAhead is for a scan of [from, to) that has been through so many chunks. If the next is cold, it reads several
// times as many. The oldest history is scanned for ever, and its chunks lie side by side on the disk.
func (s *Store) readAhead(from, to []byte, scanned int) {
	const most = 32
	if s.err != nil || s.cold == nil || scanned == 0 {
		return
	}
	defer s.catch()
	if s.blocks[s.slotOf(from)].size > 0 {
		return
	}
	var keys [][]byte
	for key := from; len(key) > 0 && below(key, to) && len(keys) < min(8*scanned, most); _, _, key = s.index.around(key) {
		s.slotOf(key) // so that the index has the next key
		keys = append(keys, key)
	}
	if s.Expect(keys); s.meter.progress != nil {
		s.meter.progress()
	}
}

// ColdSlots returns the slots of those among the first so many chunks of [from, to) that have not been read.
func (s *Store) ColdSlots(from, to []byte, chunks int) (slots []uint32) {
	if s.err != nil || s.cold == nil {
		return nil
	}
	defer s.catch()
	for key := from; len(key) > 0 && below(key, to) && chunks > 0; _, _, key = s.index.around(key) {
		if slot := s.slotOf(key); s.blocks[slot].size == 0 {
			slots = append(slots, slot)
		}
		chunks--
	}
	return slots
}

// coldPages is the pages that were cold when a snapshot was taken. They are as the pager has them.
type coldPages struct {
	pager Pager
	pages bitmap
}

func (s *Store) coldPages() coldPages {
	if s.mapIsRead() {
		return coldPages{}
	}
	return coldPages{s.cold.pager, bitmap{words: slices.Clone(s.cold.pages.words)}}
}

// warm fills in the page that a node of height 1 or 2 belongs to. If it fails, so does the node's hash.
func (c *coldPages) warm(t *tree, height int, number uint32) {
	if height == 1 {
		number /= Fanout
	}
	if height <= 2 && c.pages.has(number) && t.fill(number, c.pager.Page(number)) {
		c.pages.clear(number)
	}
}
