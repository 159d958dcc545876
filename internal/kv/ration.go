package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Every replica applies every entry, and again at each replay, so an entry's time
// and memory must be bounded whatever it holds.
//
// Work is counted in one place, the store's meter. The store charges each access by
// the bytes that it hashes and copies. This package adds what happens outside the
// store: decoding (admit), responses (reserve, chargeResponse), changes (write) and sorting (prune).
// Loops whose length a client controls call spend, which stops them at the limit.
//
// There are three limits:
//
//   - One request may have Limits.Work, and ResponseBytes or maxChangeBytes. If it needs
//     more, it is rolled back and refused with ERROR_TOO_MUCH_WORK.
//   - Once an entry has spent its share, each further request gets a ration: enough for
//     a few keys, so that one greedy client does not shut out the rest. What needs more
//     is refused with ERROR_BUSY, and succeeds when it is retried early in an entry.
//   - Rations add up, and one access can overshoot a ration by a large chunk. So an
//     entry that reaches its ceiling refuses the rest of its requests unexecuted.
//
// Entries that are ordered before the first of them has been applied form a run. A run has one
// share more than an entry, and one ceiling, so that the queue of committed entries is bounded too.
//
// Reads have one share for each tick, not each batch, since hundreds of batches
// may wait together. They are not in the log, so that need not be deterministic.
const (
	rationWork  = 1024
	rationBytes = 4 << 10
)

// What things cost outside the store, in units of about one key visited by a scan.
const (
	// itemWork is for making an item of a response, or a change.
	itemWork            = 8
	copiedBytesPerWork  = 64
	decodedBytesPerWork = 16
	// Sorting, and the check of a transaction for duplicates, compare many pairs of keys.
	comparisonsPerWork   = 4
	comparedBytesPerWork = 1024
	// Only the last cachedPasses of a sort find their keys in the processor's caches.
	cachedPasses, missWork = 14, 2
)

// expense is an amount of work and bytes: either a limit, or what has been spent.
type expense struct{ work, bytes int64 }

// validationWork is the charge for decoding and validating a request of a size.
func validationWork(r *pb.Request, size int) int64 {
	parts, writes := countParts(r.GetTxn())
	writes = min(writes, MaxNestedOps)
	duplicates := writes*writes/2/comparisonsPerWork + writes*int64(size)/2/comparedBytesPerWork
	return int64(size/decodedBytesPerWork) + parts*itemWork + duplicates
}

// countParts returns a transaction's comparisons and operations at all depths, and how many of them write.
func countParts(r *pb.TxnRequest) (parts, writes int64) {
	parts = int64(len(r.GetCompare()) + len(r.GetSuccess()) + len(r.GetFailure()))
	for _, ops := range [...][]*pb.Op{r.GetSuccess(), r.GetFailure()} {
		for _, op := range ops {
			if nested := op.GetTxn(); nested != nil {
				nestedParts, nestedWrites := countParts(nested)
				parts, writes = parts+nestedParts, writes+nestedWrites
			} else if op.GetRange() == nil {
				writes++
			}
		}
	}
	return parts, writes
}

// meter is what a transaction has spent, beside the work that the store counts.
type meter struct {
	share      expense
	spentBytes int64 // on responses and sessions
	inherited  int64 // work of the entries before this one
	rationing  bool  // the share was spent before the current request
	inDebt     bool  // the current client is over its budget: see budget.go
	margins
}

// work returns what the entry, or this tick's reads, have been charged so far.
func (tx *transaction) work() int64 {
	if tx.store.Incomplete() {
		return 2 * tx.store.Work() // see margins.go
	}
	return tx.store.Work()
}

// requestWork returns what the current request has been charged so far.
func (tx *transaction) requestWork() int64 { return tx.work() - tx.request.workBefore }

// spend charges the request for work outside the store, and reports whether it may go on.
func (tx *transaction) spend(work int) bool {
	tx.store.Charge(int64(work))
	if tx.requestWork() > tx.request.maxWork {
		tx.workDecided = true
		tx.fail(pb.Error_ERROR_TOO_MUCH_WORK)
	}
	return !tx.failed()
}

// withinLimit reports whether the request may go on, after what it has done in the store.
func (tx *transaction) withinLimit() bool { return tx.spend(0) }

// reserve takes room in the response for one item, and reports whether there was any.
func (tx *transaction) reserve(bytes int) bool {
	tx.request.room -= int64(KeyOverhead + bytes)
	if tx.request.room < 0 {
		tx.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		return false
	}
	return tx.spend(itemWork)
}

// chargeResponse is for encoding a response, hashing it and copying it out.
func (tx *transaction) chargeResponse(size int) {
	tx.store.Charge(int64(2 * size / copiedBytesPerWork))
}

// maxChangeBytes bounds the changes of one request, as changeSize counts them.
// They are in memory on every replica at once, and then again as history.
func (l *Limits) maxChangeBytes() int64 { return responseWeight * l.ResponseBytes }

// responseWeight is about how much memory a byte of a response takes while the response
// is built. At that rate a request's changes and its response draw on the same room.
const responseWeight = 4

// sliceWork is what an entry spends on work that can wait, before it leaves the rest to later entries.
func (l *Limits) sliceWork() int64 { return l.ShareWork / 8 }

// ceiling leaves room for the largest request after a whole share, and a second share for rations.
func (l *Limits) ceiling() expense {
	return expense{2*l.ShareWork + l.Work, 2*l.ShareBytes + l.maxChangeBytes()}
}

// expectedWork is more than any correct entry or batch of reads can need. The factor is
// for roll-backs and for the upkeep of history and sessions, which no request can stop.
func (tx *transaction) expectedWork() int64 { return 4*tx.limits.ceiling().work + tx.store.Size()/64 }

// joinRun makes an entry the first of a run, or has it inherit what the run has spent beyond a share.
func (tx *transaction) joinRun(queued bool) {
	if tx.meta.runWork = min(max(tx.meta.runWork, 0), 2*tx.limits.ceiling().work); !queued {
		tx.meta.runWork = 0
	}
	tx.inherited = max(tx.meta.runWork-tx.limits.ShareWork, 0)
}

// chargeRun adds an entry's work to its run's. Ordinary entries round down to nothing. One huge
// entry counts for no more than a request, so that small requests behind it still get their rations.
func (tx *transaction) chargeRun() {
	grain := tx.limits.ShareWork/128 + 1
	tx.meta.runWork += min(tx.work(), tx.limits.Work) / grain * grain
}

func (tx *transaction) hasSpent(limit expense) bool {
	if tx.inherited+tx.work() > limit.work {
		tx.workDecided = true
		return true
	}
	spent := tx.spentBytes+tx.withMargin(int64(len(tx.changes))) > limit.bytes
	if spent {
		tx.onBytesDecided()
	}
	return spent
}

func (tx *transaction) shareIsSpent() bool { return tx.hasSpent(tx.share) }

// isPlainRenewal reports whether a request is exempt from the ceiling and from its name's budget. A renewal
// outside a session is: it touches only the small rows of leases, and a lock may depend on it.
func isPlainRenewal(r *pb.Request, size int) bool {
	return r.GetLeaseRenew() != nil && r.Session == nil && size <= MaxRenewalBytes
}

// ration lowers the current request's limits if the entry's share is spent, and reports whether the
// request may run.
func (tx *transaction) ration(r *pb.Request) bool {
	if !tx.rationing {
		return true
	}
	tx.request.maxWork, tx.request.room = rationWork, rationBytes
	// An entry that has only inherited its lack may do ordinary work, well below what chargeRun counts.
	// Otherwise one client's costly requests, one after another, would shut out all larger transactions.
	if tx.inherited > 0 && !tx.inDebt {
		tx.request.maxWork = max(rationWork, tx.share.work/256-tx.work())
	}
	// These cannot be stopped part of the way.
	if r.GetHistory() != nil || r.GetBackup() != nil || r.GetMirror() != nil || r.GetRestore() != nil {
		tx.fail(pb.Error_ERROR_BUSY)
	}
	return !tx.failed()
}

// crowded reports that the store is nearly out of slots, whatever the settings allow. It is then as full as by its quota, and sheds history.
func (tx *transaction) crowded() bool { return tx.store.Chunks() > tx.limits.chunks }
