package kv

import (
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// repairWorkPerByte is more than repair can need for each byte of the store. Tiny keys on leases need most.
const repairWorkPerByte = 8

// repair makes a consistent state from whatever the store holds, once the meta has its new epoch
// and index. It trusts only producers, leases and records, and recomputes everything else in one pass over
// each. It returns the ranges from which it dropped malformed rows.
func (m *Machine) repair() (dropped []merkle.Range) {
	m.reaper.finishEndings()
	m.accounts.clear()
	m.keys.clearAttachments()
	m.keys.clearTombstones()
	m.history.clear()
	m.sessions.clear()
	m.group.clearProposals()
	t := &m.tx.meta
	*t = meta{epoch: t.epoch, index: t.index, compacted: t.compacted, settings: t.settings, results: t.results}
	m.producers.recount()
	return append(m.leases.repair(), m.keys.repair()...)
}

// repair counts the keys again, and attaches them. It returns the ranges from which it dropped malformed rows.
func (k *recordKeeper) repair() (dropped []merkle.Range) {
	inOrder := func(r *Record) bool {
		return 0 < r.Created && r.Created <= r.Written.Revision && r.Written.Revision <= k.meta.index
	}
	written := map[Owner]int64{} // for the accounts, since a scan may not write
	count := func(key []byte, r *Record) {
		if k.meta.count(key, r, +1); r.Owner != 0 {
			written[r.Owner] += r.Size(key)
		}
	}
	doubtful := k.keysOf(records.all(), func(key, encoded []byte) bool {
		r := DecodeRecord(encoded)
		if r.Version > 0 && len(key) > 1 && r.Lease == 0 && inOrder(&r) && !isTrace(&r) {
			count(key[1:], &r)
			return false
		}
		return true
	})
	for key := range doubtful {
		r := k.current(key[1:])
		if r.Version <= 0 || len(key) == 1 {
			dropped = append(dropped, k.discard(key))
			continue
		}
		if _, found := k.leases.find(r.Lease); r.Lease != 0 && !found || isTrace(&r) {
			// The key's lease is gone, or its value. If the key stayed, it could be a lock that never expires.
			k.store.Delete(key)
			continue
		}
		count(key[1:], &r)
		if !inOrder(&r) {
			r.Created, r.Written, r.Shortcuts = k.meta.index, Moment{Revision: k.meta.index}, nil
			k.store.Put(key, append(r.AppendHead(nil), r.Value...))
		}
		if r.Lease != 0 {
			k.store.Put(k.key(attachments, key[1:], r.Lease), nil)
		}
	}
	k.accounts.addWritten(written)
	return dropped
}
