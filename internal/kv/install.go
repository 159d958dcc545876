package kv

import (
	"cmp"
	"iter"
	"math"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// end is a reset's part, and reports whether the backup has replaced the state. That needs
// a store that has lost nothing. The new index is above the backup's as well.
func (k *restoreKeeper) end(epoch *pb.Epoch, horizon uint64, whole bool) (replaced bool) {
	epoch.Restore = k.load()
	_, index := k.floor(epoch.Restore)
	if index < horizon {
		epoch.Index = max(epoch.Index, index+1)
	}
	k.leases.endRestoreLease()
	k.drop(restoration.all())
	k.meta.restoring, k.meta.staged = 0, totals{}
	epoch.Restore.Complete = epoch.Restore.Complete && whole && index < horizon
	if replaced = epoch.Restore.Complete && !epoch.Restore.Drill; replaced {
		if epoch.Restore.EndsHolds {
			k.store.Run(k.deposeForgotten)
		}
		if backup := epoch.Restore.Backup; k.rules >= format.Rules9 && backup.GetIndex() <= uint64(k.meta.index) && k.epochs.hasHad(backup.GetEpoch()) {
			k.store.Run(k.noteEnded)
		}
		if k.store.Run(k.install); k.rules >= format.Rules9 {
			k.store.Run(k.noteFirsts)
		}
	}
	return replaced
}

func (k *restoreKeeper) dropStaged() { k.drop(allStaged) }

// install replaces every key, lease and producer. It frees the staged rows as it goes, so it needs
// no more memory than the state had before.
func (k *restoreKeeper) install() {
	if k.meta.format5 {
		k.noteForgotten()
	}
	k.accounts.clear()
	k.keys.clearAttachments()
	k.leases.clear()
	k.history.clear()
	k.keys.clearTombstones()
	k.endings.clear()
	k.meta.totals, k.meta.historyBytes = totals{}, 0
	k.producers.install(k.drain(stagedProducers))
	for id, row := range k.drain(stagedLeases) {
		in := Reader{Rest: row}
		l := lease{ttl: in.Number(), owner: Owner(in.Number()), deposed: in.More(), renewal: k.meta.nextSerial()}
		k.accounts.countLease(l.owner, +1)
		k.leases.save(lastNumber(id), l)
	}
	k.keys.install(k.drain(stagedAttachments), k.drain(stagedRecords))
}

// install puts a restore's rows in place of the old, once all that follows from those has been cleared.
func (k *recordKeeper) install(attached, staged iter.Seq2[[]byte, []byte]) {
	for key, row := range attached {
		k.store.Put(k.key(attachments, key), row)
	}
	old, written := records.all(), map[Owner]int64{}
	for key, row := range staged {
		k.drop(span{old.from, k.key(records, key)})
		old.from = append(append(old.from[:1], key...), 0)
		r := k.orCurrent(key, row)
		k.meta.count(key, &r, +1)
		written[r.Owner] += r.Size(key)
		if len(row) > 0 {
			k.store.Put(k.key(records, key), row)
		}
	}
	k.drop(old)
	k.accounts.addWritten(written)
}

// orCurrent decodes a staged record.
func (k *recordKeeper) orCurrent(key, row []byte) Record {
	if len(row) == 0 {
		return k.current(key)
	}
	return DecodeRecord(row)
}

// deposeForgotten marks the staged leases that hold a lock whose key is not staged. A stock client learns
// that it has lost a lock only when a renewal fails. Such a lease keeps its whole TTL, for the sake of its other locks.
func (k *restoreKeeper) deposeForgotten() {
	first := k.firstTokens()
	for stored := range k.keysOf(attachments.all(), isPlace) {
		name, id, _ := queueOf(stored)
		if _, kept := k.store.Get(k.key(stagedAttachments, stored[1:])); kept {
			continue
		}
		// A service may register under such a key too, but that has no note.
		if note, _ := k.store.Get(stored); len(note) > 0 && k.keys.current(stored[1+8:]).Created == first[string(name)] {
			k.deposeStaged(id)
		}
	}
	// The holder that an earlier restore has deposed may not know yet.
	for stored := range k.keysOf(leases.all(), func(_, row []byte) bool { l, _ := decodeLease(row); return l.deposed }) {
		k.deposeStaged(lastNumber(stored))
	}
}

// firstTokens returns the lowest create revision in each queue.
func (k *restoreKeeper) firstTokens() map[string]int64 {
	first := map[string]int64{}
	for stored := range k.keysOf(attachments.all(), isPlace) {
		if k.endings.wentWithRange(stored[1+8:]) {
			continue
		}
		name, _, _ := queueOf(stored)
		created := k.keys.current(stored[1+8:]).Created
		first[string(name)] = min(cmp.Or(first[string(name)], math.MaxInt64), cmp.Or(created, math.MaxInt64))
	}
	return first
}

// noteFirsts is for after the installation. A win changes no key, so a mirror still has the note with which its key joined.
func (k *restoreKeeper) noteFirsts() {
	first := k.firstTokens()
	for stored := range k.keysOf(attachments.all(), isPlace) {
		name, id, _ := queueOf(stored)
		key := stored[1+8:]
		if n := k.keys.noteOf(key, id); (n.state == waitingNote || n.state == readyNote) && k.keys.current(key).Created == first[string(name)] {
			k.keys.saveNote(key, id, note{state: restoredNote, ended: n.ended})
		}
	}
}

func (k *restoreKeeper) deposeStaged(id int64) {
	if row, found := k.store.Get(k.key(stagedLeases, nil, id)); found {
		in := Reader{Rest: row}
		k.store.Put(k.key(stagedLeases, nil, id), AppendNumbers(nil, in.Number(), in.Number(), 1))
	}
}

// noteEnded is for a backup of this group's own past. A staged place that the group no longer has is then known to have ended.
func (k *restoreKeeper) noteEnded() {
	for stored := range k.keysOf(stagedAttachments.all(), func(key, row []byte) bool { return len(row) > 0 && isPlace(key, row) }) {
		key, id := stored[1+8:], lastNumber(stored[:1+8])
		record, _ := k.store.Get(k.key(stagedRecords, key))
		token := k.keys.orCurrent(key, record).Created
		if token != k.keys.current(key).Created || k.keys.noteOf(key, id).ended {
			row, _ := k.store.Get(stored)
			in := Reader{Rest: row}
			k.store.Put(stored, note{state: in.Number(), ended: true}.encode())
		}
	}
}

// noteForgotten is for just before the staged state is installed.
func (k *restoreKeeper) noteForgotten() {
	for stored := range k.keysOf(attachments.all(), isPlace) {
		if _, kept := k.store.Get(k.key(stagedAttachments, stored[1:])); !kept {
			name, id, _ := queueOf(stored)
			l, _ := k.leases.find(id)
			k.graces.note(name, l.ttl)
		}
	}
}
