package kv

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// historyItem is what history keeps of one change: the record that the change replaced. The new
// record is in the key's next item, or is still current. So no value is stored twice, and a write
// touches only one random place in the store.
type historyItem struct {
	at moment
	// chain is the meta's chain before this revision.
	chain int64
	// size is that of the new record, or 0 for a deletion.
	size        int64
	key, before []byte
}

// page is a sequence of encoded history items. The store verifies a whole chunk at every access, so
// items are written and read a page at a time.
type page struct {
	items []byte
	last  moment
}

// pageSize leaves room for a last item in a chunk of the default size.
const pageSize = 3500

// remember adds changes to the history.
func (m *Machine) remember(changes []change, first moment) {
	if first.step > 0 {
		m.savePage() // which has later revisions
	}
	for step, c := range changes {
		size := int64(len(c.after))
		if after := decodeRecord(c.after); !after.live() {
			size = 0
		}
		m.page.last = moment{first.revision, first.step + int64(step)}
		m.page.items = appendNumbers(m.page.items, m.page.last.revision, m.page.last.step, m.meta.chain, size)
		m.page.items = appendBytes(appendBytes(m.page.items, c.key), c.before)
		if len(m.page.items) >= pageSize {
			m.savePage()
		}
	}
}

func (m *Machine) addRevision(changes []byte) {
	m.meta.chain = int64(uint32(xxh3.Hash(changes) + uint64(m.meta.chain)*0x9e3779b1))
	// The index saturates. An index beyond the horizon must stay there so that it causes a
	// reset; if it wrapped to zero, it would look valid.
	if uint64(m.meta.index) != math.MaxUint64 {
		m.meta.index++
	}
}

func (m *Machine) savePage() {
	if len(m.page.items) == 0 {
		return
	}
	guesses := m.store.Guesses()
	m.store.Put(m.key(pages, nil, m.page.last.revision, m.page.last.step), m.page.items)
	m.excuse(guesses, 1)
	m.meta.historyBytes += pageCost(m.page.items)
	m.page.items = m.page.items[:0]
}

func pageCost(items []byte) int64 { return int64(keyOverhead + len(items)) }

// eachItem visits a page's items until visit returns false, and reports whether it visited them
// all.
func eachItem(items []byte, visit func(historyItem) bool) bool {
	for in := (reader{rest: items}); in.more(); {
		n := historyItem{moment{in.number(), in.number()}, in.number(), in.number(), in.bytes(), in.bytes()}
		if !in.broken && !visit(n) {
			return false
		}
	}
	return true
}

// eachItemFrom visits the saved items from start onwards.
func (m *Machine) eachItemFrom(start moment, visit func(historyItem) bool) {
	from := pages.append(nil, start.revision, start.step)
	m.scan(span{from, pages.all().to}, func(_, items []byte) bool {
		return eachItem(items, func(n historyItem) bool {
			m.store.Charge(1)
			return n.at.before(start) || visit(n)
		})
	})
}

func (m *Machine) compact(revision int64) *pb.CompactResponse {
	if revision <= m.meta.compacted {
		m.fail(pb.Error_ERROR_COMPACTED)
	} else if m.requireRetained(revision) { // it may be in a gap, as for a client that keeps the last so many
		m.meta.compacted = revision
	}
	return new(pb.CompactResponse)
}

// trimHistory drops the oldest pages while they are compacted, or history exceeds its limit.
//
// Invariant: every item from the compacted revision onwards is present, and history is within its
// limit, not counting the latest revision.
// Restored: each entry may drop more than it added, but not so much that it stalls the replica. If
// trimming does not keep up, large requests wait: see historyIsOverdue.
func (m *Machine) trimHistory() {
	budget := 2*(int64(len(m.changes))+m.sweptBytes) + 64<<10
	if m.historyIsOverdue() {
		budget = max(budget, m.limits.ShareBytes)
	}
	m.overtaken.onEntry()
	var last []byte
	var deletions []historyItem
	guesses := m.store.Guesses()
	m.scan(pages.all(), func(key, items []byte) bool {
		revision := lastNumber(key[:max(len(key)-8, 0)])
		excess := (m.meta.historyBytes > m.settings().HistoryBytes || m.crowded()) && revision < m.meta.index
		if budget < 0 || int64(len(deletions))*tombstoneWork > m.limits.ShareWork || revision >= m.meta.compacted && !excess {
			return false
		}
		eachItem(items, func(n historyItem) bool {
			if m.overtaken.add(n); n.size == 0 {
				deletions = append(deletions, historyItem{at: n.at, key: bytes.Clone(n.key)})
			}
			return true
		})
		last = key
		budget -= pageCost(items)
		m.meta.historyBytes -= pageCost(items)
		m.meta.compacted = max(m.meta.compacted, revision+1)
		return true
	})
	if last != nil {
		m.drop(span{pages.all().from, append(bytes.Clone(last), 0)})
	}
	if m.excuse(guesses, int64(m.store.Guesses()-guesses)); m.approximate() { // it needs the tombstones: see traces.go
		m.store.Charge(int64(len(deletions)) * 4 * tombstoneWork)
		return
	}
	for _, n := range deletions {
		key := m.key(tombstones, n.key)
		if encoded, found := m.store.Get(key); found && decodeRecord(encoded).written == n.at {
			m.store.Delete(key)
		}
	}
}

// tombstoneWork is about what it costs to delete one tombstone.
const tombstoneWork = 32

// historyIsOverdue reports that history is further over its limit than one revision can
// take it. Small deletions are slower to drop than large values are to add, so until
// trimming catches up, all requests are rationed.
func (m *Machine) historyIsOverdue() bool {
	return m.meta.historyBytes+m.replay.unknownBytes-m.limits.ceiling().bytes > m.settings().HistoryBytes
}

func (m *Machine) hash(revision int64) *pb.HashResponse {
	if revision <= 0 {
		revision = m.meta.index
	}
	response := &pb.HashResponse{Hash: uint32(m.meta.chain), Revision: revision, CompactRevision: m.meta.compacted}
	if m.requireRevision(revision) {
		m.savePage()
		m.eachItemFrom(moment{revision: revision + 1}, func(n historyItem) bool {
			response.Hash = uint32(n.chain)
			return false
		})
	}
	return response
}
