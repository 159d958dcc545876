package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// An ending is the one revision in which a lease ends, or a range is deleted, that has so many keys that other requests would wait for
// them. The keys that are left are *unswept*. No request sees them, and later slices delete them as further steps of that revision: see slices.go.
// A write of such a key has it swept first. Whatever needs its event waits for its slice: a watch, an audit trail and a backup.
//
// Invariant: a lease's ending has a lease with a TTL of zero, and the meta says whether there are any endings.
// Restored: a repair finishes every ending.
type ending struct {
	// lease is zero for a range. from and end are then what is left of that, and payer is the client that deleted it.
	lease     int64
	from, end []byte
	payer     Owner
	// next is the moment of the next deletion.
	next     Moment
	finished bool
	// cause is what began it, whoever deletes a later slice. It is nil if that was before format 7.
	cause *cause
}

// cause is what an audit trail says of an ending's keys. Its time is zero if it had none.
type cause struct {
	kind            pb.AuditKind
	name, address   []byte
	millis, earlier int64
}

// covers reports whether an ending deletes a record, unless an earlier one has.
func (e *ending) covers(key []byte, r *Record) bool {
	if e.lease != 0 {
		return r.Lease == e.lease
	}
	return r.Live() && r.Written.Revision <= e.next.Revision && InRange(key, e.from, e.end)
}

// rows are those that may be of its unswept keys. Each is a prefix and a key.
func (e *ending) rows() (all span, prefix []byte) {
	if e.lease != 0 {
		all = attachments.under(e.lease)
		return all, all.from
	}
	return records.between(e.from, e.end), records.all().from
}

// endingKeeper owns the rows of endings. The reaper deletes their keys.
type endingKeeper struct{ *transaction }

// endingRows lie beside the meta, whose chunk every entry proves anyway.
func endingRows() span {
	from := append(metadata.append(nil), "ending"...)
	return span{from, afterPrefix(from)}
}

// key puts the ranges first, oldest first.
func (e *ending) key() []byte {
	if e.lease != 0 {
		return leases.append(endingRows().from, e.lease)
	}
	return records.append(endingRows().from, e.next.Revision)
}

func (e *ending) encode() []byte {
	row := AppendNumbers(nil, e.next.Revision, e.next.Step)
	if e.lease == 0 {
		row = AppendNumbers(AppendBytes(AppendBytes(row, e.from), e.end), int64(e.payer))
	}
	if c := e.cause; c != nil {
		if row = AppendBytes(AppendBytes(AppendNumbers(row, int64(c.kind)), c.name), c.address); c.millis != 0 {
			row = AppendNumbers(row, c.millis, c.earlier)
		}
	}
	return row
}

func (k *endingKeeper) load() (all []ending) {
	rows := endingRows()
	k.scan(rows, func(key, row []byte) bool {
		in := Reader{Rest: bytes.Clone(row)}
		e := ending{lease: lastNumber(key), next: Moment{Revision: in.Number(), Step: in.Number()}}
		if len(key) > len(rows.from) && table(key[len(rows.from)]) == records {
			e.lease, e.next.Revision, e.from, e.end, e.payer = 0, e.lease, in.Bytes(), in.Bytes(), Owner(in.Number())
		}
		if in.More() {
			if e.cause = (&cause{kind: pb.AuditKind(in.Number()), name: in.Bytes(), address: in.Bytes()}); in.More() {
				e.cause.millis, e.cause.earlier = in.Number(), in.Number()
			}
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

// onlyLeasesEnd reports whether an entry is an earlier program's, and finds no range ending. Its requests must not look for one then,
// or they would be charged more than they were. It comes before the entry's run, whose charges depend on every access.
func (k *endingKeeper) onlyLeasesEnd(e *Entry) bool {
	if e.Rules != format.Unsliced || len(e.Batches) == 0 || k.store.Incomplete() {
		return false
	}
	from := records.append(endingRows().from)
	return !k.holdsRows(span{from, afterPrefix(from)})
}

func (k *endingKeeper) ranges() []ending {
	if k.rangeless {
		return nil
	}
	all, count := k.all(), 0
	for count < len(all) && all[count].lease == 0 {
		count++
	}
	return all[:count]
}

// ofKey returns the earliest ending that covers a record, or nil.
func (k *endingKeeper) ofKey(key []byte, r *Record) *ending {
	if !k.meta.sweeping {
		return nil
	}
	earliest, ranges := k.of(r.Lease), k.ranges()
	for i := range ranges {
		if e := &ranges[i]; e.covers(key, r) && (earliest == nil || e.next.Revision < earliest.next.Revision) {
			earliest = e
		}
	}
	return earliest
}

// owns reports whether a record is among an ending's unswept ones.
func (k *endingKeeper) owns(e *ending, key []byte, r *Record) bool {
	earliest := k.ofKey(key, r)
	return e.covers(key, r) && (earliest == nil || e.next.Revision <= earliest.next.Revision)
}

// wentWithRange reports whether a key that is attached to a lease was deleted in a range. It reads the key only if it may be.
func (k *endingKeeper) wentWithRange(key []byte) bool {
	if !slices.ContainsFunc(k.ranges(), func(e ending) bool { return InRange(key, e.from, e.end) }) {
		return false
	}
	encoded, _ := k.store.Get(k.key(records, key))
	found := DecodeRecord(encoded)
	e := k.ofKey(key, &found)
	return e != nil && e.lease == 0
}

// liveAt reports whether a record is live, and no ending had deleted it by a revision.
func (k *endingKeeper) liveAt(key []byte, r *Record, revision int64) bool {
	if !k.meta.sweeping || !r.Live() {
		return r.Live()
	}
	e := k.ofKey(key, r)
	live := e == nil || revision < e.next.Revision
	k.request.mayGetCheaper = k.request.mayGetCheaper || !live
	return live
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
	if e.next.Step += int64(len(k.request.pending)); e.finished {
		k.remove(e)
	} else {
		k.store.Put(e.key(), e.encode())
	}
	k.meta.sweeping = k.holdsRows(endingRows())
}

func (k *endingKeeper) remove(e *ending) { k.store.Delete(e.key()) }

func (k *endingKeeper) clear() {
	if k.meta.sweeping {
		k.drop(endingRows())
	}
	k.meta.sweeping = false
}

// unswept returns the first unswept key of an ending in each of some parts of a client's range.
func (k *endingKeeper) unswept(e ending, first, end []byte, p bounds) (keys [][]byte) {
	rows, prefix := e.rows()
	if asked := records.between(first, end); e.lease == 0 && bytes.Compare(asked.to, rows.to) < 0 {
		rows.to = asked.to
	}
	for from := slices.MaxFunc([][]byte{first, e.from}, bytes.Compare); ; {
		var key []byte
		k.scan(span{slices.Concat(prefix, from), rows.to}, func(stored, row []byte) bool {
			if found := DecodeRecord(row); e.lease != 0 || e.covers(stored[1:], &found) {
				key = bytes.Clone(stored[len(prefix):])
			}
			return key == nil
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
