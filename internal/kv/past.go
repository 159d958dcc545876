package kv

// rewind returns the record that a key had at a revision, given a later one.
func (m *Machine) rewind(r record, revision int64) record {
	for r.written.revision > revision && m.spend(lookupWork, 0) {
		earlier := decodeRecord(m.replacedAt(r.oldestChangeAfter(revision)))
		if !earlier.written.before(r.written) {
			return record{} // nonsense, which must not loop
		}
		r = earlier
	}
	return r
}

// replacedAt returns the record that the change at a moment replaced.
func (m *Machine) replacedAt(at moment) (encoded []byte) {
	if pending := m.request.pending; at.revision > m.meta.index && uint64(at.step) < uint64(len(pending)) {
		return pending[at.step].before
	}
	m.eachNoteFrom(at, func(n note) bool {
		if n.at == at {
			encoded = n.before
		}
		return false
	})
	return encoded
}

// eachPast is eachCurrent as of a revision. A key that lived then is either
// live now or has a tombstone, so it merges the two tables.
func (m *Machine) eachPast(key, end []byte, revision int64, visit visitor) {
	m.savePage()
	going := true
	offer := func(key, encoded []byte) bool {
		found := m.rewind(decodeRecord(encoded), revision)
		going = m.spend(1, len(encoded)/8) && (!found.live() || visit(key, found))
		return going
	}
	type tombstone struct{ key, encoded []byte }
	var deleted []tombstone
	m.scan(tombstones.between(key, end), func(stored, encoded []byte) bool {
		if decodeRecord(encoded).written.revision > revision {
			deleted = append(deleted, tombstone{stored[1:], encoded})
		}
		return m.spend(1, 0)
	})
	m.scan(records.between(key, end), func(stored, encoded []byte) bool {
		for ; going && len(deleted) > 0 && string(deleted[0].key) < string(stored[1:]); deleted = deleted[1:] {
			offer(deleted[0].key, deleted[0].encoded)
		}
		return going && offer(stored[1:], encoded)
	})
	for ; going && len(deleted) > 0; deleted = deleted[1:] {
		offer(deleted[0].key, deleted[0].encoded)
	}
}
