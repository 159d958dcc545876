package kv

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// repairWorkPerByte is more than repair can need for each byte of the store. Tiny keys on leases need most.
const repairWorkPerByte = 8

// repair makes a consistent state from whatever the store holds, once the meta has its new epoch
// and index. It trusts only producers, leases and records, and recomputes everything else in one pass over
// each. It returns the ranges from which it dropped malformed rows.
func (m *Machine) repair() (dropped []merkle.Range) {
	m.finishEndings()
	for _, t := range [...]table{accounts, attachments, tombstones, pages, buckets, sessions, proposals} {
		m.drop(t.all())
	}
	m.meta = meta{epoch: m.meta.epoch, index: m.meta.index, compacted: m.meta.compacted, settings: m.meta.settings, results: m.meta.results}
	m.recountProducers()
	return append(m.repairLeases(), m.repairRecords()...)
}

func (m *Machine) repairLeases() (dropped []merkle.Range) {
	for key := range m.keysOf(leases.all(), nil) {
		row, _ := m.store.Get(key)
		l, ok := decodeLease(row)
		if !ok || len(key) != 1+8 {
			dropped = append(dropped, m.discard(key))
			continue
		}
		m.countLease(l.owner, +1)
		m.saveLease(lastNumber(key), lease{ttl: l.ttl, renewal: m.meta.nextSerial(), owner: l.owner, deposed: l.deposed})
	}
	return dropped
}

func (m *Machine) repairRecords() (dropped []merkle.Range) {
	inOrder := func(r *record) bool {
		return 0 < r.created && r.created <= r.written.revision && r.written.revision <= m.meta.index
	}
	written := map[Owner]int64{} // for the accounts, since a scan may not write
	count := func(key []byte, r *record) {
		if m.meta.count(key, r, +1); r.owner != 0 {
			written[r.owner] += r.size(key)
		}
	}
	doubtful := m.keysOf(records.all(), func(key, encoded []byte) bool {
		r := decodeRecord(encoded)
		if r.version > 0 && len(key) > 1 && r.lease == 0 && inOrder(&r) && !r.isTrace() {
			count(key[1:], &r)
			return false
		}
		return true
	})
	for key := range doubtful {
		r := m.current(key[1:])
		if r.version <= 0 || len(key) == 1 {
			dropped = append(dropped, m.discard(key))
			continue
		}
		if _, found := m.lease(r.lease); r.lease != 0 && !found || r.isTrace() {
			// The key's lease is gone, or its value. If the key stayed, it could be a lock that never expires.
			m.store.Delete(key)
			continue
		}
		count(key[1:], &r)
		if !inOrder(&r) {
			r.created, r.written, r.shortcuts = m.meta.index, moment{revision: m.meta.index}, nil
			m.store.Put(key, append(r.appendHead(nil), r.value...))
		}
		if r.lease != 0 {
			m.store.Put(m.key(attachments, key[1:], r.lease), nil)
		}
	}
	m.chargeAccounts(written)
	return dropped
}

// chargeAccounts adds the bytes of their keys to the owners' accounts.
func (m *Machine) chargeAccounts(written map[Owner]int64) {
	for _, owner := range slices.Sorted(maps.Keys(written)) {
		m.addToAccount(owner, account{dataBytes: written[owner]})
	}
}

func (m *Machine) discard(key []byte) merkle.Range {
	m.store.Delete(key)
	return merkle.Range{From: key, To: append(key, 0)}
}
