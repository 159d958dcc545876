package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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
	next     Moment
	finished bool
	// cause is what began it, whoever deletes a later slice. It is nil if that was before format 7.
	cause *cause
}

// cause is what an audit trail says of the keys that go with a lease.
type cause struct {
	kind          pb.AuditKind
	name, address []byte
}

// endingKeeper owns the rows of endings. The reaper deletes their keys.
type endingKeeper struct{ *transaction }

// endingRows lie beside the meta, whose chunk every entry proves anyway.
func endingRows() span {
	from := append(metadata.append(nil), "ending"...)
	return span{from, afterPrefix(from)}
}

func endingKey(lease int64) []byte { return leases.append(endingRows().from, lease) }

func (k *endingKeeper) load() (all []ending) {
	k.scan(endingRows(), func(key, row []byte) bool {
		in := Reader{Rest: row}
		e := ending{lease: lastNumber(key), next: Moment{Revision: in.Number(), Step: in.Number()}}
		if in.More() {
			e.cause = &cause{pb.AuditKind(in.Number()), bytes.Clone(in.Bytes()), bytes.Clone(in.Bytes())}
		}
		all = append(all, e)
		return true
	})
	return all
}

// all returns them in the order of their leases. It touches the store only if there are any.
func (k *endingKeeper) all() []ending {
	if k.meta.sweeping && k.request.endings == nil {
		k.request.endings = k.load()
	}
	return k.request.endings
}

func (k *endingKeeper) of(lease int64) *ending {
	if !k.meta.sweeping || lease == 0 {
		return nil
	}
	all := k.all()
	if i, found := slices.BinarySearchFunc(all, lease, func(e ending, id int64) int { return cmp.Compare(uint64(e.lease), uint64(id)) }); found {
		return &all[i]
	}
	return nil
}

// liveAt reports whether a record is live, and its lease had not ended by a revision.
func (k *endingKeeper) liveAt(r *Record, revision int64) bool {
	if !k.meta.sweeping || !r.Live() {
		return r.Live()
	}
	e := k.of(r.Lease)
	return e == nil || revision < e.next.Revision
}

// awaitSweep fails a request that needs the rows of a lease to be gone, if it has ended.
func (k *endingKeeper) awaitSweep(lease int64) {
	if k.of(lease) != nil {
		k.fail(pb.Error_ERROR_BUSY)
	}
}

// commitSlice is commit's part for a request that has an ending. Watchers get its events from history.
func (k *endingKeeper) commitSlice(e *ending) {
	k.unlisted = k.unlisted || e.next.Step == 0
	swept := int64(len(k.changes) - k.request.changesBefore)
	k.changes, k.sweptBytes, k.spentBytes = k.changes[:k.request.changesBefore], k.sweptBytes+swept, k.spentBytes+swept
	if e.finished {
		k.remove(e.lease)
	} else {
		row := AppendNumbers(nil, e.next.Revision, e.next.Step+int64(len(k.request.pending)))
		if c := e.cause; c != nil {
			row = AppendBytes(AppendBytes(AppendNumbers(row, int64(c.kind)), c.name), c.address)
		}
		k.store.Put(endingKey(e.lease), row)
	}
	k.meta.sweeping = k.holdsRows(endingRows())
}

func (k *endingKeeper) remove(lease int64) { k.store.Delete(endingKey(lease)) }

func (k *endingKeeper) clear() {
	if k.meta.sweeping {
		k.drop(endingRows())
	}
	k.meta.sweeping = false
}

// unswept returns the first unswept key of an ending in each of some parts of a client's range.
func (k *endingKeeper) unswept(e ending, first, end []byte, p bounds) (keys [][]byte) {
	attached := attachments.under(e.lease)
	for from := first; ; {
		var key []byte
		k.scan(span{slices.Concat(attached.from, from), attached.to}, func(stored, _ []byte) bool {
			key = bytes.Clone(bytes.TrimPrefix(stored, attached.from))
			return false
		})
		if len(key) == 0 || !InRange(key, first, end) {
			return keys
		}
		if p.hold(key) {
			keys = append(keys, key)
		}
		next := p.atOrBelow(key)
		if next += next % 2; next >= len(p) || bytes.Compare(p[next], key) <= 0 || len(keys) > 0 && k.requestWork() > k.limits.sliceWork() || !k.withinLimit() {
			return keys
		}
		from = p[next]
	}
}

// firstUnswept returns the first revision from start on that lacks events in some parts of a range, and their keys as
// unswept does. If there is none, it returns the revision after the latest.
func (k *endingKeeper) firstUnswept(start int64, first, end []byte, p bounds) (revision int64, keys [][]byte) {
	revision = k.meta.index + 1
	for _, e := range k.all() {
		if start <= e.next.Revision && e.next.Revision < revision && !k.failed() {
			if found := k.unswept(e, first, end, p); len(found) > 0 {
				revision, keys = e.next.Revision, found
			}
		}
	}
	return revision, keys
}
