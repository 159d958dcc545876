package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A restore goes through the log like any writes, but closes the state to all
// others first, and only a reset opens it again. So nobody sees a restored key,
// or misses an old one, without a new epoch having said so.
//
// Invariant: the state is closed only while the restore has a short lease.
// Restored: without one, every entry asks for the reset.
const (
	// restoreLease is an id that no client can be granted.
	restoreLease = 0
	restoreTTL   = 20

	// clearBytes is how much of the old state one step deletes.
	clearBytes = 8 << 20
	// restoreOverhead is what a step may add to the put that wrote its one key.
	restoreOverhead = 124
	// highestEpoch, in the year 2125, is a year within any clock's horizon. An epoch's first
	// index is its number in microseconds.
	highestEpoch = 156 * 365 * 24 * 3600
	highestIndex = highestEpoch * 1_000_000
)

func validateRestore(r *pb.RestoreRequest) pb.Error {
	ok := r.GetId() != 0 && r.GetStep() != nil && r.GetBegin().GetIndex() < highestIndex && r.GetBegin().GetEpoch() < highestEpoch
	for _, kv := range r.GetPage().GetKvs() {
		ordered := kv.GetVersion() > 0 && 0 < kv.CreateRevision && kv.CreateRevision <= kv.ModRevision
		ok = ok && len(kv.GetKey()) > 0 && (kv.Version == 0 || ordered)
	}
	for _, l := range r.GetPage().GetLeases() {
		ok = ok && l.GetId() != restoreLease && l.Ttl <= maxTTL
	}
	return unless(ok, pb.Error_ERROR_MALFORMED)
}

// Restoring reports whether the last call found the state closed.
func (m *Machine) Restoring() bool { return m.meta.restoring != 0 }

// backupEpoch returns the epoch of the backup that is being restored, or zero.
func (m *Machine) backupEpoch() uint64 {
	if m.meta.restoring == 0 {
		return 0
	}
	return m.loadRestore().Backup.GetEpoch()
}

// closedTo fails a request that a restore shuts out.
func (m *Machine) closedTo(r *pb.Request) bool {
	if m.meta.restoring == 0 {
		return false
	}
	switch r.Op.(type) {
	case *pb.Request_Restore, *pb.Request_SessionOpen, *pb.Request_SessionClose, *pb.Request_Status, *pb.Request_Epochs, *pb.Request_Revocations:
		return false
	}
	m.fail(pb.Error_ERROR_BUSY)
	return true
}

// restore is never rolled back: after a failure its state is of no use anyway.
func (m *Machine) restore(r *pb.RestoreRequest) *pb.RestoreResponse {
	if m.restoreEnded() || r.GetBegin() == nil && m.meta.restoring != int64(r.Id) {
		m.fail(pb.Error_ERROR_RESTORE_ENDED)
		return nil
	}
	m.startLease(restoreLease, restoreTTL, 0)
	if backup := r.GetBegin(); backup != nil {
		m.meta.restoring, m.meta.keys, m.meta.leases, m.meta.dataBytes = int64(r.Id), 0, 0, 0
		m.countLease(0, +1)
		m.saveRestore(&pb.Restore{Id: r.Id, Backup: backup})
		return &pb.RestoreResponse{More: !m.clear()}
	}

	if m.meta.dataBytes > m.settings().QuotaBytes {
		m.fail(pb.Error_ERROR_NO_SPACE)
		return nil
	}
	restore, page := m.loadRestore(), r.GetPage()
	for _, kv := range page.GetKvs() {
		if uint64(kv.ModRevision) > restore.Backup.GetIndex() {
			m.fail(pb.Error_ERROR_MALFORMED)
			return nil
		}
		m.restoreKey(kv)
	}
	for _, l := range page.GetLeases() {
		if _, found := m.lease(l.Id); !found && m.meta.leases <= m.limits.Leases {
			m.countLease(Owner(l.Owner), +1)
			m.saveLease(l.Id, lease{ttl: max(l.Ttl, minTTL), renewal: m.meta.nextSerial(), owner: Owner(l.Owner)})
		}
	}
	if summary := page.GetSummary(); summary != nil {
		m.revoke(restoreLease)
		restore.Complete = m.meta.keys == summary.Keys && m.meta.leases == summary.Leases && m.everyKeyHasItsLease()
		m.saveRestore(restore)
	}
	return new(pb.RestoreResponse)
}

// clear deletes some of the old state, and reports whether none is left.
func (m *Machine) clear() (done bool) {
	m.page.items, m.meta.historyBytes = m.page.items[:0], 0
	clients := span{leases.append(nil, restoreLease+1), leases.all().to}
	for _, part := range [...]span{accounts.all(), pages.all(), tombstones.all(), attachments.all(), clients, records.all()} {
		end, size := part.to, 0
		m.scan(part, func(key, value []byte) bool {
			if size += keyOverhead + len(key) + len(value); size > clearBytes {
				end = append(bytes.Clone(key), 0)
			}
			return size <= clearBytes
		})
		if m.drop(span{part.from, end}); size > clearBytes {
			return false
		}
	}
	return true
}

func (m *Machine) restoreKey(kv *pb.KeyValue) {
	before, after := m.current(kv.Key), record{}
	if kv.Version != 0 {
		after = record{written: moment{revision: kv.ModRevision}, created: kv.CreateRevision, version: kv.Version, lease: kv.Lease, owner: Owner(kv.Owner), value: kv.Value}
		m.rowBuffer = append(after.appendHead(reuse(m.rowBuffer)), kv.Value...)
		after.encoded = m.rowBuffer
	}
	m.replace(kv.Key, &before, &after)
}

// everyKeyHasItsLease looks at the first key of each lease.
func (m *Machine) everyKeyHasItsLease() bool {
	for rest := attachments.all(); ; {
		var prefix []byte
		m.scan(rest, func(key, _ []byte) bool {
			prefix = key[:min(len(key), 1+8)]
			return false
		})
		if prefix == nil {
			return true
		}
		if _, found := m.lease(lastNumber(prefix)); !found {
			return false
		}
		rest.from = afterPrefix(prefix)
	}
}

// restoreEnded reports whether a restore is over, for good or ill, and awaits its reset.
func (m *Machine) restoreEnded() bool {
	if m.meta.restoring == 0 {
		return false
	}
	l, found := m.lease(restoreLease)
	return !found || l.ttl > restoreTTL
}

// endRestore is a reset's part. The new index is above the backup's as well.
func (m *Machine) endRestore(epoch *pb.Epoch, horizon uint64) {
	epoch.Restore = m.loadRestore()
	if index := epoch.Restore.Backup.GetIndex(); index < horizon {
		epoch.Index = max(epoch.Index, index+1)
	}
	m.meta.restoring = 0
	m.drop(restoration.all())
	m.drop(leases.under(restoreLease))
}

func (m *Machine) loadRestore() *pb.Restore {
	restore := new(pb.Restore)
	if row, _ := m.store.Get(m.key(restoration, nil)); restore.UnmarshalVT(row) != nil {
		return new(pb.Restore)
	}
	return restore
}

func (m *Machine) saveRestore(restore *pb.Restore) {
	row, _ := restore.MarshalVT()
	m.store.Put(m.key(restoration, nil), row)
}
