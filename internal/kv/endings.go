package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// An ending is the one revision in which a lease ends that has more keys than a request may delete. The keys
// that are left are *unswept*. No request sees them, and later slices delete them as further steps of that revision.
// Whatever needs an unswept key's row or event waits for its slice: a put, a watch, an audit trail and a backup.
//
// Invariant: an ending has a lease with a TTL of zero, and the meta says whether there is any.
// Restored: a repair finishes every ending.
type ending struct {
	lease int64
	// next is the moment of the next deletion.
	next     moment
	finished bool
	// cause is what began it, whoever deletes a later slice. It is nil if that was before format 7.
	cause *cause
}

// cause is what an audit trail says of the keys that go with a lease.
type cause struct {
	kind          pb.AuditKind
	name, address []byte
}

// endingRows lie beside the meta, whose chunk every entry proves anyway.
func endingRows() span {
	from := append(metadata.append(nil), "ending"...)
	return span{from, afterPrefix(from)}
}

func endingKey(lease int64) []byte { return leases.append(endingRows().from, lease) }

func (m *Machine) loadEndings() (all []ending) {
	m.scan(endingRows(), func(key, row []byte) bool {
		in := reader{rest: row}
		e := ending{lease: lastNumber(key), next: moment{in.number(), in.number()}}
		if in.more() {
			e.cause = &cause{pb.AuditKind(in.number()), bytes.Clone(in.bytes()), bytes.Clone(in.bytes())}
		}
		all = append(all, e)
		return true
	})
	return all
}

// endings returns them in the order of their leases. It touches the store only if there are any.
func (m *Machine) endings() []ending {
	if m.meta.sweeping && m.request.endings == nil {
		m.request.endings = m.loadEndings()
	}
	return m.request.endings
}

func (m *Machine) endingOf(lease int64) *ending {
	if !m.meta.sweeping || lease == 0 {
		return nil
	}
	all := m.endings()
	if i, found := slices.BinarySearchFunc(all, lease, func(e ending, id int64) int { return cmp.Compare(uint64(e.lease), uint64(id)) }); found {
		return &all[i]
	}
	return nil
}

// liveAt reports whether a record is live, and its lease had not ended by a revision.
func (m *Machine) liveAt(r *record, revision int64) bool {
	if !m.meta.sweeping || !r.live() {
		return r.live()
	}
	e := m.endingOf(r.lease)
	return e == nil || revision < e.next.revision
}

// awaitSweep fails a request that needs the rows of a lease to be gone, if it has ended.
func (m *Machine) awaitSweep(lease int64) {
	if m.endingOf(lease) != nil {
		m.fail(pb.Error_ERROR_BUSY)
	}
}

// firstMoment returns that of the current request's first change.
func (m *Machine) firstMoment() moment {
	if e := m.request.ending; e != nil {
		return e.next
	}
	return moment{revision: m.meta.index + 1}
}

// commitSlice is commit's part for a request that has an ending. Watchers get its events from history, where the
// pages of later slices must follow it at once.
func (m *Machine) commitSlice(e *ending) {
	m.savePage()
	m.unlisted = m.unlisted || e.next.step == 0
	swept := int64(len(m.changes) - m.request.changesBefore)
	m.changes, m.sweptBytes, m.spentBytes = m.changes[:m.request.changesBefore], m.sweptBytes+swept, m.spentBytes+swept
	if e.finished {
		m.store.Delete(endingKey(e.lease))
	} else {
		row := appendNumbers(nil, e.next.revision, e.next.step+int64(len(m.request.pending)))
		if c := e.cause; c != nil {
			row = appendBytes(appendBytes(appendNumbers(row, int64(c.kind)), c.name), c.address)
		}
		m.store.Put(endingKey(e.lease), row)
	}
	m.meta.sweeping = m.holdsRows(endingRows())
}

// unswept returns the first unswept key of an ending in each of some parts of a client's range.
func (m *Machine) unswept(e ending, first, end []byte, p parts) (keys [][]byte) {
	attached := attachments.under(e.lease)
	for from := first; ; {
		var key []byte
		m.scan(span{slices.Concat(attached.from, from), attached.to}, func(stored, _ []byte) bool {
			key = bytes.Clone(bytes.TrimPrefix(stored, attached.from))
			return false
		})
		if len(key) == 0 || !inRange(key, first, end) {
			return keys
		}
		if p.hold(key) {
			keys = append(keys, key)
		}
		next := p.atOrBelow(key)
		if next += next % 2; next >= len(p) || bytes.Compare(p[next], key) <= 0 || len(keys) > 0 && m.requestWork() > m.limits.sliceWork() || !m.withinLimit() {
			return keys
		}
		from = p[next]
	}
}

// firstUnswept returns the first revision from start on that lacks events in some parts of a range, and their keys as
// unswept does. If there is none, it returns the revision after the latest.
func (m *Machine) firstUnswept(start int64, first, end []byte, p parts) (revision int64, keys [][]byte) {
	revision = m.meta.index + 1
	for _, e := range m.endings() {
		if start <= e.next.revision && e.next.revision < revision && !m.failed() {
			if found := m.unswept(e, first, end, p); len(found) > 0 {
				revision, keys = e.next.revision, found
			}
		}
	}
	return revision, keys
}

// finishEndings drops the leases that have ended, and their keys, with no history.
func (m *Machine) finishEndings() {
	for _, e := range m.loadEndings() {
		attached := attachments.under(e.lease)
		for stored := range m.keysOf(attached, nil) {
			key := bytes.TrimPrefix(stored, attached.from)
			if found := m.current(key); found.lease == e.lease {
				m.replace(key, &found, new(record))
			}
		}
		if l, found := m.lease(e.lease); found {
			m.dropLease(e.lease, l)
		}
		m.store.Delete(endingKey(e.lease))
	}
	m.meta.sweeping = false
}
