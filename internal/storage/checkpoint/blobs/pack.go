package blobs

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A pack is a blob of patches, so that they share the cost of a frame, and are searched for, scrubbed
// and mended as any blob is. Each has:
//
//	hash    16 bytes, of the chunk that it makes
//	below   16, of the chunk that it makes that of
//	size    a uvarint: the length of the chunk that it makes
//	length  a uvarint: of the rest
//	place   8 bytes: where the chunk below lay. Only a [Reader] goes by it.
//	body    see merkle.ApplyPatch
//
// The first four are its header. The table of a segment with packs begins with a listing:
//
//	rows    for each patch, the bytes since the end of the one before as a uvarint, and its header
//	end     the length of the rows, and their signature
const (
	packHeight = 13
	// packSize is where a pack ends, and so about how much one flipped bit spoils.
	packSize  = 4 << 10
	placeSize = 8
	// patchOverhead is about what a patch takes on the disk besides its body.
	patchOverhead = 80
)

// header is what a listing says of a patch.
type header struct {
	hash, below  checksum.Hash
	size, length uint32
}

func (h header) append(to []byte) []byte {
	to = append(append(to, h.hash[:]...), h.below[:]...)
	return binary.AppendUvarint(binary.AppendUvarint(to, uint64(h.size)), uint64(h.length))
}

// cutHeader returns a nil rest if data does not begin with a header.
func cutHeader(data []byte) (h header, rest []byte) {
	const hashes = 2 * len(checksum.Hash{})
	if len(data) < hashes || checksum.Hash(data) == (checksum.Hash{}) {
		return h, nil
	}
	size, n := binary.Uvarint(data[hashes:])
	length, m := binary.Uvarint(data[hashes+max(n, 0):])
	if n <= 0 || m <= 0 || size > MaxSize || length < placeSize || length > MaxSize {
		return h, nil
	}
	return header{checksum.Hash(data), checksum.Hash(data[hashes/2:]), uint32(size), uint32(length)}, data[hashes+n+m:]
}

// span is the length of the whole patch.
func (h header) span() int {
	var room [48]byte
	return len(h.append(room[:0])) + int(h.length)
}

func appendPatch(to []byte, e *entry, below checksum.Hash, at Place, body []byte) []byte {
	h := header{e.hash, below, uint32(e.size()), uint32(placeSize + len(body))}
	return append(le.AppendUint64(h.append(to), uint64(at)), body...)
}

// firstPatch returns a nil body if data does not begin with a patch.
func firstPatch(data []byte) (h header, below Place, body []byte) {
	h, rest := cutHeader(data)
	if rest == nil || int(h.length) > len(rest) {
		return h, 0, nil
	}
	return h, Place(le.Uint64(rest)), rest[placeSize:h.length]
}

// appendPacked appends the patches of a pack, given its bytes.
func appendPacked(patches []patch, pack *entry, data []byte) []patch {
	for at := 0; at < len(data); {
		h, _, body := firstPatch(data[at:])
		if body == nil {
			break
		}
		patches, at = append(patches, newPatch(h, pack.offset+frameSize+uint32(at))), at+h.span()
	}
	return patches
}

func hasPacks(entries []entry) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return e.height() == packHeight })
}

// packed returns the range of a segment's patches that lie in a frame.
func (g *segment) packed(e *entry) (from, to int) {
	byOffset := func(q patch, offset int64) int { return cmp.Compare(int64(q.offset), offset) }
	from, _ = slices.BinarySearchFunc(g.patches, int64(e.offset), byOffset)
	to, _ = slices.BinarySearchFunc(g.patches, e.end(), byOffset)
	return from, max(from, to)
}

// packOf returns the frame that a patch lies in, or nil.
func (g *segment) packOf(q *patch) *entry {
	i, _ := slices.BinarySearchFunc(g.entries, q.offset, func(e entry, offset uint32) int { return cmp.Compare(e.offset, offset) })
	if i == 0 || g.entries[i-1].height() != packHeight || g.entries[i-1].end() <= int64(q.offset) {
		return nil
	}
	return &g.entries[i-1]
}

// intact reports whether a frame, and what memory holds of any patches in it, are as in data, which
// begins at this offset of the file.
func (g *segment) intact(key *checksum.Key, e *entry, data []byte, offset uint32) bool {
	if !e.framed(key, data, offset) {
		return false
	} else if e.height() != packHeight {
		return true
	}
	from, to := g.packed(e)
	return !slices.ContainsFunc(g.patches[from:to], func(q patch) bool { return q.bodyIn(data, offset) == nil })
}

func appendListing(to []byte, patches []patch) []byte {
	const usualRow = 38
	to = slices.Grow(to, len(patches)*usualRow)
	end := uint32(0)
	for i := range patches {
		q := &patches[i]
		to = q.header().append(binary.AppendUvarint(to, uint64(q.offset-end)))
		end = q.offset + uint32(q.header().span())
	}
	return to
}

func parseListing(rows []byte) (patches []patch, ok bool) {
	count := 0
	if !eachListed(rows, func(header, uint32) { count++ }) {
		return nil, false
	}
	patches = slices.Grow(patches, count)
	eachListed(rows, func(h header, offset uint32) { patches = append(patches, newPatch(h, offset)) })
	return patches, true
}

// eachListed visits a listing's patches, and reports whether it can be parsed to its end.
func eachListed(rows []byte, visit func(h header, offset uint32)) bool {
	for end := uint32(0); len(rows) > 0; {
		gap, n := binary.Uvarint(rows)
		h, rest := cutHeader(rows[max(n, 0):])
		if n <= 0 || rest == nil || gap > maxSegment || end > maxSegment {
			return false
		}
		visit(h, end+uint32(gap))
		rows, end = rest, end+uint32(gap)+uint32(h.span())
	}
	return true
}
