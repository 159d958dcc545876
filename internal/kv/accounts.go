package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// The quota, the leases, the sessions and the sessions' memory are pools that all
// clients draw on. One rule shares them out: a client with limited rights may hold no
// more of a pool than is left free. So one name gets at most half of what the others
// leave, and nobody has to configure a limit for each of 20,000 names. Clients with
// all rights are bound only by the size of the pool, as in etcd.

// account is what one Owner holds of each pool. The zero Owner has no account, and
// an empty account has no row.
//
// Invariant: the amounts are sums over the owner's keys, leases and sessions.
// Restored: they are in the store, which is checked and repaired as a whole, and a
// reset that has lost anything adds them up again.
type account struct {
	// dataBytes counts the owner's leases, and the keys that it was the last to write.
	dataBytes, leases int64
	// repaidAt is when its debt ends: see budget.go.
	repaidAt int64
	sessions sessionAccount
}

// sessionAccount lasts for one epoch, as sessions do.
type sessionAccount struct {
	count, bytes int64
	hand         hand
}

func (m *Machine) account(owner Owner) (a account) {
	row, _ := m.store.Get(m.key(accounts, nil, int64(owner)))
	in := reader{rest: row}
	a.dataBytes, a.leases, a.repaidAt = in.number(), in.number(), in.number()
	if in.number() == m.meta.epoch {
		a.sessions = sessionAccount{in.number(), in.number(), hand{id: in.number(), idle: in.number()}}
	}
	return a
}

func (m *Machine) saveAccount(owner Owner, a account) {
	key, s := m.key(accounts, nil, int64(owner)), a.sessions
	if m.debtUntil(a.repaidAt) == 0 {
		a.repaidAt = 0
	}
	var buffer [80]byte
	row := appendNumbers(buffer[:0], max(a.dataBytes, 0), max(a.leases, 0), a.repaidAt)
	if s.count > 0 {
		row = appendNumbers(row, m.meta.epoch, s.count, max(s.bytes, 0), s.hand.id, s.hand.idle)
	} else if a.dataBytes <= 0 && a.leases <= 0 && a.repaidAt == 0 {
		m.store.Delete(key)
		return
	}
	m.store.Put(key, row)
}

// addToAccount touches the store only if an amount changes, which spares it for
// renewals and for writes that leave a key's size alone.
func (m *Machine) addToAccount(owner Owner, change account) {
	if owner == 0 || change == (account{}) {
		return
	}
	a := m.account(owner)
	a.dataBytes += change.dataBytes
	a.leases += change.leases
	a.sessions.count += change.sessions.count
	a.sessions.bytes += change.sessions.bytes
	m.saveAccount(owner, a)
}

// countRecords updates the totals and the accounts for a key whose record is replaced.
func (m *Machine) countRecords(key []byte, before, after *record) {
	m.meta.count(key, before, -1)
	m.meta.count(key, after, +1)
	if before.owner == after.owner {
		m.addToAccount(after.owner, account{dataBytes: after.size(key) - before.size(key)})
		return
	}
	m.addToAccount(before.owner, account{dataBytes: -before.size(key)})
	m.addToAccount(after.owner, account{dataBytes: after.size(key)})
}

// countLease updates the totals and an account for a lease that starts (+1) or ends (-1).
func (m *Machine) countLease(owner Owner, sign int64) {
	m.meta.leases += sign
	m.meta.dataBytes += sign * keyOverhead
	m.addToAccount(owner.limited(), account{dataBytes: sign * keyOverhead, leases: sign})
}

// requireRoom fails the request unless the client may add so many bytes and leases to
// the present totals.
func (m *Machine) requireRoom(dataBytes, leases int64) {
	var held account
	if m.client != 0 {
		held = m.account(m.client)
		held.dataBytes, held.leases = held.dataBytes+dataBytes, held.leases+leases
	}
	freeBytes, freeLeases := m.settings().QuotaBytes-m.meta.dataBytes-dataBytes, m.limits.Leases-m.meta.leases-leases
	if held.dataBytes > freeBytes || leases > 0 && held.leases > freeLeases || m.crowded() {
		m.fail(pb.Error_ERROR_NO_SPACE)
	}
}

// crowded reports that the store is nearly out of slots, whatever the settings allow. It is then as full as by its quota, and sheds history.
func (m *Machine) crowded() bool { return m.store.Chunks() > m.limits.chunks }

// exceedsSessionShare applies the rule to sessions. Abandoned sessions stay until they
// are evicted, so their pools are often full. So a third of the sessions always counts as
// free, which is enough for 20,000 clients with one name, and an eighth of their memory.
func (m *Machine) exceedsSessionShare(held sessionAccount) bool {
	return held.count > m.sessionCountShare() ||
		held.bytes > max(m.limits.SessionBytes-m.meta.sessionBytes, m.limits.SessionBytes/sessionShare)
}

func (m *Machine) sessionCountShare() int64 {
	return max(m.limits.Sessions-m.meta.sessions, m.limits.Sessions/3, 1)
}

// countSession updates the totals and an account for a session that opens (+1), ends (-1)
// or only changes its size (0). An account counts whole blocks, so that most writes leave
// it alone. The result says whether the account grew.
func (m *Machine) countSession(owner Owner, sign, bytesBefore, bytesAfter int64) (grew bool) {
	const block = 256
	m.meta.sessions += sign
	m.meta.sessionBytes += bytesAfter - bytesBefore
	change := sessionAccount{count: sign, bytes: (bytesAfter/block - bytesBefore/block) * block}
	m.addToAccount(owner, account{sessions: change})
	return owner != 0 && (change.count > 0 || change.bytes > 0)
}
