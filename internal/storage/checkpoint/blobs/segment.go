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
//	frames:  one after another, with parity after each flush
//	listing: of patches, if any frame is a pack
//	table:   for each blob its hash, offset and shape
//	end:     the number of rows, and the table's signature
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
	patches []patch // in order; those that are of no use may be left out
	sums    sums

	census

	copying   bool // some of its blobs have moved, and are not yet durable there
	mended    bool // the cleaner has tried its parity since it last lost an entry
	tried     bool // so has MendNext
	unscanned bool // it is taken for garbage on the evidence of samples
	aged      bool // the cursor has reached it
	busy      bool // this Set has written it, for that stream
	justRead  bool // see Set.JustRead
}

// all yields the entries of the frames, and then those of the patches.
func (g *segment) all(yield func(*entry) bool) {
	for i := range g.entries {
		if !yield(&g.entries[i]) {
			return
		}
	}
	for i := range g.patches {
		if !yield(&g.patches[i].entry) {
			return
		}
	}
}

// entry returns the i-th that all yields.
func (g *segment) entry(i int) *entry {
	if i < len(g.entries) {
		return &g.entries[i]
	}
	return &g.patches[i-len(g.entries)].entry
}

// serves reports whether a blob with one of these pins has a piece here.
func (g *segment) serves(pins Pins) bool {
	for e := range g.all {
		if e.users()&pins != 0 {
			return true
		}
	}
	return false
}

func segmentName(number uint32) string { return fmt.Sprintf("%s%08x", namePrefix, number) }

func segmentNumber(name string) (uint32, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, namePrefix), 16, 32)
	return uint32(number), err == nil && number != none && name == segmentName(uint32(number))
}

// WrittenUnder reports whether some segment that can be read begins with a frame under this key. It changes nothing.
func WrittenUnder(key *checksum.Key, dir disk.Dir) bool {
	return anySegment(dir, func(file disk.File) bool {
		var start [8]byte
		_, err := file.ReadAt(start[:], 0)
		return err == nil && unguarded(guardSalt(key), start[:]) == 0
	})
}

// Framed is like [WrittenUnder], for any key. The guards of two frames differ by the same, give or take a carry, whatever their salt.
func Framed(dir disk.Dir) bool {
	return anySegment(dir, func(file disk.File) bool {
		var unsalted [2]uint32
		var e entry
		for i := range unsalted {
			var start [8]byte
			_, err := file.ReadAt(start[:], int64(i*e.span()))
			if e.shape = le.Uint32(start[:]); err != nil || e.size() == 0 || e.shape == le.Uint32(start[4:]) {
				return false
			}
			unsalted[i] = le.Uint32(start[4:]) - guard(0, e.shape)
		}
		return unsalted[0]-unsalted[1]+1 <= 2
	})
}

func anySegment(dir disk.Dir, is func(disk.File) bool) bool {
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
		return is(file)
	})
}

// part is the table proper or the listing. They are signed differently, or a file that was cut behind an
// empty listing would end in a table of no rows.
type part struct {
	name    string
	rowSize int64
}

var tablePart, listingPart = part{"\xfftable", rowSize}, part{"\xfflisting", 1}

// sign returns the signature of the rows at an offset. It is keyed because a segment without a
// table ends in a client's bytes. Its input differs from every blob, whose hashes clients may learn.
func (t part) sign(key *checksum.Key, rows []byte, offset int64) checksum.Hash {
	hash := key.Of(rows)
	return key.Of(le.AppendUint64(append([]byte(t.name), hash[:]...), uint64(offset)))
}

// readSigned returns the rows that end, with their count and signature, at an offset, and where they begin.
func (g *segment) readSigned(key *checksum.Key, t part, end int64) (rows []byte, offset int64, ok bool) {
	var last [endSize]byte
	if end < endSize || end > maxSegment || !g.readAt(last[:], end-endSize) {
		return nil, 0, false
	}
	size := int64(le.Uint32(last[:])) * t.rowSize
	if size > end-endSize {
		return nil, 0, false
	}
	rows, offset = make([]byte, size), end-endSize-size
	return rows, offset, g.readAt(rows, offset) && t.sign(key, rows, offset) == checksum.Hash(last[4:])
}

func (t part) appendSigned(key *checksum.Key, to, rows []byte, offset int64) []byte {
	hash := t.sign(key, rows, offset)
	return append(le.AppendUint32(append(to, rows...), uint32(int64(len(rows))/t.rowSize)), hash[:]...)
}

// readTable returns the table's entries and the rows of its listing, if both are signed, and where it begins.
func (g *segment) readTable(key *checksum.Key) (entries []entry, listing []byte, start int64, ok bool) {
	table, start, ok := g.readSigned(key, tablePart, g.size)
	if !ok {
		return nil, nil, 0, false
	}
	entries = make([]entry, len(table)/rowSize)
	for i := range entries {
		row := table[i*rowSize:]
		entries[i] = entry{hash: checksum.Hash(row), offset: le.Uint32(row[16:]), shape: le.Uint32(row[20:])}
	}
	if hasPacks(entries) {
		listing, start, ok = g.readSigned(key, listingPart, start)
	}
	return entries, listing, start, ok
}

// loadTable sets the entries and the patches from the table, and reports whether there is a good one.
func (g *segment) loadTable(key *checksum.Key) bool {
	entries, listing, _, ok := g.readTable(key)
	if ok {
		g.patches, ok = parseListing(listing)
	}
	if ok {
		g.entries = entries
	}
	g.sums = g.addUp()
	return ok
}

// matchesTable reports whether the file has a table of the same frames as memory, and returns where that begins.
func (g *segment) matchesTable(key *checksum.Key) (start int64, ok bool) {
	entries, listing, start, ok := g.readTable(key)
	return start, ok && eachListed(listing, func(header, uint32) {}) && g.unchanged() &&
		slices.EqualFunc(entries, g.entries, func(a, b entry) bool { return a == entry{hash: b.hash, offset: b.offset, shape: b.shape} })
}

// replaceTable writes the table anew, given where the old one begins.
func (g *segment) replaceTable(key *checksum.Key, start int64) {
	if g.size = start; g.file.Truncate(start) == nil {
		g.writeTable(key)
	}
}

// looksLikeGarbage reports whether no frame begins in any of some windows. To
// read all of a destroyed disk takes as long as to fetch it again.
func (g *segment) looksLikeGarbage(key *checksum.Key, window int) bool {
	const windows = 32
	stride := g.size / windows &^ 7
	if window > maxSegment || stride < 2*int64(window) {
		return false
	}
	data := make([]byte, window&^7)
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
	var table []byte
	rows := make([]byte, 0, len(g.entries)*rowSize)
	if hasPacks(g.entries) {
		listing := appendListing(nil, g.patches)
		table = listingPart.appendSigned(key, make([]byte, 0, len(listing)+cap(rows)+2*endSize), listing, g.size)
	}
	for _, e := range g.entries {
		rows = le.AppendUint32(le.AppendUint32(append(rows, e.hash[:]...), e.offset), e.shape)
	}
	table = tablePart.appendSigned(key, table, rows, g.size+int64(len(table)))
	if _ = disk.WriteGently(g.file, table, g.size); g.stale > g.size {
		g.size += int64(len(table))
		g.cut()
	}
	_ = g.file.Sync() // or after a power cut the files of the last minute would have to be searched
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
	g.entries, g.patches, g.sums, g.version = nil, nil, sums{}, g.file.Version()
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
	for i := range entries {
		if e := &entries[i]; e.height() == packHeight {
			g.patches = appendPacked(g.patches, e, data[e.offset+frameSize:][:e.size()])
		}
	}
	g.sums = g.addUp()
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
