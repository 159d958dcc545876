package kv

import (
	"bytes"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The limits of audit trails. Each trail has room of its own, outside the quota.
const (
	maxTrails, maxAuditedPrefix   = 16, 256
	minTrailBytes, maxTrailsBytes = 1 << 20, 1 << 30
	minKeepMillis, maxKeepMillis  = 1000, 100 * 365 * 24 * 3600 * 1000
	// auditedValueBytes is how much of a value a record keeps.
	auditedValueBytes = 1 << 10
)

// auditor owns the audit trails. Their records are in audit_rows.go, and their expiry in audit_votes.go.
//
// Invariant: each change to an audited key has a record, written by the same request, or its time lies in a gap that the trail reports.
// Restored: only a reset changes keys in another way, or loses rows, and it then appends a gap.
type auditor struct {
	*transaction
	endings *endingKeeper
	// label is the current request's, or nil.
	label *pb.AuditLabel
	// loaded is nil until the call needs it.
	loaded *pb.AuditTrails
}

func (a *auditor) begin() { a.label, a.loaded = nil, nil }

// labelRead gives the current read a label with the time, unless it has one. That holds until the next request.
func (a *auditor) labelRead() *pb.AuditLabel {
	if a.label == nil {
		a.label = a.host.Time()
	}
	return a.label
}

// takeLabel returns a request of a batch without its label, which holds until the next.
func (a *auditor) takeLabel(request []byte) (rest []byte) {
	a.label, rest = SplitLabel(request)
	return rest
}

// trailsKey is beside the meta, whose chunk every entry proves anyway.
func (a *auditor) trailsKey() []byte { return a.key(metadata, []byte("audit")) }

func (a *auditor) trails() *pb.AuditTrails {
	if a.loaded != nil && !a.reading { // the two runs of a read share nothing
		return a.loaded
	}
	if a.loaded = new(pb.AuditTrails); a.meta.audited {
		if row, _ := a.store.Get(a.trailsKey()); a.loaded.UnmarshalVT(row) != nil {
			a.loaded.Reset()
		}
	}
	return a.loaded
}

func (a *auditor) save() {
	all := a.trails()
	all.Trails = slices.DeleteFunc(all.Trails, func(t *pb.AuditTrail) bool { return t.Disabled && t.Bytes <= 0 })
	if a.meta.audited = len(all.Trails) > 0; !a.meta.audited {
		a.store.Delete(a.trailsKey())
		return
	}
	row, _ := all.MarshalVT()
	a.store.Put(a.trailsKey(), row)
}

// trailOf returns the trail whose prefix a key has, or nil.
func (a *auditor) trailOf(key []byte) *pb.AuditTrail {
	for _, t := range a.trails().Trails {
		if bytes.HasPrefix(key, t.Prefix) {
			return t
		}
	}
	return nil
}

func isRecording(t *pb.AuditTrail) bool { return t != nil && !t.Disabled }

// admits fails a request that would change an audited key, and has no label.
func (a *auditor) admits(key []byte) bool {
	if a.label == nil && isRecording(a.trailOf(key)) {
		a.fail(pb.Error_ERROR_UNLABELLED)
		return false
	}
	return true
}

// admitsAll is admits for all the keys of a lease or a range at once: a later slice would be too late to ask who deleted them.
// under returns the rows of those that have a prefix. An approximate replay finds keys that have left a lease. It may go by the
// others alone, since it stops at any ending.
func (a *auditor) admitsAll(under func(prefix []byte) span) bool {
	holdsKeys := func(t *pb.AuditTrail) bool { return isRecording(t) && a.holdsRows(under(t.Prefix)) }
	if a.label == nil && a.meta.audited && slices.ContainsFunc(a.trails().Trails, holdsKeys) && !a.approximate() {
		a.fail(pb.Error_ERROR_UNLABELLED)
		return false
	}
	return true
}

// cause is for an ending that the current request begins.
func (a *auditor) cause() *cause {
	c := &cause{kind: a.request.deletion, name: a.label.GetName(), address: a.label.GetAddress()}
	if a.slicing() {
		c.millis, c.earlier = a.label.GetMillis(), a.label.GetEarlier()
	}
	return c
}

// relabel makes a later slice's record tell of the request that began the ending. That applied no later than the slice.
func (c *cause) relabel(r *pb.AuditRecord) {
	l := r.Label
	if r.Kind, l.Name, l.Address = c.kind, c.name, c.address; c.millis != 0 && c.millis < l.Millis {
		l.Millis, l.Earlier, l.Later = c.millis, c.earlier, l.Latest()-c.millis
	}
}

// record takes the changes of the revision that has just been made.
func (a *auditor) record(changes []Change) {
	if a.label != nil && a.meta.audited {
		a.aside(int64(len(changes)), func() { a.appendChanges(changes) })
	}
}

func (a *auditor) appendChanges(changes []Change) {
	for _, c := range changes {
		t := a.trailOf(c.Key)
		if !isRecording(t) {
			continue
		}
		before, after := DecodeRecord(c.Before), DecodeRecord(c.After)
		r := &pb.AuditRecord{Label: a.stamp(t, a.meta.index), Old: auditValue(&before), New: auditValue(&after), Lease: after.Lease}
		if !after.Live() {
			r.Kind, r.Lease = a.request.deletion, before.Lease
		}
		if e := a.request.ending; e != nil {
			if r.Index = uint64(e.next.Revision); e.cause != nil && e.next.Step > 0 {
				e.cause.relabel(r)
			}
		}
		if a.approximate() && hasNoValue(&before) {
			r.Old = &pb.AuditValue{Size: -1}
		}
		a.append(t, c.Key, r)
	}
	a.save()
}

// stamp returns the label for a trail's next record, whose request has applied by an index. A request that was
// held up, and overtaken by the last one, applies no earlier than that. So a gap that begins there has all that came later.
// A label that was made after the last is believed, or one wrong clock would spoil all later times.
func (a *auditor) stamp(t *pb.AuditTrail, index int64) *pb.AuditLabel {
	l := a.label
	stamp := &pb.AuditLabel{Millis: l.Millis, Earlier: l.Earlier, Later: l.Later, Name: l.Name, Address: l.Address}
	if l.Index != 0 && l.Index < t.LastIndex && l.Earliest() < t.LastMillis {
		stamp.Millis = max(l.Millis, t.LastMillis)
		stamp.Earlier, stamp.Later = stamp.Millis-t.LastMillis, max(l.Latest()-stamp.Millis, 0)
	} else if t.LastMillis = l.Earliest(); l.Index != 0 { // before format 5 there was none
		t.LastIndex = uint64(index)
	}
	return stamp
}

func auditValue(r *Record) *pb.AuditValue {
	if !r.Live() {
		return nil
	}
	return &pb.AuditValue{Head: r.Value[:min(len(r.Value), auditedValueBytes)], Size: int64(len(r.Value))}
}

// between makes a record for a span of time.
func between(kind pb.AuditKind, earliest, latest int64) *pb.AuditRecord {
	return &pb.AuditRecord{Kind: kind, Label: &pb.AuditLabel{Millis: earliest, Later: max(latest-earliest, 0)}}
}

// set checks everything first, since it cannot be rolled back.
func (a *auditor) set(r *pb.AuditSetRequest) *pb.AuditTrails {
	t := a.trailOf(r.Prefix)
	switch {
	case r.Disable && (t == nil || len(t.Prefix) != len(r.Prefix)):
		a.fail(pb.Error_ERROR_NOT_AUDITED)
	case !r.Disable && !a.hasRoomFor(r):
		a.fail(pb.Error_ERROR_INVALID_AUDIT)
	case a.label == nil:
		a.fail(pb.Error_ERROR_UNLABELLED)
	case a.slicing() && a.hasUnswept(r.Prefix): // which were deleted under the trail as it is
		a.fail(pb.Error_ERROR_BUSY)
	}
	if a.requireExact(); a.failed() || a.abandoned() {
		return nil
	}
	if t == nil {
		t = &pb.AuditTrail{Prefix: r.Prefix, Disabled: true}
		a.loaded.Trails = append(a.loaded.Trails, t)
	}
	switch {
	case !r.Disable:
		if t.KeepMillis, t.MaxBytes = min(r.KeepMillis, maxKeepMillis), r.MaxBytes; t.Disabled {
			a.append(t, nil, between(pb.AuditKind_AUDIT_KIND_UNAUDITED, t.LastMillis, a.label.Latest()))
			if overtaken := a.label.Index != 0 && a.label.Index < uint64(a.meta.index); overtaken && a.rules >= format.Rules8 {
				if t.UnsureIndex == 0 {
					t.UnsureMillis = a.label.Earliest()
				}
				t.UnsureIndex = uint64(a.meta.index) // see closeGap
			}
		}
		a.turn(t, pb.AuditKind_AUDIT_KIND_ENABLE)
	case !t.Disabled:
		a.turn(t, pb.AuditKind_AUDIT_KIND_DISABLE)
	}
	if r.Disable && r.Erase {
		t.MaxBytes = 0
		a.trim(t, 0)
	}
	a.save()
	return a.loaded
}

func (a *auditor) hasUnswept(prefix []byte) bool {
	end := afterPrefix(prefix)
	if end == nil {
		end = []byte{0}
	}
	_, unswept := a.endings.firstUnswept(0, prefix, end, nil)
	return len(unswept) > 0
}

// recording returns the requests that would start the trails that are recording.
func (a *auditor) recording() (all []*pb.AuditSetRequest) {
	for _, t := range a.trails().Trails {
		if isRecording(t) {
			all = append(all, &pb.AuditSetRequest{Prefix: t.Prefix, KeepMillis: t.KeepMillis, MaxBytes: t.MaxBytes})
		}
	}
	return all
}

func (a *auditor) turn(t *pb.AuditTrail, kind pb.AuditKind) {
	t.Disabled = kind == pb.AuditKind_AUDIT_KIND_DISABLE
	a.append(t, nil, &pb.AuditRecord{Kind: kind, Label: a.stamp(t, a.meta.index+1)})
}

func (a *auditor) hasRoomFor(r *pb.AuditSetRequest) bool {
	others, room := 0, int64(maxTrailsBytes)
	for _, t := range a.trails().Trails {
		if bytes.Equal(t.Prefix, r.Prefix) {
			continue
		}
		if bytes.HasPrefix(t.Prefix, r.Prefix) || bytes.HasPrefix(r.Prefix, t.Prefix) {
			return false
		}
		others, room = others+1, room-max(t.MaxBytes, t.Bytes)
	}
	return others < maxTrails && len(r.Prefix) <= maxAuditedPrefix && r.KeepMillis >= minKeepMillis && minTrailBytes <= r.MaxBytes && r.MaxBytes <= room
}

// eraSlack is by how many seconds an era may be below the time at which it was chosen.
const eraSlack = 3

// openEpoch is a reset's part. What an epoch loses came after a trail's last record, unless the state was not whole.
func (a *auditor) openEpoch(e *pb.Epoch, whole bool) {
	if !whole {
		a.recount()
	}
	if whole && !e.Lossy || len(a.trails().Trails) == 0 {
		return
	}
	kind := pb.AuditKind_AUDIT_KIND_LOST
	if e.RollCall {
		kind = pb.AuditKind_AUDIT_KIND_ROLL_CALL
	}
	opened := int64(timeline.Era(e.Epoch)+eraSlack) - int64(a.limits.Succession)*timeline.Lead
	a.aside(maxTrails, func() {
		for _, t := range a.loaded.Trails {
			since := t.LastMillis
			if !whole {
				since = 0
			}
			a.append(t, nil, between(kind, since, opened*1000))
		}
		a.save()
	})
}

// now returns nil unless the time is needed, and known.
func (a *auditor) now() *pb.AuditLabel {
	if !a.meta.audited || a.host.Time == nil {
		return nil
	}
	return a.host.Time()
}

// timed labels this replica's votes to end leases, since nobody reads their response.
func (a *auditor) timed(votes []byte) []byte {
	if now := a.now(); now != nil {
		now.Index = uint64(a.meta.index)
		return WithLabel(votes, now)
	}
	return votes
}
