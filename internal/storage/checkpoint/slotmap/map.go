package slotmap

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Page is the hash and the place of each slot in a page.
type Page struct {
	Hashes merkle.Page
	Places [merkle.PageSlots]blobs.Place
}

// Map is a file as its last record left it. It does not change, and is safe for concurrent use.
type Map struct {
	Summary
	Outline merkle.Outline

	key  checksum.Key
	file disk.File
	tail tail
	// records has the top and all that follows. A page or a range is brought up to date from there when it is read.
	records []byte
	written uint32     // how many pages the file has
	rows    [][]uint32 // by page: where its rows are in records
	ranges  []keyRange
	moves   map[blobs.Place]blobs.Place
}

type keyRange struct {
	offset   int64
	size     uint32
	checksum uint64
	links    []uint32 // where its later links are in records
}

// tail is where a file's records begin and end.
type tail struct {
	number    uint32
	top, end  int64
	signature checksum.Hash // of the last
}

// Open returns the newest map in a directory that has a top, or nil.
func Open(dir disk.Dir, key checksum.Key) *Map {
	for _, number := range slices.Backward(fileNumbers(dir)) {
		if m := open(dir, key, number); m != nil {
			return m
		}
	}
	return nil
}

func open(dir disk.Dir, key checksum.Key, number uint32) *Map {
	file, err := dir.Open(fileName(number))
	if err != nil {
		return nil
	}
	m := &Map{key: key, file: file, tail: tail{number: number}, moves: map[blobs.Place]blobs.Place{}}
	if !m.readRecords() {
		m.Close()
		return nil
	}
	return m
}

// Close closes the file. Later reads find nothing.
func (m *Map) Close() { _ = m.file.Close() }

func (m *Map) read(offset int64, size int) []byte {
	data := make([]byte, size)
	n, _ := m.file.ReadAt(data, offset)
	return data[:n]
}

func (m *Map) readRecords() bool {
	t, first := &m.tail, m.read(0, headerSize)
	size, err := m.file.Size()
	if err != nil || len(first) < headerSize {
		return false
	}
	if t.top = int64(le.Uint64(first)); t.top < 0 || t.top > size || !bytes.Equal(first, header(&m.key, t.top)) {
		return false
	}
	t.end, t.signature = t.top, checksum.Hash(first[8:])
	m.records = m.read(t.top, int(min(size-t.top, maxRecords)))
	m.records = slices.Clip(m.records)
	for {
		body, rest, ok := cutSized(m.records[t.end-t.top:])
		if !ok || len(rest) < hashSize || sign(&m.key, t.signature, body) != checksum.Hash(rest) {
			return t.end > t.top // what follows was torn
		}
		if !m.apply(body, int(t.end-t.top)+4) {
			return false
		}
		t.end, t.signature = t.end+int64(4+len(body)+hashSize), checksum.Hash(rest)
	}
}

// apply takes in the body of a record that lies at an offset of records.
func (m *Map) apply(body []byte, at int) bool {
	s, ok := parseBody(body)
	if !ok {
		return false
	}
	var offsets [sectionCount]int
	for i, section := range s {
		offsets[i], at = at+4, at+4+len(section)
	}
	if m.Summary, ok = s.summary(); !ok || !m.applyPages(s[pagesSection]) {
		return false
	}
	if m.Outline.Root, m.Outline.Size = m.Root, m.Size; m.ranges == nil && !m.applyTop(&s) {
		return false
	}
	for move := range each(s[movesSection], 16) {
		m.moves[blobs.Place(le.Uint64(move))] = blobs.Place(le.Uint64(move[8:]))
	}
	return m.applyRows(s[rowsSection], offsets[rowsSection]) && m.applyLinks(s[linksSection], offsets[linksSection])
}

func (m *Map) applyPages(pages []byte) bool {
	o := &m.Outline
	for page := range each(pages, leafSize) {
		number := le.Uint32(page)
		if number >= merkle.MaxPages {
			return false
		}
		for len(o.Pages) <= int(number) {
			o.Pages, m.rows = append(o.Pages, checksum.Hash{}), append(m.rows, nil)
			o.Taken = append(o.Taken, make([]uint64, merkle.PageSlots/64)...)
		}
		o.Pages[number] = checksum.Hash(page[4:])
	}
	return true
}

func (m *Map) applyTop(s *sections) bool {
	o := &m.Outline
	if m.written = uint32(len(o.Pages)); len(s[takenSection]) != 8*len(o.Taken) {
		return false
	}
	for i := range o.Taken {
		o.Taken[i] = le.Uint64(s[takenSection][8*i:])
	}
	offset := pageOffset(m.written)
	for rest := s[rangesSection]; len(rest) > 0; {
		first, length, size := merkle.FirstLink(rest)
		if size == 0 || size+8 > len(rest) {
			return false
		}
		o.Firsts, m.ranges = append(o.Firsts, first), append(m.ranges, keyRange{offset: offset, size: length, checksum: le.Uint64(rest[size:])})
		offset, rest = offset+int64(length), rest[size+8:]
	}
	return len(o.Firsts) > 0 && len(o.Firsts[0]) == 0
}

func (m *Map) applyRows(rows []byte, at int) bool {
	for row := range each(rows, rowSize) {
		slot := le.Uint32(row)
		page := int(slot / merkle.PageSlots)
		if page >= len(m.rows) {
			return false
		}
		m.rows[page], at = append(m.rows[page], uint32(at)), at+rowSize
		if word := &m.Outline.Taken[slot/64]; checksum.Hash(row[4:]) == (checksum.Hash{}) {
			*word &^= 1 << (slot % 64)
		} else {
			*word |= 1 << (slot % 64)
		}
	}
	return true
}

func (m *Map) applyLinks(links []byte, at int) bool {
	for firsts := m.Outline.Firsts; len(links) > 0; {
		key, _, size := merkle.FirstLink(links)
		if size == 0 {
			return false
		}
		r := &m.ranges[sort.Search(len(firsts)-1, func(i int) bool { return bytes.Compare(firsts[i+1], key) > 0 })]
		r.links, links, at = append(r.links, uint32(at)), links[size:], at+size
	}
	return true
}

// ExpectPage says that a page will soon be read.
func (m *Map) ExpectPage(number uint32) {
	if number < m.written {
		disk.Expect(m.file, pageOffset(number), pageSize)
	}
}

// ExpectLinks says that a range will soon be read.
func (m *Map) ExpectLinks(number uint32) {
	disk.Expect(m.file, m.ranges[number].offset, int(m.ranges[number].size))
}

// Page reads a page, and returns nil unless it has the outline's hash.
func (m *Map) Page(number uint32) *Page {
	page := new(Page)
	set := func(i uint32, slot []byte) {
		page.Hashes[i], page.Places[i] = checksum.Hash(slot), blobs.Place(le.Uint64(slot[hashSize:]))
	}
	if number < m.written {
		data := m.read(pageOffset(number), pageSize)
		for i := range len(data) / slotSize {
			set(uint32(i), data[i*slotSize:])
		}
	}
	for _, at := range m.rows[number] {
		set(le.Uint32(m.records[at:])%merkle.PageSlots, m.records[at+4:])
	}
	if page.Hashes.Hash(&m.key) != m.Outline.Pages[number] {
		return nil
	}
	for i := range page.Places {
		page.Places[i] = m.follow(page.Places[i])
	}
	return page
}

// follow returns where a chunk has been moved to in the end.
func (m *Map) follow(at blobs.Place) blobs.Place {
	const maxMoves = 64
	for range maxMoves {
		to, moved := m.moves[at]
		if !moved {
			break
		}
		at = to
	}
	return at
}

// Links reads the links of a range, in order.
func (m *Map) Links(number uint32) (links []byte, ok bool) {
	r := &m.ranges[number]
	packed := m.read(r.offset, int(min(r.size, maxRange)))
	if checksum.OfBytes(packed) != r.checksum {
		return nil, false
	}
	later := m.laterLinks(r)
	links = make([]byte, 0, 6*len(packed)) // keys share most of their bytes
	// keepThrough appends the later links up to a key, and reports whether one of them replaces that key's.
	keepThrough := func(key []byte, all bool) (replaced bool) {
		for ; len(later) > 0 && (all || bytes.Compare(later[0].key, key) <= 0); later = later[1:] {
			if replaced = bytes.Equal(later[0].key, key); later[0].slot != merkle.NoSlot {
				links = merkle.AppendLink(links, later[0].key, later[0].slot)
			}
		}
		return replaced
	}
	for key := []byte{}; len(packed) > 0; {
		shared, n := binary.Uvarint(packed)
		rest, slot, size := merkle.FirstLink(packed[max(n, 0):])
		if n <= 0 || size == 0 || shared > uint64(len(key)) {
			return nil, false
		}
		if key, packed = append(key[:shared], rest...), packed[n+size:]; !keepThrough(key, false) {
			links = merkle.AppendLink(links, key, slot)
		}
	}
	keepThrough(nil, true)
	return links, true
}

type link struct {
	key  []byte
	slot uint32
}

// laterLinks returns the last link that the records have for each key of a range, in order.
func (m *Map) laterLinks(r *keyRange) (later []link) {
	for _, at := range slices.Backward(r.links) {
		key, slot, _ := merkle.FirstLink(m.records[at:])
		later = append(later, link{key, slot})
	}
	slices.SortStableFunc(later, func(a, b link) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(later, func(a, b link) bool { return bytes.Equal(a.key, b.key) })
}
