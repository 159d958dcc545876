package merkle

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A patch turns one version of a chunk into another that has the same header:
//
//	edit:   its two masks, as uvarints
//	record: for each fresh one, how much of its key is as in the key before it (a uvarint), and pair(the rest, value)
//
// The key before the first is the chunk's lower bound.

// Edit says how two versions of a chunk differ, with a bit for each record. A record whose value has
// changed is both dropped and fresh. The others are in both versions, in the same order.
type Edit struct {
	Dropped uint64 // of the earlier version
	Fresh   uint64 // of the later
}

func hasBit(mask uint64, i int) bool { return mask>>i&1 == 1 }

// Diff fails if the headers differ, or a version has more records than a mask has bits.
func Diff(before, after []byte) (e Edit, ok bool) {
	b, okBefore := parseChunk(before)
	a, okAfter := parseChunk(after)
	if !okBefore || !okAfter || !bytes.Equal(before[:b.start], after[:a.start]) {
		return e, false
	}
	before, after = b.records(), a.records()
	for i, j := 0, 0; len(before)+len(after) > 0; {
		if _, _, size := bounds(before); size > 0 && max(i, j) < 64 && bytes.HasPrefix(after, before[:size]) {
			before, after, i, j = before[size:], after[size:], i+1, j+1
			continue
		}
		was, is := firstRecord(before), firstRecord(after)
		if was.size == 0 && len(before) > 0 || is.size == 0 && len(after) > 0 {
			return e, false
		}
		order := bytes.Compare(was.key, is.key)
		if was.size == 0 || is.size == 0 {
			order = is.size - was.size
		}
		var differs uint64
		if !bytes.Equal(before[:was.size], after[:is.size]) {
			differs = 1
		}
		if order <= 0 {
			e.Dropped, before, i = e.Dropped|differs<<i, before[was.size:], i+1
		}
		if order >= 0 {
			e.Fresh, after, j = e.Fresh|differs<<j, after[is.size:], j+1
		}
		if max(i, j) > 64 {
			return e, false
		}
	}
	return e, true
}

// Then returns the edit that does what e and then next do.
func (e Edit) Then(next Edit) Edit {
	both := Edit{e.Dropped, next.Fresh}
	// A record of the version between them is number first in the one before, and last in the one after.
	first, last := 0, 0
	for between := range bits.Len64(e.Fresh | next.Dropped) {
		first += bits.TrailingZeros64(^(e.Dropped >> first))
		last += bits.TrailingZeros64(^(next.Fresh >> last))
		switch fresh, dropped := hasBit(e.Fresh, between), hasBit(next.Dropped, between); {
		case fresh && dropped:
		case fresh:
			both.Fresh, last = both.Fresh|1<<last, last+1
		case dropped:
			both.Dropped, first = both.Dropped|1<<first, first+1
		default:
			first, last = first+1, last+1
		}
	}
	return both
}

// AppendPatch appends the patch that makes a chunk by this edit.
func (e Edit) AppendPatch(to, after []byte) []byte {
	to = binary.AppendUvarint(binary.AppendUvarint(to, e.Dropped), e.Fresh)
	c, _ := parseChunk(after)
	previous, rest := c.low, c.records()
	for i := range bits.Len64(e.Fresh) {
		r := firstRecord(rest)
		if hasBit(e.Fresh, i) {
			shared := CommonPrefix(previous, r.key)
			to = appendPair(binary.AppendUvarint(to, uint64(shared)), r.key[shared:], r.value)
		}
		previous, rest = r.key, rest[r.size:]
	}
	return to
}

// AppendStandIn appends all that is known of the version before an edit, given the one after: a blank
// takes the place of each record that was dropped. A patch that makes the right chunk of the stand-in has
// used no blank, and so makes it of the real version too.
func (e Edit) AppendStandIn(to, after []byte) []byte {
	c, _ := parseChunk(after)
	to = append(to, after[:c.start]...)
	for rest := c.records(); ; e.Fresh >>= 1 {
		for ; e.Dropped&1 == 1; e.Dropped >>= 1 {
			to = appendPair(to, nil, nil)
		}
		_, _, end := bounds(rest)
		if end == 0 || e == (Edit{}) {
			return append(to, rest...)
		}
		if e.Fresh&1 == 0 {
			to, e.Dropped = append(to, rest[:end]...), e.Dropped>>1
		}
		rest = rest[end:]
	}
}

// ApplyPatch appends the chunk that a patch makes of another. Either may be any bytes, so only
// its hash shows that the result is right. It gives up on a result that is longer than the limit.
func ApplyPatch(to, before, patch []byte, limit int) (_ []byte, ok bool) {
	c, ok := parseChunk(before)
	dropped, n := binary.Uvarint(patch)
	fresh, m := binary.Uvarint(patch[max(n, 0):])
	if !ok || n <= 0 || m <= 0 {
		return to, false
	}
	limit += len(to)
	to, patch = append(to, before[:c.start]...), patch[n+m:]
	previous, rest := c.low, c.records()
	for dropped|fresh != 0 && len(to) <= limit {
		if fresh&1 == 1 {
			shared, n := binary.Uvarint(patch)
			r := firstRecord(patch[max(n, 0):])
			if n <= 0 || r.size == 0 || shared > uint64(len(previous)) {
				return to, false
			}
			size := int(shared) + len(r.key)
			to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(size)), uint64(len(r.value)))
			to = append(append(to, previous[:shared]...), r.key...)
			previous = to[len(to)-size:]
			to, patch, fresh = append(to, r.value...), patch[n+r.size:], fresh>>1
			continue
		}
		r := firstRecord(rest)
		if r.size == 0 {
			return to, false
		}
		if dropped&1 == 0 {
			to, previous, fresh = append(to, rest[:r.size]...), r.key, fresh>>1
		}
		rest, dropped = rest[r.size:], dropped>>1
	}
	return append(to, rest...), len(patch) == 0 && len(to)+len(rest) <= limit && dropped|fresh == 0
}
