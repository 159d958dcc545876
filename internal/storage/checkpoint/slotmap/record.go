// Package slotmap keeps the map of a merkle store: the hash and the place on disk of each slot, and the
// index of keys. With it a replica serves before it has read its state.
//
// A map is a hint. All that it says is proved before it is used, and without it a replica loads its anchor.
//
// It is one file:
//
//	header   where the top is, signed; it is written last
//	pages    for each slot its hash and its place, 256 to a page
//	ranges   the index's links, in order, each key without what it shares with the one before
//	top      a record that lists the pages and the ranges
//	records  each leads to a later state
//
// [Open] reads only the top and the records. A [Writer] appends records, and when they have grown
// long it makes the next file out of the last.
package slotmap

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Prefix is what the files' names begin with.
const Prefix = "map-"

const (
	hashSize   = len(checksum.Hash{})
	headerSize = 8 + hashSize
	slotSize   = hashSize + 8
	pageSize   = merkle.PageSlots * slotSize
	leafSize   = 4 + hashSize
	rowSize    = leafSize + 8

	// maxRecords bounds what is read of the top and the records, and maxRange of a range.
	maxRecords = 256 << 20
	maxRange   = 16 << 20
)

var le = binary.LittleEndian

// Summary is what the last record says of the state and of the disk.
type Summary struct {
	// Label is the owner's name for the state.
	Label []byte
	Root  checksum.Hash
	Size  int64
	// Base is a checkpoint whose pin keeps every chunk of the state. It is zero if some may have been deleted.
	Base checksum.Hash
	// Held are the checkpoints that were whole, and Files the files of blobs.
	Held  []checksum.Hash
	Files []blobs.Extent
}

// Record leads from one state to a later one, or to the same.
type Record struct {
	Summary
	// Pages, Slots and Links are as in [merkle.Changes], and Places has the place of each of the slots.
	Pages, Slots []merkle.Leaf
	Places       []blobs.Place
	Links        []byte
	Moves        []blobs.Move
}

// A record is its length, its sections, each after its own length, and a signature. These are the sections.
const (
	labelSection = iota
	stateSection
	heldSection
	filesSection
	pagesSection
	rowsSection
	linksSection
	movesSection
	takenSection  // only in the top: a bit for each slot
	rangesSection // only in the top: for each range a link from its first key to its length, and its checksum
	sectionCount
)

type sections [sectionCount][]byte

func (r *Record) sections() (s sections) {
	s[labelSection], s[linksSection] = r.Label, r.Links
	s[stateSection] = le.AppendUint64(slices.Concat(r.Root[:], r.Base[:]), uint64(r.Size))
	for _, root := range r.Held {
		s[heldSection] = append(s[heldSection], root[:]...)
	}
	for _, file := range r.Files {
		s[filesSection] = le.AppendUint32(le.AppendUint32(s[filesSection], file.File), file.End)
	}
	s[pagesSection], s[rowsSection] = make([]byte, 0, len(r.Pages)*leafSize), make([]byte, 0, len(r.Slots)*rowSize)
	for _, page := range r.Pages {
		s[pagesSection] = appendLeaf(s[pagesSection], page)
	}
	for i, slot := range r.Slots {
		s[rowsSection] = le.AppendUint64(appendLeaf(s[rowsSection], slot), uint64(r.Places[i]))
	}
	for _, move := range r.Moves {
		s[movesSection] = le.AppendUint64(le.AppendUint64(s[movesSection], uint64(move.From)), uint64(move.To))
	}
	return s
}

func appendLeaf(to []byte, leaf merkle.Leaf) []byte {
	return append(le.AppendUint32(to, leaf.Number), leaf.Hash[:]...)
}

func (s *sections) summary() (u Summary, ok bool) {
	state := s[stateSection]
	if len(state) != 2*hashSize+8 {
		return u, false
	}
	u = Summary{Label: s[labelSection], Root: checksum.Hash(state), Base: checksum.Hash(state[hashSize:]), Size: int64(le.Uint64(state[2*hashSize:]))}
	for root := range each(s[heldSection], hashSize) {
		u.Held = append(u.Held, checksum.Hash(root))
	}
	for file := range each(s[filesSection], 8) {
		u.Files = append(u.Files, blobs.Extent{File: le.Uint32(file), End: le.Uint32(file[4:])})
	}
	return u, true
}

// each yields the items of a section whose items have one size.
func each(section []byte, size int) func(func([]byte) bool) {
	return slices.Chunk(section[:len(section)/size*size], size)
}

func (s *sections) body() (body []byte) {
	size := 0
	for _, section := range s {
		size += 4 + len(section)
	}
	body = make([]byte, 0, size)
	for _, section := range s {
		body = append(le.AppendUint32(body, uint32(len(section))), section...)
	}
	return body
}

func parseBody(body []byte) (s sections, ok bool) {
	for i := range s {
		if s[i], body, ok = cutSized(body); !ok {
			return s, false
		}
	}
	return s, true
}

// cutSized splits off a string that follows its length.
func cutSized(data []byte) (first, rest []byte, ok bool) {
	if len(data) < 4 || uint64(le.Uint32(data)) > uint64(len(data)-4) {
		return nil, nil, false
	}
	end := 4 + int(le.Uint32(data))
	return data[4:end:end], data[end:], true
}

// sign returns the signature of a record's body, given that of the record before. So a record counts
// only in its place. The input differs from every blob, whose hashes clients may learn.
func sign(key *checksum.Key, before checksum.Hash, body []byte) checksum.Hash {
	hash := key.Of(body)
	return key.Of(slices.Concat([]byte("\xffmap"), before[:], hash[:]))
}

// header returns a file's first bytes, which end in the signature that comes before the top's.
func header(key *checksum.Key, top int64) []byte {
	offset := le.AppendUint64(nil, uint64(top))
	signature := sign(key, checksum.Hash{}, offset)
	return append(offset, signature[:]...)
}

func pageOffset(number uint32) int64 { return int64(headerSize) + int64(number)*int64(pageSize) }

func fileName(number uint32) string { return fmt.Sprintf("%s%08x", Prefix, number) }

// fileNumbers returns those of the maps in a directory, in order. What cannot be listed is no hint.
func fileNumbers(dir disk.Dir) (numbers []uint32) {
	names, _ := dir.List()
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, Prefix), 16, 32); err == nil && name == fileName(uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}
