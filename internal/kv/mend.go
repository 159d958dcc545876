package kv

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/store"
)

// mend makes a sane state of whatever a store holds, once the meta has its new
// epoch and index. It believes only leases and records, and works out the rest
// again in one pass over each. It returns the ranges from which it dropped nonsense.
func (m *Machine) mend() (dropped []store.Range) {
	for _, t := range [...]table{attachments, tombstones, pages, buckets, sessions, proposals} {
		m.drop(t.all())
	}
	m.meta = meta{epoch: m.meta.epoch, index: m.meta.index, compacted: m.meta.compacted, settings: m.meta.settings, results: m.meta.results}
	return append(m.mendLeases(), m.mendRecords()...)
}

func (m *Machine) mendLeases() (dropped []store.Range) {
	for _, key := range m.collect(leases, func(_, _ []byte) bool { return true }) {
		row, _ := m.store.Get(key)
		l, ok := decodeLease(row)
		if !ok || len(key) != 1+8 {
			dropped = append(dropped, m.discard(key))
			continue
		}
		m.meta.countLease(+1)
		m.saveLease(lastNumber(key), lease{ttl: l.ttl, renewal: m.meta.nextSerial(), owner: l.owner})
	}
	return dropped
}

func (m *Machine) mendRecords() (dropped []store.Range) {
	inOrder := func(r *record) bool {
		return 0 < r.created && r.created <= r.written.revision && r.written.revision <= m.meta.index
	}
	doubtful := m.collect(records, func(key, encoded []byte) bool {
		r := decodeRecord(encoded)
		if r.version > 0 && len(key) > 1 && r.lease == 0 && inOrder(&r) {
			m.meta.count(key[1:], &r, +1)
			return false
		}
		return true
	})
	for _, key := range doubtful {
		r := m.current(key[1:])
		if r.version <= 0 || len(key) == 1 {
			dropped = append(dropped, m.discard(key))
			continue
		}
		if _, found := m.lease(r.lease); r.lease != 0 && !found {
			// Kept, it would be a lock that nobody can lose.
			m.store.Delete(key)
			continue
		}
		m.meta.count(key[1:], &r, +1)
		if !inOrder(&r) {
			r.created, r.written, r.shortcuts = m.meta.index, moment{revision: m.meta.index}, nil
			m.store.Put(key, append(r.appendHead(nil), r.value...))
		}
		if r.lease != 0 {
			m.store.Put(m.key(attachments, key[1:], r.lease), nil)
		}
	}
	return dropped
}

// collect returns keys of a table to come back to, since a scan may not write.
func (m *Machine) collect(t table, wanted func(key, value []byte) bool) (keys [][]byte) {
	m.scan(t.all(), func(key, value []byte) bool {
		if wanted(key, value) {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	})
	return keys
}

func (m *Machine) discard(key []byte) store.Range {
	m.store.Delete(key)
	return store.Range{From: key, To: append(key, 0)}
}
