package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// A segment is a file of pieces. It is only ever written in order, so no write can
// tear a piece that is already durable.
//
//	frames: shape, guard, 8 bytes of the hash, the piece, padding to 8 bytes
//	table:  for each piece its hash, offset and shape
//	end:    the number of rows, and the checksum of the table
//
// The table is only a short cut for Open. It is written once the frames are
// synced, so it never vouches for a torn write; without it the frames are
// searched, and each proves itself.
const (
	frameSize = 16
	rowSize   = 24
	endSize   = 4 + 16

	maxPiece      = 1<<26 - 1
	maxSegment    = 1 << 27
	segmentSlices = 16
	namePrefix    = "pieces-"
)

var le = binary.LittleEndian

type segment struct {
	number  uint32
	file    disk.File
	size    int64
	stale   int64 // the length of the spare that it is being written over
	version int64 // of the file, when the shelf last wrote or opened it
	entries []entry
	used    int64 // by marked pieces, when there were this many entries:
	counted int
	copying bool // some of its pieces have moved, and are not yet durable there
	// unscanned is set while it is taken for garbage on the evidence of samples.
	unscanned bool
	// vouched is set if a Load has just read all of it that is in use.
	vouched bool
}

type entry struct {
	hash   sum.Hash
	offset uint32 // of the frame
	shape  uint32 // height<<28 | size
	marks  uint32 // a bit for each checkpoint that uses the piece
}

func (e *entry) size() int   { return int(e.shape & maxPiece) }
func (e *entry) height() int { return int(e.shape >> 28) }
func (e *entry) span() int   { return frameSize + (e.size()+7)&^7 }
func (e *entry) end() int64  { return int64(e.offset) + int64(e.span()) }

// in returns the piece if it is intact in data, which begins at this offset of the file.
func (e *entry) in(data []byte, offset uint32) []byte {
	start := int(e.offset) - int(offset) + frameSize
	if start < 0 || start+e.size() > len(data) {
		return nil
	}
	if piece := data[start : start+e.size()]; sum.Of(piece) == e.hash && e.usable(piece) {
		return piece
	}
	return nil
}

// usable is false of a chunk on which every load would fail in the same place. Such a
// one counts as rotten, so it is neither saved nor served, and in the end is lost.
func (e *entry) usable(piece []byte) bool { return e.height() > 0 || store.WellFormed(piece) }

// framed is like in, and also checks the frame, without which a scan would miss the piece.
func (e *entry) framed(data []byte, offset uint32) bool {
	var frame [frameSize]byte
	return e.offset >= offset && e.in(data, offset) != nil &&
		[frameSize]byte(data[e.offset-offset:]) == [frameSize]byte(appendFrame(frame[:0], *e, nil))
}

func (e *entry) isNode() bool { return e.size() == store.NodeSize }

// guard follows a frame's shape, so that a search can pass over garbage without hashing it.
func guard(shape uint32) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32((uint64(shape) + 1) * odd * odd >> 32)
}

func appendFrame(to []byte, e entry, piece []byte) []byte {
	to = le.AppendUint32(le.AppendUint32(to, e.shape), guard(e.shape))
	to = append(append(to, e.hash[:8]...), piece...)
	return append(to, make([]byte, -len(piece)&7)...)
}

// scanFrames finds the pieces that are intact, on either side of any damage.
func scanFrames(data []byte) (entries []entry) {
	for at := 0; at+frameSize <= len(data); {
		if at += unguarded(data[at:]); at+frameSize > len(data) {
			break
		}
		e := entry{offset: uint32(at), shape: le.Uint32(data[at:])}
		if at+frameSize+e.size() > len(data) {
			at += 8
			continue
		}
		e.hash = sum.Of(data[at+frameSize:][:e.size()])
		if [8]byte(e.hash[:]) == [8]byte(data[at+8:]) && e.height() <= store.Height && e.usable(data[at+frameSize:][:e.size()]) {
			entries = append(entries, e)
		}
		at += e.span()
	}
	return entries
}

// unguarded returns how many bytes come before anything that may begin a frame.
// A destroyed disk is gigabytes of them.
func unguarded(data []byte) int {
	rest := data
	for ; len(rest) >= 8; rest = rest[8:] {
		if word := le.Uint64(rest); uint32(word>>32) == guard(uint32(word)) {
			break
		}
	}
	return len(data) - len(rest)
}

func segmentName(number uint32) string { return fmt.Sprintf("%s%08x", namePrefix, number) }

func segmentNumber(name string) (uint32, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, namePrefix), 16, 32)
	return uint32(number), err == nil && number != staging && name == segmentName(uint32(number))
}

// readTable sets the entries from the table, if there is a good one.
func (g *segment) readTable() bool {
	var end [endSize]byte
	if g.size < endSize || g.size > maxSegment || !g.readAt(end[:], g.size-endSize) {
		return false
	}
	size := int64(le.Uint32(end[:])) * rowSize
	if size > g.size-endSize {
		return false
	}
	table := make([]byte, size)
	if !g.readAt(table, g.size-endSize-size) || sum.Of(table) != sum.Hash(end[4:]) {
		return false
	}
	g.entries = make([]entry, size/rowSize)
	for i := range g.entries {
		row := table[i*rowSize:]
		g.entries[i] = entry{hash: sum.Hash(row), offset: le.Uint32(row[16:]), shape: le.Uint32(row[20:])}
	}
	return true
}

func (g *segment) matchesTable() bool {
	fresh := segment{file: g.file, size: g.size}
	return fresh.readTable() && slices.EqualFunc(fresh.entries, g.entries, func(a, b entry) bool {
		b.marks = 0
		return a == b
	})
}

// looksLikeGarbage reports whether no frame begins in any of some windows. To
// read all of a destroyed disk takes as long as to fetch it again.
func (g *segment) looksLikeGarbage(window int) bool {
	const windows = 32
	data, stride := make([]byte, window&^7), g.size/windows&^7
	if stride < 2*int64(window) {
		return false
	}
	for i := range int64(windows) {
		if !g.readAt(data, i*stride) || unguarded(data) < len(data) {
			return false
		}
	}
	return true
}

// writeTable ends a segment whose frames are synced. It may fail harmlessly.
func (g *segment) writeTable() {
	table := make([]byte, 0, len(g.entries)*rowSize+endSize)
	for _, e := range g.entries {
		table = le.AppendUint32(le.AppendUint32(append(table, e.hash[:]...), e.offset), e.shape)
	}
	hash := sum.Of(table)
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
// cannot vouch for a rotten piece after a restart. What it finds may have been
// written just before the process died, so it is synced.
func (g *segment) scan(buffer *[]byte) {
	g.entries, g.version = nil, g.file.Version()
	g.size, _ = g.file.Size()
	size := int(max(0, min(g.size, maxSegment)))
	data, readable := disk.ReadBulk(g.file, buffer, 0, size, false), true
	if len(data) < size {
		data = make([]byte, size)
		for at := 0; at < len(data); at += 1 << 16 {
			if part := data[at:min(at+1<<16, len(data))]; !g.readAt(part, int64(at)) {
				readable = false
				clear(part)
			}
		}
	}
	entries, end := scanFrames(data), int64(0)
	if len(entries) > 0 {
		end = entries[len(entries)-1].end()
	}
	// Bytes that cannot be read now may be fine later, so they are left alone.
	cut := readable && g.file.Truncate(end) == nil
	if cut {
		g.size, g.version = end, g.file.Version()
	}
	g.entries = entries
	if len(entries) > 0 && g.file.Sync() == nil && cut {
		g.writeTable()
	}
}

// bytes returns what it can of a part of the file, in the scratch buffer.
func (g *segment) bytes(scratch *[]byte, from uint32, to int64, medium bool) []byte {
	return disk.ReadBulk(g.file, scratch, int64(from), int(max(0, min(to, g.size)-int64(from))), medium)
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
