package blobs

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A frame is a blob in a file. It proves itself, so it is found whatever became
// of its neighbors:
//
//	shape   4 bytes: the blob's height and its length
//	guard   4
//	hash    8, the first half of the blob's
//	blob   padded to 8 bytes
const (
	frameSize = 16 // before the blob

	// MaxSize is the length of the longest blob that a frame can hold.
	MaxSize = 1<<26 - 1
)

var le = binary.LittleEndian

// entry is what memory holds of a frame.
type entry struct {
	hash   checksum.Hash
	offset uint32 // of the frame
	shape  uint32
	pins   twice
	under  twice  // those of the patches above it
	slot   uint32 // of the chunk that was last pinned on it
}

func shapeOf(height, size int) uint32 { return uint32(height)<<28 | uint32(size) }

// Span returns the room that a blob of this length takes in a file.
func Span(size int) int { return frameSize + (size+7)&^7 }

func (e *entry) size() int   { return int(e.shape & MaxSize) }
func (e *entry) height() int { return int(e.shape >> 28) }
func (e *entry) span() int   { return Span(e.size()) }
func (e *entry) end() int64  { return int64(e.offset) + int64(e.span()) }

// in returns the blob if it is intact in data, which begins at this offset of the file.
func (e *entry) in(key *checksum.Key, data []byte, offset uint32) []byte {
	start := int64(e.offset) - int64(offset) + frameSize
	if start < 0 || start > int64(len(data)-e.size()) {
		return nil
	}
	if blob := data[start:][:e.size()]; key.Of(blob) == e.hash && e.usable(blob) {
		return blob
	}
	return nil
}

// usable is false of a height that no tree has, and of a chunk on which every load would fail in
// the same place. Such a blob counts as corrupt: it is neither saved nor served, and in the end is lost.
func (e *entry) usable(blob []byte) bool {
	return (e.height() <= merkle.Height || e.height() >= packHeight) && (e.height() > 0 || merkle.WellFormed(blob))
}

// framed is like in, and also checks the frame, without which a scan would miss the blob.
func (e *entry) framed(key *checksum.Key, data []byte, offset uint32) bool {
	var frame [frameSize]byte
	return e.offset >= offset && e.in(key, data, offset) != nil &&
		[frameSize]byte(data[e.offset-offset:]) == [frameSize]byte(appendFrame(key, frame[:0], *e, nil))
}

// guard follows a frame's shape, so that a search can pass over garbage without hashing it.
// The salt is secret. Otherwise a client could store what looks like the start of a huge frame,
// and a search that came upon it after some damage would skip all the sound frames behind it.
func guard(salt uint64, shape uint32) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32((uint64(shape) + salt) * odd * odd >> 32)
}

func guardSalt(key *checksum.Key) uint64 {
	hash := key.Of(nil)
	return le.Uint64(hash[:])
}

func appendFrame(key *checksum.Key, to []byte, e entry, blob []byte) []byte {
	to = le.AppendUint32(le.AppendUint32(to, e.shape), guard(guardSalt(key), e.shape))
	to = append(append(to, e.hash[:8]...), blob...)
	return append(to, make([]byte, -len(blob)&7)...)
}

// scanFrames finds the blobs that are intact, on either side of any damage.
func scanFrames(key *checksum.Key, data []byte) (entries []entry) {
	salt := guardSalt(key)
	for at := 0; at+frameSize <= len(data); {
		if at += unguarded(salt, data[at:]); at+frameSize > len(data) {
			break
		}
		e := entry{offset: uint32(at), shape: le.Uint32(data[at:])}
		if at+frameSize+e.size() > len(data) {
			at += 8
			continue
		}
		e.hash = key.Of(data[at+frameSize:][:e.size()])
		if [8]byte(e.hash[:]) == [8]byte(data[at+8:]) && e.usable(data[at+frameSize:][:e.size()]) {
			entries = append(entries, e)
		}
		at += e.span()
	}
	return entries
}

// unguarded returns how many bytes come before anything that may begin a frame.
// A destroyed disk is gigabytes of them.
func unguarded(salt uint64, data []byte) int {
	rest := data
	for ; len(rest) >= 8; rest = rest[8:] {
		if word := le.Uint64(rest); uint32(word>>32) == guard(salt, uint32(word)) {
			break
		}
	}
	return len(data) - len(rest)
}
