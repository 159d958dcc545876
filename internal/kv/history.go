package kv

import (
	"bytes"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// note is what history keeps of one change. It holds the record that was replaced:
// the new one is in the key's next note, or is still current. So no value is
// stored twice, and a write touches the store in one random place only.
type note struct {
	at moment
	// chain is the meta's chain before this revision.
	chain int64
	// size is that of the new record, or 0 for a deletion.
	size        int64
	key, before []byte
}

// page is notes in order. The store proves a whole chunk at every access, so
// notes go in and out by the page.
type page struct {
	notes []byte
	last  moment
}

// pageSize leaves room for a last note in a chunk of the default size.
const pageSize = 3500

// remember adds the next revision to the history.
func (m *Machine) remember(changes []change, encoded []byte) {
	for step, c := range changes {
		size := int64(len(c.after))
		if after := decodeRecord(c.after); !after.live() {
			size = 0
		}
		m.page.last = moment{m.meta.index + 1, int64(step)}
		m.page.notes = appendNumbers(m.page.notes, m.page.last.revision, m.page.last.step, m.meta.chain, size)
		m.page.notes = appendBytes(appendBytes(m.page.notes, c.key), c.before)
		if len(m.page.notes) >= pageSize {
			m.savePage()
		}
	}
	m.meta.chain = int64(uint32(xxh3.Hash(encoded) + uint64(m.meta.chain)*0x9e3779b1))
}

func (m *Machine) savePage() {
	if len(m.page.notes) == 0 {
		return
	}
	m.store.Put(m.key(pages, nil, m.page.last.revision, m.page.last.step), m.page.notes)
	m.meta.historyBytes += pageCost(m.page.notes)
	m.page.notes = m.page.notes[:0]
}

func pageCost(notes []byte) int64 { return int64(keyOverhead + len(notes)) }

// eachNote shows a page's notes until visit returns false, and reports if it never did.
func eachNote(notes []byte, visit func(note) bool) bool {
	for in := (reader{rest: notes}); in.more(); {
		n := note{moment{in.number(), in.number()}, in.number(), in.number(), in.bytes(), in.bytes()}
		if !in.broken && !visit(n) {
			return false
		}
	}
	return true
}

// eachNoteFrom shows the saved notes from a moment on.
func (m *Machine) eachNoteFrom(start moment, visit func(note) bool) {
	from := pages.append(nil, start.revision, start.step)
	m.scan(span{from, pages.all().to}, func(_, notes []byte) bool {
		return eachNote(notes, func(n note) bool { return n.at.before(start) || visit(n) })
	})
}

func (m *Machine) compact(revision int64) *pb.CompactResponse {
	if revision <= m.meta.compacted {
		m.fail(pb.Error_ERROR_COMPACTED)
	} else if m.requireRevision(revision) {
		m.meta.compacted = revision
	}
	return new(pb.CompactResponse)
}

// trimHistory drops the oldest pages while they are compacted or too many.
//
// Invariant: every note from the compacted revision on is there, and history is
// within its limit, but for the latest revision.
// Restored: each entry may drop more than it added, and never so much as to stall.
func (m *Machine) trimHistory() {
	budget := int64(2*len(m.changes) + 64<<10)
	var last []byte
	var deletions []note
	m.scan(pages.all(), func(key, notes []byte) bool {
		revision := lastNumber(key[:max(len(key)-8, 0)])
		excess := m.meta.historyBytes > m.settings().HistoryBytes && revision < m.meta.index
		if budget < 0 || revision >= m.meta.compacted && !excess {
			return false
		}
		eachNote(notes, func(n note) bool {
			if n.size == 0 {
				deletions = append(deletions, note{at: n.at, key: bytes.Clone(n.key)})
			}
			return true
		})
		last = key
		budget -= pageCost(notes)
		m.meta.historyBytes -= pageCost(notes)
		m.meta.compacted = max(m.meta.compacted, revision+1)
		return true
	})
	if last != nil {
		m.drop(span{pages.all().from, append(bytes.Clone(last), 0)})
	}
	for _, n := range deletions {
		key := m.key(tombstones, n.key)
		if encoded, found := m.store.Get(key); found && decodeRecord(encoded).written == n.at {
			m.store.Delete(key)
		}
	}
}

func (m *Machine) hash(revision int64) *pb.HashResponse {
	if revision <= 0 {
		revision = m.meta.index
	}
	response := &pb.HashResponse{Hash: uint32(m.meta.chain), Revision: revision, CompactRevision: m.meta.compacted}
	if m.requireRevision(revision) {
		m.savePage()
		m.eachNoteFrom(moment{revision: revision + 1}, func(n note) bool {
			response.Hash = uint32(n.chain)
			return false
		})
	}
	return response
}
