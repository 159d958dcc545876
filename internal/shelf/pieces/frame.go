package pieces

import (
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// A frame is a piece in a file. It proves itself, so it is found whatever became
// of its neighbors:
//
//	shape   4 bytes: the piece's height and its length
//	guard   4
//	hash    8, the first half of the piece's
//	piece   padded to 8 bytes
const (
	frameSize = 16 // before the piece

	// MaxSize is the length of the longest piece that a frame can hold.
	MaxSize = 1<<26 - 1
)

var le = binary.LittleEndian

// entry is what memory holds of a frame.
type entry struct {
	hash   sum.Hash
	offset uint32 // of the frame
	shape  uint32
	pins   Pins
}

func shapeOf(height, size int) uint32 { return uint32(height)<<28 | uint32(size) }

// Span returns the room that a piece of this length takes in a file.
func Span(size int) int { return frameSize + (size+7)&^7 }

func (e *entry) size() int   { return int(e.shape & MaxSize) }
func (e *entry) height() int { return int(e.shape >> 28) }
func (e *entry) span() int   { return Span(e.size()) }
func (e *entry) end() int64  { return int64(e.offset) + int64(e.span()) }

func anyPinned(entries []entry, pins Pins) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return e.pins&pins != 0 })
}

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

// usable is false of a height that no tree has, and of a chunk on which every load would fail in
// the same place. Such a piece counts as rotten: it is neither saved nor served, and in the end is lost.
func (e *entry) usable(piece []byte) bool {
	return e.height() <= store.Height && (e.height() > 0 || store.WellFormed(piece))
}

// framed is like in, and also checks the frame, without which a scan would miss the piece.
func (e *entry) framed(data []byte, offset uint32) bool {
	var frame [frameSize]byte
	return e.offset >= offset && e.in(data, offset) != nil &&
		[frameSize]byte(data[e.offset-offset:]) == [frameSize]byte(appendFrame(frame[:0], *e, nil))
}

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
		if [8]byte(e.hash[:]) == [8]byte(data[at+8:]) && e.usable(data[at+frameSize:][:e.size()]) {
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
