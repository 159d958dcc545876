package kv

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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

// ReadBatch answers a batch's data, in which each request is ReadOnly.
func (m *Machine) ReadBatch(data []byte) (responses [][]byte) {
	var spent time.Duration
	var proved meta
	lap := m.laps()
	for author, wrapped := range requests(data) {
		responses = append(responses, m.read(wrapped, author, spent, &proved))
		took := lap()
		spent += min(took, readTurn) // so the reads behind one long read still get their rations
		if took > slowRead {
			m.spentReading.bytes = max(m.spentReading.bytes, m.limits.readBytes+1)
			m.spentReadingCopy = m.spentReading
		}
	}
	return responses
}

// ReadIfCheap is ReadBatch for reads that may have to run again. It returns nil as soon as one needs more than a ration.
func (m *Machine) ReadIfCheap(data []byte) (responses [][]byte) {
	var spent time.Duration
	var proved meta
	lap := m.laps()
	for author, wrapped := range requests(data) {
		m.request.failure = pb.Error_ERROR_NONE
		responses = append(responses, m.read(wrapped, author, readTurn, &proved))
		if spent += lap(); m.request.failure == pb.Error_ERROR_BUSY || spent > readTurn {
			return nil
		}
	}
	return responses
}

// laps returns a function that returns the time since its last call.
func (m *Machine) laps() func() time.Duration {
	if m.Clock == nil {
		return func() time.Duration { return 0 }
	}
	last := m.Clock()
	return func() time.Duration {
		before := last
		last = m.Clock()
		return last - before
	}
}

// timeRead returns the meter's callback for one read, which stops the read after longestRead,
// or after readTurn if it waits for the chunks of a cold store.
// Reads of history and pages of a backup end early by themselves, and must not fail for being slow.
func (m *Machine) timeRead(r *pb.Request) func() {
	if get := r.GetRange(); get != nil && len(get.RangeEnd) == 0 && get.Revision <= 0 {
		return m.Progress // one access cannot be stopped
	}
	if m.Clock == nil || r.GetHistory() != nil || r.GetBackup() != nil {
		return m.Progress
	}
	var last, spent time.Duration
	misses := m.store.Misses()
	return func() {
		if m.Progress != nil {
			m.Progress()
		}
		now := m.Clock()
		if spent, last = spent+min(now-last, longestStep), now; spent > longestRead || spent > readTurn && m.store.Misses() != misses {
			m.request.maxWork = 0
		}
	}
}

// read answers one request of a batch that has already taken some time.
func (m *Machine) read(wrapped []byte, author author, spent time.Duration, proved *meta) []byte {
	m.clearCall()
	m.proveMeta(proved)
	if m.spentReading != m.spentReadingCopy {
		m.spentReading, m.spentReadingCopy = expense{}, expense{}
	}
	r, err := m.opener.open(wrapped)
	m.store.StartMeter(m.timeRead(r), m.expectedWork())
	m.store.Charge(m.spentReading.work)
	m.spentBytes, m.share.bytes = m.spentReading.bytes, m.limits.readBytes
	if spent >= readTurn {
		m.share = expense{-1, -1}
	}
	if err == nil && spent >= 2*readTurn {
		err = pb.Error_ERROR_BUSY
	}
	if err == nil {
		err = m.admit(r, wrapped, author, true)
	}
	if err == nil && !ReadOnly(r) {
		err = pb.Error_ERROR_CHECKSUM // the request was queued as read-only, so it has been corrupted since
	}
	if err != nil {
		m.chargeRead(r, m.store.Work()-m.spentReading.work)
		return m.appendError(nil, err, wrapped)
	}
	reply := m.appendResponse(nil, m.executeRead(r), wrapped)
	m.chargeRead(r, m.store.Work()-m.spentReading.work)
	m.spentReading = expense{m.store.Work(), m.spentBytes + int64(len(reply))}
	m.spentReadingCopy = m.spentReading
	return m.confirm(reply, wrapped, proved)
}

func (m *Machine) executeRead(r *pb.Request) *pb.Response {
	misses := m.store.Misses()
	m.reading = true
	response := m.execute(r)
	if response.Error == pb.Error_ERROR_TOO_MUCH_WORK && m.store.Misses() != misses {
		response.Error = pb.Error_ERROR_BUSY // it may do better when the store is warm
	}
	// Timers differ between replicas, so only a read may show them.
	if lease := response.GetLeaseTimeToLive(); lease != nil {
		lease.Ttl = m.timeLeft(lease.Id)
	}
	return response
}
