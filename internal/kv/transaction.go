package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// transaction is all that the parts of a [Machine] share: the store, its totals, the meter, and the changes so far.
// One lasts for a call, and runs its requests one after another. Nothing in it carries over to the next.
//
// Its methods are in this file, and in tables.go, meta.go, changes.go, ration.go and margins.go.
type transaction struct {
	store *merkle.Store
	host  *Host
	given *Limits

	// The call.
	limits Limits // as given, with the defaults
	// rules are the entry's. A call that is not in the log has the current ones.
	rules format.Rules
	meta  meta
	meter
	// salvage is nil unless the store has lost ranges. It then takes over each step that may meet one.
	salvage *salvage
	changes []byte // see changes.go
	// unlisted says that changes lacks the events of one of its revisions, and sweptBytes is their size: see endings.go.
	unlisted   bool
	sweptBytes int64
	rangeless  bool   // see endingKeeper.onlyLeasesEnd
	reading    bool   // so the store does not change
	counts     counts // see reread.go

	// The request.
	client   Owner  // zero if it has all rights
	named    Owner  // the same client, with its name in either case
	writable []byte // see kvapi/writable.go
	request  request
	response pb.Response
	spares   spares

	keyBuffer, rowBuffer []byte
}

// begin resets all but the meta.
func (tx *transaction) begin() {
	tx.store.StartMeter(nil, 0)
	tx.limits = tx.given.orDefaults()
	tx.meter = meter{share: expense{tx.limits.ShareWork, tx.limits.ShareBytes}}
	tx.salvage, tx.client, tx.rules, tx.rangeless, tx.request.endings = nil, 0, format.Current, false, nil
	tx.changes, tx.unlisted, tx.sweptBytes = reuse(tx.changes), false, 0
	tx.reading, tx.counts = false, counts{list: tx.counts.list[:0]}
}

// request is the state of the current request. A request writes directly to the store, and is
// rolled back if it then fails.
type request struct {
	failure pb.Error // the first; once set, results are thrown away
	room    int64    // left in the response
	copies  []byte   // backs the keys and values in the response
	// inSession says that a session will keep the response.
	inSession bool
	// released is as in [pb.Producer].
	released [][]byte
	// deletion is how an audit trail names the request's deletions.
	deletion pb.AuditKind
	// endings is nil until the request needs them. ending is nil unless its deletions are a slice of one.
	endings []ending
	ending  *ending
	// unsweptBytes is what the later slices of its own deletion will free.
	unsweptBytes int64
	// mayGetCheaper says that it has spent work for a passing reason: on unswept keys, or for want of the index's counts.
	mayGetCheaper bool
	// sweptKeys and maxSlice are for slices.go, and so is continues, which says that another operation follows the current one.
	sweptKeys, maxSlice int64
	continues           bool

	// See ration.go.
	workBefore, maxWork int64
	// padding is how much longer the response may have been: see margins.go.
	padding int64

	// The values that a rollback restores.
	changesBefore   int
	dataBytesBefore int64

	pending     []Change
	changeBytes int64 // the sum of their changeSize
}

func (tx *transaction) startRequest() {
	tx.request = request{
		deletion:        pb.AuditKind_AUDIT_KIND_DELETE,
		workBefore:      tx.work(),
		maxWork:         tx.limits.maxWorkFor(tx.client),
		room:            tx.limits.ResponseBytes,
		maxSlice:        tx.limits.SliceBytes,
		copies:          reuse(tx.request.copies),
		changesBefore:   len(tx.changes),
		dataBytesBefore: tx.meta.dataBytes,
		pending:         tx.request.pending[:0],
	}
	if tx.salvage != nil {
		tx.salvage.onRequest()
	}
}

func (tx *transaction) fail(code pb.Error) {
	if code == pb.Error_ERROR_TOO_MUCH_WORK && tx.rationing {
		code = pb.Error_ERROR_BUSY
	}
	if !tx.failed() {
		tx.request.failure = code
	}
}

func (tx *transaction) failed() bool { return tx.request.failure != pb.Error_ERROR_NONE }

// failAsCompacted refuses a read, and says from which revision on it can begin, if that is above the compacted one.
func (tx *transaction) failAsCompacted(readable int64) {
	if tx.fail(pb.Error_ERROR_COMPACTED); tx.request.failure == pb.Error_ERROR_COMPACTED {
		tx.response.CompactRevision = readable
	}
}

func (tx *transaction) lacksLabel() bool { return tx.request.failure == pb.Error_ERROR_UNLABELLED }

// keep makes bytes of the store last as long as the request. Only a write needs a copy for that.
func (tx *transaction) keep(data []byte) []byte {
	tx.store.Charge(int64(len(data) / copiedBytesPerWork))
	if tx.reading {
		return data
	}
	copies := tx.request.copies
	if len(data) > cap(copies)-len(copies) {
		// Earlier copies stay where they are, so there is nothing to move.
		copies = make([]byte, 0, max(len(data), 64<<10))
	}
	tx.request.copies = append(copies, data...)
	return slices.Clip(tx.request.copies[len(copies):])
}

// revision returns the revision that the request sees, which is the request's own new revision once
// it has written.
func (tx *transaction) revision() int64 {
	if len(tx.request.pending) > 0 {
		return tx.meta.index + 1
	}
	return tx.meta.index
}

// dataBytesAfter returns what counts against the quota once the request has had its whole effect.
func (tx *transaction) dataBytesAfter() int64 { return tx.meta.dataBytes - tx.request.unsweptBytes }

// firstMoment returns that of the current request's first change.
func (tx *transaction) firstMoment() Moment {
	if e := tx.request.ending; e != nil {
		return e.next
	}
	return Moment{Revision: tx.meta.index + 1}
}

// forgetPending lets go of the buffers that a large request outgrew.
func (tx *transaction) forgetPending() {
	if tx.request.pending = tx.request.pending[:0]; cap(tx.request.pending) > MaxTxnOps {
		tx.request.pending = nil
	}
}

// reuse empties a buffer, or drops it if a large request has made it too big to keep.
func reuse[T any](buffer []T) []T {
	if cap(buffer) > 4<<20 {
		return nil
	}
	return buffer[:0]
}
