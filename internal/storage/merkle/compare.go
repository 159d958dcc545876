package merkle

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Compare compares this store with what a source still has of a later checkpoint, and counts the
// bytes of the records whose keys start with prefix. The result missing counts the store's records
// that fall in a gap of the checkpoint, and changed counts the records that differ outside the
// gaps.
func (s *Store) Compare(root checksum.Hash, source Source, prefix []byte) (missing, changed int64) {
	size := func(key, value []byte) int64 {
		if !bytes.HasPrefix(key, prefix) {
			return 0
		}
		return int64(len(key) + len(value))
	}
	later, _ := readTree(s.tree.key, root, source)
	hashes, _ := later.levels[0].children()
	var chunks []extent
	source(hashes, func(_ int, data []byte) {
		c, ok := parseChunk(data)
		if !ok || c.lost || !c.inRange() {
			return
		}
		chunks = append(chunks, extent{Range: Range{slices.Clone(c.low), slices.Clone(c.high)}})
		// Every record of the chunk counts as changed, until the store proves to have it too.
		for rest := c.records(); len(rest) > 0; {
			r := firstRecord(rest)
			changed, rest = changed+size(r.key, r.value), rest[r.size:]
		}
		rest := c.records()
		s.Scan(c.low, c.high, func(key, value []byte) bool {
			r := firstRecord(rest)
			for ; r.size > 0 && bytes.Compare(r.key, key) < 0; r = firstRecord(rest) {
				rest = rest[r.size:]
			}
			if !r.is(key) {
				changed += size(key, value) // it has been deleted
			} else if bytes.Equal(r.value, value) {
				changed -= size(key, value)
			}
			return true
		})
	})
	for _, gap := range gaps(disjoint(chunks)) {
		s.Scan(gap.From, gap.To, func(key, value []byte) bool {
			missing += size(key, value)
			return true
		})
	}
	return missing, changed
}
