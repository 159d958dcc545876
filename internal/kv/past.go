package kv

import (
	"bytes"

	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// rewind returns the record that a key had at a revision, given a later one.
func (k *historyKeeper) rewind(r Record, revision int64) Record {
	for r.Written.Revision > revision && k.spend(itemWork) {
		earlier := DecodeRecord(k.replacedAt(r.OldestChangeAfter(revision)))
		if !earlier.Written.Before(r.Written) {
			return Record{} // a corrupt chain, which must not loop
		}
		r = earlier
	}
	return r
}

// replacedAt returns the record that the change at a moment replaced.
func (k *historyKeeper) replacedAt(at Moment) (encoded []byte) {
	if pending := k.request.pending; at.Revision > k.meta.index && uint64(at.Step) < uint64(len(pending)) {
		return pending[at.Step].Before
	}
	k.eachItemFrom(at, func(n historyItem) bool {
		if n.at == at {
			encoded = n.before
		}
		return false
	})
	return encoded
}

// eachPast is eachCurrent as of a revision. A key that lived then is either live now or
// has a tombstone. So it visits the records, and the tombstones in each gap between them.
//
// Once onlyCounting holds, a key that has lived since the revision is visited as it is now, which
// spares a read of history for each.
func (k *recordKeeper) eachPast(key, end []byte, revision int64, onlyCounting func() bool, visit visitor) {
	k.history.savePage()
	going := k.withinLimit()
	offer := func(stored, encoded []byte) bool {
		found := DecodeRecord(encoded)
		if livedThen := found.Live() && found.Created <= revision; !livedThen || !onlyCounting() {
			found = k.history.rewind(found, revision)
		}
		going = k.withinLimit() && (!k.endings.liveAt(stored[1:], &found, revision) || visit(stored[1:], found))
		return going
	}
	// The next tombstone is remembered, so that a gap without one costs nothing.
	dead := tombstones.between(key, end)
	offerDeletedBefore := func(liveKey []byte) {
		if !going || dead.from == nil || liveKey != nil && string(liveKey) < string(dead.from[1:]) {
			return
		}
		rest := dead
		dead.from = nil
		k.scan(rest, func(stored, encoded []byte) bool {
			if liveKey != nil && string(stored[1:]) > string(liveKey) {
				dead.from = bytes.Clone(stored) // nothing watches the chunk after this visit
				return false
			}
			return offer(stored, encoded)
		})
	}
	k.scan(records.between(key, end), func(stored, encoded []byte) bool {
		offerDeletedBefore(stored[1:])
		return going && offer(stored, encoded)
	})
	offerDeletedBefore(nil)
}
