package kv

import (
	"maps"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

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

// accountKeeper owns the accounts, and keeps the meta's totals in step with them.
type accountKeeper struct{ *transaction }

func (k *accountKeeper) clear() { k.drop(accounts.all()) }

func (k *accountKeeper) of(owner Owner) (a account) {
	row, _ := k.store.Get(k.key(accounts, nil, int64(owner)))
	in := Reader{Rest: row}
	a.dataBytes, a.leases, a.repaidAt = in.Number(), in.Number(), in.Number()
	if in.Number() == k.meta.epoch {
		a.sessions = sessionAccount{in.Number(), in.Number(), hand{id: in.Number(), idle: in.Number()}}
	}
	return a
}

func (k *accountKeeper) save(owner Owner, a account) {
	key, s := k.key(accounts, nil, int64(owner)), a.sessions
	if k.debtUntil(a.repaidAt) == 0 {
		a.repaidAt = 0
	}
	var buffer [80]byte
	row := AppendNumbers(buffer[:0], max(a.dataBytes, 0), max(a.leases, 0), a.repaidAt)
	if s.count > 0 {
		row = AppendNumbers(row, k.meta.epoch, s.count, max(s.bytes, 0), s.hand.id, s.hand.idle)
	} else if a.dataBytes <= 0 && a.leases <= 0 && a.repaidAt == 0 {
		k.store.Delete(key)
		return
	}
	k.store.Put(key, row)
}

// add touches the store only if an amount changes, which spares it for
// renewals and for writes that leave a key's size alone.
func (k *accountKeeper) add(owner Owner, change account) {
	if owner == 0 || change == (account{}) {
		return
	}
	a := k.of(owner)
	a.dataBytes += change.dataBytes
	a.leases += change.leases
	a.sessions.count += change.sessions.count
	a.sessions.bytes += change.sessions.bytes
	k.save(owner, a)
}

// countRecords updates the totals and the accounts for a key whose record is replaced.
func (k *accountKeeper) countRecords(key []byte, before, after *Record) {
	k.meta.count(key, before, -1)
	k.meta.count(key, after, +1)
	if before.Owner == after.Owner {
		k.add(after.Owner, account{dataBytes: after.Size(key) - before.Size(key)})
		return
	}
	k.add(before.Owner, account{dataBytes: -before.Size(key)})
	k.add(after.Owner, account{dataBytes: after.Size(key)})
}

// countLease updates the totals and an account for a lease that starts (+1) or ends (-1).
func (k *accountKeeper) countLease(owner Owner, sign int64) {
	k.meta.leases += sign
	k.meta.dataBytes += sign * KeyOverhead
	k.add(owner.Limited(), account{dataBytes: sign * KeyOverhead, leases: sign})
}

// requireRoom fails the request unless the client may add so many bytes and leases to
// the present totals.
func (k *accountKeeper) requireRoom(dataBytes, leases int64) {
	var held account
	if k.client != 0 {
		held = k.of(k.client)
		held.dataBytes, held.leases = held.dataBytes+dataBytes, held.leases+leases
	}
	freeBytes, freeLeases := k.settings().QuotaBytes-k.dataBytesAfter()-dataBytes, k.limits.Leases-k.meta.leases-leases
	if held.dataBytes > freeBytes || leases > 0 && held.leases > freeLeases || k.crowded() {
		if k.slicing() && k.meta.sweeping { // unswept keys still count, and there may soon be room
			k.fail(pb.Error_ERROR_BUSY)
		}
		k.fail(pb.Error_ERROR_NO_SPACE)
	}
}

// countSession updates the totals and an account for a session that opens (+1), ends (-1)
// or only changes its size (0). An account counts whole blocks, so that most writes leave
// it alone. The result says whether the account grew.
func (k *accountKeeper) countSession(owner Owner, sign, bytesBefore, bytesAfter int64) (grew bool) {
	const block = 256
	k.meta.sessions += sign
	k.meta.sessionBytes += bytesAfter - bytesBefore
	change := sessionAccount{count: sign, bytes: (bytesAfter/block - bytesBefore/block) * block}
	k.add(owner, account{sessions: change})
	return owner != 0 && (change.count > 0 || change.bytes > 0)
}

// addWritten adds the bytes of their keys to the owners' accounts.
func (k *accountKeeper) addWritten(written map[Owner]int64) {
	for _, owner := range slices.Sorted(maps.Keys(written)) {
		k.add(owner, account{dataBytes: written[owner]})
	}
}
