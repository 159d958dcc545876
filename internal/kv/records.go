package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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
func (k *recordKeeper) current(key []byte) record {
	encoded, _ := k.store.Get(k.key(records, key))
	return decodeRecord(encoded)
}

// latest returns a key's record or its tombstone.
func (k *recordKeeper) latest(key []byte) record {
	encoded, found := k.store.Get(k.key(records, key))
	if !found {
		encoded, _ = k.store.Get(k.key(tombstones, key))
	}
	return decodeRecord(encoded)
}

// visitor is called for each live record until it returns false. The bytes belong to the store.
type visitor func(key []byte, found record) bool

func (k *recordKeeper) eachCurrent(key, end []byte, visit visitor) {
	if !k.withinLimit() {
		return
	}
	if len(end) == 0 {
		if found := k.current(key); k.endings.liveAt(&found, k.meta.index) {
			visit(key, found)
		}
		return
	}
	k.scan(records.between(key, end), func(stored, encoded []byte) bool {
		found := decodeRecord(encoded)
		return k.withinLimit() && (!k.endings.liveAt(&found, k.meta.index) || visit(stored[1:], found))
	})
}

// set takes created only for a key that is not live.
func (k *recordKeeper) set(key []byte, before *record, value []byte, lease, created int64) {
	after := record{created: before.created, version: before.version + 1, lease: lease, owner: k.client, value: value}
	if !before.live() {
		after.created = created
	}
	k.write(key, before, &after)
}

func (k *recordKeeper) remove(key []byte, before record) {
	k.write(key, &before, &record{created: k.firstMoment().revision})
}

// write makes one change of the current request, or fails the request if it has made too many.
func (k *recordKeeper) write(key []byte, before, after *record) {
	if k.meta.audited && !k.audit.admits(key) {
		return
	}
	size := changeSize(key, before.encoded, after.value)
	if size > k.roomForChanges() {
		k.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		return
	}
	if after.size(key) > before.size(key) && k.crowded() { // a roll-back would leave the chunk split
		k.fail(pb.Error_ERROR_NO_SPACE)
		return
	}
	if k.request.changeBytes += size; !k.rationing {
		k.request.room -= size / responseWeight
	}
	k.store.Charge(itemWork + size/copiedBytesPerWork)
	k.expectChanges(size)
	after.written = k.firstMoment()
	after.written.step += int64(len(k.request.pending))
	after.shortcuts = before.appendShortcuts(reuse(k.rowBuffer), after.written.revision)
	k.rowBuffer = after.appendHead(after.shortcuts)
	c := k.appendChange(key, before.encoded, k.rowBuffer[len(after.shortcuts):], after.value)
	k.request.pending = append(k.request.pending, c)
	after.encoded = c.after
	k.replace(key, before, after)
}

// replace changes a key's record in the store, with all that follows from it.
// Swapping before and after undoes it.
func (k *recordKeeper) replace(key []byte, before, after *record) {
	if after.live() {
		k.store.Put(k.key(records, key), after.encoded)
	} else if before.live() {
		k.store.Delete(k.key(records, key))
	}
	if after.tombstone() {
		k.store.Put(k.key(tombstones, key), after.encoded)
	} else if before.tombstone() {
		k.store.Delete(k.key(tombstones, key))
	}
	if before.lease != after.lease {
		if before.lease != 0 {
			k.detach(key, before.lease)
		}
		if after.lease != 0 {
			k.store.Put(k.key(attachments, key, after.lease), nil)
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
		if k.history.remember(k.request.pending, first); first.step == 0 {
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
		before, after := decodeRecord(c.before), decodeRecord(c.after)
		k.replace(c.key, &after, &before)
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
		if encoded, found := k.store.Get(key); found && decodeRecord(encoded).written == n.at {
			k.store.Delete(key)
		}
	}
}

func (k *recordKeeper) clearTombstones() { k.drop(tombstones.all()) }

func (k *recordKeeper) clearAttachments() { k.drop(attachments.all()) }
