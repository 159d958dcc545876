package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// A request of thirty bytes can cost a second and 64 MiB, and a batch holds
// thousands. So once an entry has spent its share, each further request in it gets
// a ration: enough for a few keys, so that one greedy client does not shut out
// the rest. What needs more is rolled back and refused with ERROR_BUSY. The first
// request is never rationed, so anything that is tried again gets through in the end.
//
// Reads have one share for each tick, not each batch, since hundreds of batches
// may wait together. They are not in the log, so that need not be deterministic.
const (
	rationWork  = 16 * lookupWork
	rationBytes = 4 << 10
)

// expense is a share, or what has been spent of one.
type expense struct{ work, bytes int64 }

func (m *Machine) shareIsSpent() bool {
	return m.spent.work > m.share.work || m.spent.bytes+int64(len(m.changes)) > m.share.bytes
}

// ration narrows the request in hand if the share is spent, and reports whether it may run.
func (m *Machine) ration(r *pb.Request) bool {
	if !m.shareIsSpent() {
		return true
	}
	m.request.rationed, m.request.work, m.request.room = true, rationWork, rationBytes
	// These cannot be stopped part of the way.
	if r.GetHistory() != nil || r.GetBackup() != nil || r.GetRestore() != nil || r.GetLeaseTimeToLive().GetKeys() {
		m.fail(pb.Error_ERROR_BUSY)
	}
	return !m.failed()
}
