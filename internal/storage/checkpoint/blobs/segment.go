package blobs

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A segment is a file of blobs. It is only ever written in order, so no write can
// tear a blob that is already durable.
//
//	frames: one after another, with parity after each flush
//	table:  for each blob its hash, offset and shape
//	end:    the number of rows, and the table's signature
//
// The table is only a short cut for Open. It is written once the frames are
// synced, so it never vouches for a torn write; without it the frames are
// searched, and each proves itself.
const (
	rowSize = 24
	endSize = 4 + 16

	// maxSegment is about twice what a file can come to. No more is read, whatever its length.
	maxSegment    = 1 << 26
	segmentSlices = 16
	namePrefix    = "pieces-"

	// none is no segment's number. A blob that the index has there is staged.
	none = 0
)

type segment struct {
	number  uint32
	file    disk.File
	size    int64
	stale   int64 // the length of the spare that it is being written over
	version int64 // of the file, when it was last written or opened
	entries []entry

	used    int64 // bytes of pinned blobs, when they were last counted
	counted int   // how many entries there were then

	copying   bool // some of its blobs have moved, and are not yet durable there
	mended    bool // the cleaner has tried its parity since it last lost an entry
	unscanned bool // it is taken for garbage on the evidence of samples
	justRead  bool // see Set.JustRead
}

func segmentName(number uint32) string { return fmt.Sprintf("%s%08x", namePrefix, number) }

func segmentNumber(name string) (uint32, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, namePrefix), 16, 32)
	return uint32(number), err == nil && number != none && name == segmentName(uint32(number))
}

// WrittenUnder reports whether some segment that can be read begins with a frame under this key. It changes nothing.
func WrittenUnder(key *checksum.Key, dir disk.Dir) bool {
	names, _ := dir.List() // what cannot be read shows nothing
	return slices.ContainsFunc(names, func(name string) bool {
		if _, ok := segmentNumber(name); !ok {
			return false
		}
		file, err := dir.Open(name)
		if err != nil {
			return false
		}
		defer file.Close()
		var start [8]byte
		_, err = file.ReadAt(start[:], 0)
		return err == nil && unguarded(guardSalt(key), start[:]) == 0
	})
}

// signTable returns the signature of the rows at an offset. It is keyed because a segment without a
// table ends in a client's bytes. Its input differs from every blob, whose hashes clients may learn.
func signTable(key *checksum.Key, rows []byte, offset int64) checksum.Hash {
	hash := key.Of(rows)
	return key.Of(le.AppendUint64(append([]byte("\xfftable"), hash[:]...), uint64(offset)))
}

// readTable sets the entries from the table, if there is a good one.
func (g *segment) readTable(key *checksum.Key) bool {
	var end [endSize]byte
	if g.size < endSize || g.size > maxSegment || !g.readAt(end[:], g.size-endSize) {
		return false
	}
	size := int64(le.Uint32(end[:])) * rowSize
	if size > g.size-endSize {
		return false
	}
	table, offset := make([]byte, size), g.size-endSize-size
	if !g.readAt(table, offset) || signTable(key, table, offset) != checksum.Hash(end[4:]) {
		return false
	}
	g.entries = make([]entry, size/rowSize)
	for i := range g.entries {
		row := table[i*rowSize:]
		g.entries[i] = entry{hash: checksum.Hash(row), offset: le.Uint32(row[16:]), shape: le.Uint32(row[20:])}
	}
	return true
}

func (g *segment) matchesTable(key *checksum.Key) bool {
	fresh := segment{file: g.file, size: g.size}
	return fresh.readTable(key) && slices.EqualFunc(fresh.entries, g.entries, func(a, b entry) bool {
		b.pins = 0
		return a == b
	})
}

// looksLikeGarbage reports whether no frame begins in any of some windows. To
// read all of a destroyed disk takes as long as to fetch it again.
func (g *segment) looksLikeGarbage(key *checksum.Key, window int) bool {
	const windows = 32
	data, stride := make([]byte, window&^7), g.size/windows&^7
	if stride < 2*int64(window) {
		return false
	}
	for i := range int64(windows) {
		if !g.readAt(data, i*stride) || unguarded(guardSalt(key), data) < len(data) {
			return false
		}
	}
	return true
}

// endsInAFrame reports whether more frames may follow. Behind a table, a scan would not find them.
func (g *segment) endsInAFrame() bool {
	if n := len(g.entries); n > 0 {
		return g.entries[n-1].end() == g.size
	}
	return g.size == 0
}

// writeTable ends a segment whose frames are synced. It may fail harmlessly.
func (g *segment) writeTable(key *checksum.Key) {
	table := make([]byte, 0, len(g.entries)*rowSize+endSize)
	for _, e := range g.entries {
		table = le.AppendUint32(le.AppendUint32(append(table, e.hash[:]...), e.offset), e.shape)
	}
	hash := signTable(key, table, g.size)
	table = append(le.AppendUint32(table, uint32(len(g.entries))), hash[:]...)
	if _, _ = g.file.WriteAt(table, g.size); g.stale > g.size {
		g.size += int64(len(table))
		g.cut()
	}
	g.size, _ = g.file.Size()
	g.version = g.file.Version()
}

// cut ends the file at the segment's size. If it cannot, the file counts as changed.
func (g *segment) cut() {
	_ = g.file.Truncate(g.size)
	g.stale = 0
}

// scan sets the entries from the real bytes, and replaces the table so that it
// cannot vouch for a corrupt blob after a restart. What it finds may have been
// written just before the process died, so it is synced.
func (g *segment) scan(key *checksum.Key, buffer *[]byte) (err error) {
	g.entries, g.version = nil, g.file.Version()
	if g.size, err = g.file.Size(); err != nil {
		return err
	}
	size := int(max(0, min(g.size, maxSegment)))
	data := disk.ReadBulk(g.file, buffer, 0, size, false)
	if len(data) < size {
		// Bytes that cannot be read now may be fine later, so they are neither cut away nor taken for lost.
		data = make([]byte, size)
		if _, err := g.file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	entries, end := scanFrames(key, data), int64(0)
	if len(entries) > 0 {
		end = entries[len(entries)-1].end()
	}
	cut := g.file.Truncate(end) == nil
	if cut {
		g.size, g.version = end, g.file.Version()
	}
	g.entries = entries
	if len(entries) > 0 && g.file.Sync() == nil && cut {
		g.writeTable(key)
	}
	return nil
}

// bytes returns what it can of a part of the file, in the scratch buffer.
func (g *segment) bytes(scratch *[]byte, from uint32, to int64, fromDevice bool) []byte {
	return disk.ReadBulk(g.file, scratch, int64(from), int(max(0, min(to, g.size)-int64(from))), fromDevice)
}

func (g *segment) readAt(data []byte, offset int64) bool {
	n, err := g.file.ReadAt(data, offset)
	return n == len(data) && (err == nil || errors.Is(err, io.EOF))
}

// unchanged reports whether the file still has its name and its length, and
// nobody else has written to it.
func (g *segment) unchanged() bool {
	size, err := g.file.Size()
	return err == nil && size == max(g.size, g.stale) && g.file.Version() == g.version && !g.file.Detached()
}
