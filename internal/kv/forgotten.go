package kv

import (
	"bytes"
	"cmp"
	"math"
	"strconv"
)

// A restore knows what it loses, as no other epoch does. So it notes the TTLs of the holders
// that it may forget, and the next holder of each lock waits out the longest.
//
// Invariant: no row makes a lock wait for more than longestGrace after a loss.
// Restored: a row is clamped when it is read, and dropped by the first epoch after it has been waited out.

// longestGrace is in seconds. No operator can cut a grace short, so a TTL of years must not count in full.
const longestGrace = 3600

// queueOf returns NAME if an attachment's key is NAME/LEASE, with or without the nonce that package queue adds.
func queueOf(attachment []byte) (name []byte, lease int64, ok bool) {
	if len(attachment) <= 1+8 {
		return nil, 0, false
	}
	lease, key := lastNumber(attachment[:1+8]), attachment[1+8:]
	slash := bytes.LastIndexByte(key, '/')
	var id [17]byte
	nonce, ok := bytes.CutPrefix(key[slash+1:], strconv.AppendInt(id[:0], lease, 16))
	return key[:max(slash, 0)], lease, ok && slash >= 0 && (len(nonce) == 0 || nonce[0] == '-')
}

func isPlace(attachment, _ []byte) bool {
	_, _, ok := queueOf(attachment)
	return ok
}

// deposeForgotten marks the staged leases that hold a lock whose key is not staged. A stock client learns
// that it has lost a lock only when a renewal fails. Such a lease keeps its whole TTL, for the sake of its other locks.
func (m *Machine) deposeForgotten() {
	first := map[string]int64{} // the lowest create revision in each queue
	for stored := range m.keysOf(attachments.all(), isPlace) {
		name, _, _ := queueOf(stored)
		created := m.current(stored[1+8:]).created
		first[string(name)] = min(cmp.Or(first[string(name)], math.MaxInt64), cmp.Or(created, math.MaxInt64))
	}
	for stored := range m.keysOf(attachments.all(), isPlace) {
		name, id, _ := queueOf(stored)
		if _, kept := m.store.Get(m.key(stagedAttachments, stored[1:])); kept {
			continue
		}
		// A service may register under such a key too, but that has no note.
		if note, _ := m.store.Get(stored); len(note) > 0 && m.current(stored[1+8:]).created == first[string(name)] {
			m.deposeStaged(id)
		}
	}
	// The holder that an earlier restore has deposed may not know yet.
	for stored := range m.keysOf(leases.all(), func(_, row []byte) bool { l, _ := decodeLease(row); return l.deposed }) {
		m.deposeStaged(lastNumber(stored))
	}
}

func (m *Machine) deposeStaged(id int64) {
	if row, found := m.store.Get(m.key(stagedLeases, nil, id)); found {
		in := reader{rest: row}
		m.store.Put(m.key(stagedLeases, nil, id), appendNumbers(nil, in.number(), in.number(), 1))
	}
}

// noteForgotten is for just before the staged state is installed.
func (m *Machine) noteForgotten() {
	for stored := range m.keysOf(attachments.all(), isPlace) {
		if _, kept := m.store.Get(m.key(stagedAttachments, stored[1:])); !kept {
			name, id, _ := queueOf(stored)
			if l, _ := m.lease(id); l.ttl > m.forgottenTTL(name) {
				m.store.Put(m.key(forgotten, name), appendNumbers(nil, l.ttl))
			}
		}
	}
}

func (m *Machine) forgottenTTL(name []byte) int64 {
	row, _ := m.store.Get(m.key(forgotten, name))
	return graceIn(row)
}

func graceIn(row []byte) int64 {
	in := reader{rest: row}
	return min(max(in.number(), 0), longestGrace)
}

// dropWaitedOut spares the locks a second wait for the same holders, after a further loss.
func (m *Machine) dropWaitedOut(intactMillis int64) {
	for key := range m.keysOf(forgotten.all(), func(_, row []byte) bool { return graceIn(row)*1000 <= intactMillis }) {
		m.store.Delete(key)
	}
}

// awaitsForgotten reports whether a row may not have been waited out. Each tick asks, so it reads only a few.
func (m *Machine) awaitsForgotten() bool {
	const few = 16
	rows := 0
	var longest int64
	m.scan(forgotten.all(), func(_, row []byte) bool {
		if rows, longest = rows+1, max(longest, graceIn(row)); rows > few {
			longest = longestGrace
		}
		return rows <= few
	})
	return rows > 0 && m.intactMillis() < longest*1000
}
