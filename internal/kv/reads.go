package kv

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The log waits while a batch of reads runs. Limits on work bound that wait only on a machine of
// the expected speed, so reads, which need not be deterministic, are limited by the clock as well.
const (
	// A batch's further reads are rationed after readTurn, and refused unexecuted after another.
	readTurn = 250 * time.Millisecond
	// A read that takes over slowRead has spent the tick's share, however little work it counted.
	slowRead = time.Second
	// longestRead is when a read is stopped as too much work. The replica is about to give it up, and
	// after a timeout its client would have every other replica try the same.
	longestRead = 2500 * time.Millisecond
	// longestStep is the most that counts between two reports of progress. A pause of the whole
	// process says nothing about a read.
	longestStep = 100 * time.Millisecond
)

// readBatch is a machine that answers one batch of reads.
type readBatch struct {
	*Machine
	// proved is a copy of the meta: see proveMeta.
	proved meta
}

// answer is as [Machine.ReadBatch].
func (b *readBatch) answer(data []byte) (responses [][]byte) {
	var spent time.Duration
	lap := laps(b.Clock)
	for author, wrapped := range Requests(data) {
		responses = append(responses, b.read(wrapped, author, spent))
		took := lap()
		spent += min(took, readTurn) // so the reads behind one long read still get their rations
		if took > slowRead {
			b.spentReading.bytes = max(b.spentReading.bytes, b.tx.limits.readBytes+1)
			b.spentReadingCopy = b.spentReading
		}
	}
	return responses
}

// answerIfCheap is as [Machine.ReadIfCheap].
func (b *readBatch) answerIfCheap(data []byte) (responses [][]byte) {
	var spent time.Duration
	lap := laps(b.Clock)
	for author, wrapped := range Requests(data) {
		b.tx.request.failure = pb.Error_ERROR_NONE
		responses = append(responses, b.read(wrapped, author, readTurn))
		if spent += lap(); b.tx.request.failure == pb.Error_ERROR_BUSY || spent > readTurn {
			return nil
		}
	}
	return responses
}

// laps returns a function that returns the time since its last call.
func laps(clock func() time.Duration) func() time.Duration {
	if clock == nil {
		return func() time.Duration { return 0 }
	}
	last := clock()
	return func() time.Duration {
		before := last
		last = clock()
		return last - before
	}
}

// timeRead returns the meter's callback for one read, which stops the read after longestRead,
// or after readTurn if it waits for the chunks of a cold store.
// Reads of history and pages of a backup end early by themselves, and must not fail for being slow.
func (tx *transaction) timeRead(r *pb.Request) func() {
	if get := r.GetRange(); get != nil && len(get.RangeEnd) == 0 && get.Revision <= 0 {
		return tx.host.Progress // one access cannot be stopped
	}
	if tx.host.Clock == nil || r.GetHistory() != nil || r.GetBackup() != nil || r.GetMirror() != nil {
		return tx.host.Progress
	}
	var last, spent time.Duration
	misses := tx.store.Misses()
	return func() {
		if tx.host.Progress != nil {
			tx.host.Progress()
		}
		now := tx.host.Clock()
		if spent, last = spent+min(now-last, longestStep), now; spent > longestRead || spent > readTurn && tx.store.Misses() != misses {
			tx.request.maxWork = 0
		}
	}
}

// read answers one request of a batch that has already taken some time.
func (b *readBatch) read(wrapped []byte, author Author, spent time.Duration) []byte {
	tx := b.tx
	b.clearCall()
	b.proveMeta()
	if b.spentReading != b.spentReadingCopy {
		b.spentReading, b.spentReadingCopy = expense{}, expense{}
	}
	r, err := b.opener.Open(wrapped)
	tx.store.StartMeter(tx.timeRead(r), tx.expectedWork())
	tx.store.Charge(b.spentReading.work)
	tx.spentBytes, tx.share.bytes = b.spentReading.bytes, tx.limits.readBytes
	if spent >= readTurn {
		tx.share = expense{-1, -1}
	}
	if err == nil && spent >= 2*readTurn {
		err = pb.Error_ERROR_BUSY
	}
	if err == nil {
		err = b.admit(r, wrapped, author, true)
	}
	if err == nil && !ReadOnly(r) {
		err = pb.Error_ERROR_CHECKSUM // the request was queued as read-only, so it has been corrupted since
	}
	if err != nil {
		b.budget.chargeRead(r, tx.store.Work()-b.spentReading.work)
		return b.appendError(nil, err, wrapped)
	}
	reply := b.appendResponse(nil, b.executeRead(r), wrapped)
	b.budget.chargeRead(r, tx.store.Work()-b.spentReading.work)
	b.spentReading = expense{tx.store.Work(), tx.spentBytes + int64(len(reply))}
	b.spentReadingCopy = b.spentReading
	return b.confirm(reply, wrapped)
}

func (b *readBatch) executeRead(r *pb.Request) *pb.Response {
	misses := b.tx.store.Misses()
	b.tx.reading = true
	response := b.execute(r)
	if response.Error == pb.Error_ERROR_TOO_MUCH_WORK && (b.tx.store.Misses() != misses || b.tx.request.mayGetCheaper) {
		response.Error = pb.Error_ERROR_BUSY // it may do better when the store is warm and counted, or the keys are swept
	}
	// Timers differ between replicas, so only a read may show them.
	if lease := response.GetLeaseTimeToLive(); lease != nil {
		lease.Ttl = b.watch.timeLeft(lease.Id)
	}
	return response
}
