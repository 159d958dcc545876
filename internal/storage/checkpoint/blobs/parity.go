package blobs

import (
	"crypto/subtle"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Each flush ends with a parity blob, from which one short run of damage among its frames can be
// undone. That is the last resort for a blob that no peer has. Without it one bad sector of a lone
// survivor would cost all keys under a node, or every later write that depends on a chunk.
//
//	length  8 bytes: how many bytes before its own frame it covers
//	sum     those bytes, cut into rows of this width and added by exclusive or
//
// It is never pinned, and nothing trusts it: a mended frame must prove itself like any other.
// Before it comes a spacer, a blob of one row of zeros, so that no such run hits both it and the data.
const (
	spacerHeight = 14
	parityHeight = 15
	// parityShare is a slice over the width of a row, which is then 8 KiB.
	parityShare = 128
	// maxMended bounds the gap in which damage is sought.
	maxMended = 4 << 20
)

// trailer returns the spacer and the parity that are to follow some frames, and their entries.
func (p *Set) trailer(frames []byte) ([]byte, []entry) {
	width := max(p.slice/parityShare&^7, 8)
	zeros := make([]byte, width)
	spacer := entry{hash: p.key.Of(zeros), offset: uint32(len(frames)), shape: shapeOf(spacerHeight, width)}
	trailer := appendFrame(&p.key, nil, spacer, zeros)

	blob := le.AppendUint64(make([]byte, 0, 8+width), uint64(spacer.end()))[:8+width]
	lastRow := len(frames) - len(frames)%width
	addRows(blob[8:], frames[:lastRow])
	addRows(blob[8:], slices.Concat(frames[lastRow:], trailer))
	parity := entry{hash: p.key.Of(blob), offset: uint32(spacer.end()), shape: shapeOf(parityHeight, len(blob))}
	return appendFrame(&p.key, trailer, parity, blob), []entry{spacer, parity}
}

func addRows(sum, data []byte) {
	for row := range slices.Chunk(data, len(sum)) {
		subtle.XORBytes(sum, sum, row)
	}
}

// Mend stages the blobs that parity can restore. It reads only where entries are missing.
func (p *Set) Mend() {
	for _, g := range slices.Clone(p.segments) { // a read may take one out
		p.mendSegment(g)
	}
}

// MendNext is Mend for one segment that it has not tried since damage was last found there. It reports whether there was one.
func (p *Set) MendNext() bool {
	i := slices.IndexFunc(p.segments, func(g *segment) bool { return !g.tried })
	if i >= 0 {
		p.segments[i].tried = true
		p.mendSegment(p.segments[i])
	}
	return i >= 0
}

// mendSegment is Mend for one segment, and reports whether it staged anything.
func (p *Set) mendSegment(g *segment) bool {
	var packs [][]byte
	staged := len(p.staged)
	for i, e := range g.entries {
		if e.height() != parityHeight || e.size() <= 8 {
			continue
		}
		// The flush began after the last parity, or later if that parity is lost too.
		first := i
		for first > 0 && g.entries[first-1].height() != parityHeight {
			first--
		}
		start := int64(0)
		if first > 0 {
			start = g.entries[first-1].end()
		}
		if from, to := gapIn(g.entries[first:i+1], start); from < to {
			p.mendFlush(g, g.entries[first:i+1], &packs)
		}
	}
	for _, pack := range packs {
		p.unpack(pack)
	}
	return len(p.staged) > staged
}

// unpack stages the chunks that the patches of a mended pack make, so that they are here at once.
func (p *Set) unpack(pack []byte) {
	for h, _, body := firstPatch(pack); body != nil; h, _, body = firstPatch(pack) {
		var chunk []byte
		p.Read([]checksum.Hash{h.below}, func(_ int, below []byte) { chunk, _ = merkle.ApplyPatch(nil, below, body, int(h.size)) })
		if pack = pack[h.span():]; p.key.Of(chunk) == h.hash {
			p.Add(h.hash, 0, chunk)
		}
	}
}

// gapIn returns the shortest range that covers all that entries leave out after an offset.
func gapIn(entries []entry, start int64) (from, to int64) {
	end := start
	for _, e := range entries {
		if int64(e.offset) > end {
			if to == 0 {
				from = end
			}
			to = int64(e.offset)
		}
		end = max(end, e.end())
	}
	return from, to
}

// mendFlush is given the entries that are left of a flush, of which the last is its parity. It stages
// what it restores, but for packs, which it adds to a list.
func (p *Set) mendFlush(g *segment, entries []entry, packs *[][]byte) {
	last := entries[len(entries)-1]
	parity := slices.Clone(last.in(&p.key, g.bytes(&p.scratch, last.offset, last.end(), false), last.offset))
	if parity == nil || le.Uint64(parity) > uint64(last.offset) {
		return
	}
	start := int64(last.offset) - int64(le.Uint64(parity))
	from, to := gapIn(entries, start)
	if from == to || to-from > maxMended {
		return
	}
	data, difference := g.bytes(&p.scratch, uint32(start), int64(last.offset), false), parity[8:]
	if int64(len(data)) < to-start {
		return
	}
	addRows(difference, data)
	gap := data[from-start : to-start]
	for _, e := range undo(&p.key, gap, int(from-start), difference) {
		if blob := e.in(&p.key, gap, 0); e.height() == packHeight {
			*packs = append(*packs, slices.Clone(blob))
		} else {
			p.Add(e.hash, e.height(), blob)
		}
	}
}

// undo takes a difference out of a gap that lies at an offset of its flush, and returns the frames
// that then fill the gap. The difference shows the columns that are damaged, but not in which row.
func undo(key *checksum.Key, gap []byte, offset int, difference []byte) []entry {
	width, first := len(difference), 0
	if len(gap) > width {
		// The damage begins where the longest run of sound columns ends.
		column, sound := endOfZeros(difference)
		if sound < width/8 {
			return nil
		}
		first = (column-offset%width+width)%width - width
	}
	toggle := func(from int) {
		for i := max(from, 0); i < min(from+width, len(gap)); i++ {
			gap[i] ^= difference[(offset+i)%width]
		}
	}
	for from := first; from < len(gap); from += width {
		toggle(from)
		entries, filled := scanFrames(key, gap), 0
		for _, e := range entries {
			filled += e.span()
		}
		if filled == len(gap) {
			return entries
		}
		toggle(from)
	}
	return nil
}

// endOfZeros returns the place after the longest run of zeros in a ring of bytes, and that run's length.
func endOfZeros(ring []byte) (end, longest int) {
	run := 0
	for i := range 2 * len(ring) {
		if run++; ring[i%len(ring)] != 0 {
			run = 0
		} else if run > longest {
			end, longest = (i+1)%len(ring), run
		}
	}
	return end, longest
}
