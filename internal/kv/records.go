package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// recordKeeper owns the keys: their records, their tombstones and their attachments to leases. Every
// change of a request goes through write, and then through commit or rollBack.
type recordKeeper struct {
	*transaction
	accounts *accountKeeper
	history  *historyKeeper
	endings  *endingKeeper
	audit    *auditor
	leases   *leaseKeeper
}

// current returns a key's record if it is live. Like all that comes from the
// store, its bytes last until the next write.
func (k *recordKeeper) current(key []byte) Record {
	encoded, _ := k.store.Get(k.key(records, key))
	return DecodeRecord(encoded)
}

// latest returns a key's record or its tombstone.
func (k *recordKeeper) latest(key []byte) Record {
	encoded, found := k.store.Get(k.key(records, key))
	if !found {
		encoded, _ = k.store.Get(k.key(tombstones, key))
	}
	return DecodeRecord(encoded)
}

// visitor is called for each live record until it returns false. The bytes belong to the store.
type visitor func(key []byte, found Record) bool

func (k *recordKeeper) eachCurrent(key, end []byte, visit visitor) {
	if !k.withinLimit() {
		return
	}
	if len(end) == 0 {
		if found := k.current(key); k.endings.liveAt(key, &found, k.meta.index) {
			visit(key, found)
		}
		return
	}
	k.scan(records.between(key, end), func(stored, encoded []byte) bool {
		found := DecodeRecord(encoded)
		return k.withinLimit() && (!k.endings.liveAt(stored[1:], &found, k.meta.index) || visit(stored[1:], found))
	})
}

// set takes created only for a key that is not live.
func (k *recordKeeper) set(key []byte, before *Record, value []byte, lease, created int64) {
	after := Record{Created: before.Created, Version: before.Version + 1, Lease: lease, Owner: k.client, Value: value}
	if !before.Live() {
		after.Created = created
	}
	k.write(key, before, &after)
}

func (k *recordKeeper) remove(key []byte, before Record) {
	k.write(key, &before, &Record{Created: k.firstMoment().Revision})
}

// write makes one change of the current request, or fails the request if it has made too many.
func (k *recordKeeper) write(key []byte, before, after *Record) {
	if k.meta.audited && !k.audit.admits(key) {
		return
	}
	size := changeSize(key, before.Encoded, after.Value)
	if size > k.roomForChanges() {
		k.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		return
	}
	if after.Size(key) > before.Size(key) && k.crowded() { // a roll-back would leave the chunk split
		k.fail(pb.Error_ERROR_NO_SPACE)
		return
	}
	if k.request.changeBytes += size; !k.rationing {
		k.request.room -= size / responseWeight
	}
	k.store.Charge(itemWork + size/copiedBytesPerWork)
	k.expectChanges(size)
	after.Written = k.firstMoment()
	after.Written.Step += int64(len(k.request.pending))
	after.Shortcuts = before.AppendShortcuts(reuse(k.rowBuffer), after.Written.Revision)
	k.rowBuffer = after.AppendHead(after.Shortcuts)
	c := k.appendChange(key, before.Encoded, k.rowBuffer[len(after.Shortcuts):], after.Value)
	k.request.pending = append(k.request.pending, c)
	after.Encoded = c.After
	k.replace(key, before, after)
}

// replace changes a key's record in the store, with all that follows from it.
// Swapping before and after undoes it.
func (k *recordKeeper) replace(key []byte, before, after *Record) {
	if after.Live() {
		k.store.Put(k.key(records, key), after.Encoded)
	} else if before.Live() {
		k.store.Delete(k.key(records, key))
	}
	if after.Tombstone() {
		k.store.Put(k.key(tombstones, key), after.Encoded)
	} else if before.Tombstone() {
		k.store.Delete(k.key(tombstones, key))
	}
	if before.Lease != after.Lease {
		if before.Lease != 0 {
			k.detach(key, before.Lease)
		}
		if after.Lease != 0 {
			k.store.Put(k.key(attachments, key, after.Lease), nil)
		}
	}
	k.accounts.countRecords(key, before, after)
}

func (k *recordKeeper) detach(key []byte, lease int64) {
	k.store.Delete(k.key(attachments, key, lease))
}

// commit makes a revision of the request's changes, if it has any. A later slice of an ending only adds to one.
func (k *recordKeeper) commit() {
	if len(k.request.pending) > 0 {
		first := k.firstMoment()
		if k.history.remember(k.request.pending, first); first.Step == 0 {
			k.history.addRevision(k.changes[k.request.changesBefore:])
		}
		k.audit.record(k.request.pending)
	}
	if e := k.request.ending; e != nil {
		k.history.savePage() // the pages of later slices must follow it at once
		k.endings.commitSlice(e)
	}
	k.forgetPending()
}

func (k *recordKeeper) rollBack() {
	for _, c := range slices.Backward(k.request.pending) {
		before, after := DecodeRecord(c.Before), DecodeRecord(c.After)
		k.replace(c.Key, &after, &before)
	}
	k.changes = k.changes[:k.request.changesBefore]
	k.forgetPending()
}

// trimHistory drops the oldest revisions, and the tombstones of the deletions in them.
func (k *recordKeeper) trimHistory() {
	if k.salvage != nil {
		k.salvage.trimHistory()
	} else {
		k.dropTombstones(k.history.trim())
	}
}

func (k *recordKeeper) dropTombstones(deletions []historyItem) {
	for _, n := range deletions {
		key := k.key(tombstones, n.key)
		if encoded, found := k.store.Get(key); found && DecodeRecord(encoded).Written == n.at {
			k.store.Delete(key)
		}
	}
}

func (k *recordKeeper) clearTombstones() { k.drop(tombstones.all()) }

func (k *recordKeeper) clearAttachments() { k.drop(attachments.all()) }
