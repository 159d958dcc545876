package kv

import (
	"bytes"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// A restore goes through the log like any writes, but closes the state to all
// others first, and only a reset opens it again. So nobody sees a restored key,
// or misses an old one, without a new epoch having said so.
//
// Its steps only stage the backup, in tables of its own. The reset puts that in place of
// the old keys and leases if it is whole, and otherwise drops it. So a restore that
// fails, at any point and for any reason, costs no data.
//
// Invariant: the state is closed only while the restore has a short lease.
// Restored: without one, every entry asks for the reset.
const (
	// restoreLease is an id that no client can be granted.
	restoreLease = 0
	restoreTTL   = 20

	// clearBytes is how much of an earlier restore one step deletes.
	clearBytes = 8 << 20
	// moveBytes is how much of the staged state is copied at a time.
	moveBytes = 256 << 10
	// restoreOverhead is what a step may add to the put that wrote its one key.
	restoreOverhead = 124
	// highestEra, in the year 2125, is a year within any clock's horizon. On the long line
	// of package timeline, an epoch's first index is its era in microseconds.
	highestEra   = 156 * 365 * 24 * 3600
	highestIndex = highestEra * 1_000_000
)

func validateRestore(r *pb.RestoreRequest) pb.Error {
	ok := r.GetId() != 0 && r.GetStep() != nil && r.GetBegin().GetIndex() < highestIndex && timeline.Era(r.GetBegin().GetEpoch()) < highestEra
	for _, kv := range r.GetPage().GetKvs() {
		ordered := kv.GetVersion() > 0 && 0 < kv.CreateRevision && kv.CreateRevision <= kv.ModRevision
		ok = ok && len(kv.GetKey()) > 0 && (kv.Version == 0 || ordered)
	}
	for _, l := range r.GetPage().GetLeases() {
		ok = ok && l.GetId() != restoreLease && l.Ttl <= maxTTL
	}
	for _, p := range r.GetPage().GetProducers() {
		ok = ok && isSoundProducer(p)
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
	case *pb.Request_History: // which has nothing of what is staged, and a watch may be owed it
		return false
	}
	m.fail(pb.Error_ERROR_BUSY)
	return true
}

// restore is never rolled back: after a failure what it has staged is of no use anyway.
func (m *Machine) restore(r *pb.RestoreRequest) *pb.RestoreResponse {
	if m.restoreEnded() || r.GetBegin() == nil && m.meta.restoring != int64(r.Id) {
		m.fail(pb.Error_ERROR_RESTORE_ENDED)
		return nil
	}
	_, underWay := m.lease(restoreLease)
	if r.OnlyIfEmpty {
		if m.requireEmpty(); m.failed() {
			return nil
		}
	}
	if !underWay {
		m.countLease(0, +1)
	}
	m.startLease(restoreLease, restoreTTL, 0)
	if backup := r.GetBegin(); backup != nil {
		m.meta.restoring, m.meta.staged = int64(r.Id), totals{}
		m.saveRestore(&pb.Restore{Id: r.Id, Backup: backup, EndsHolds: r.EndsHolds})
		return &pb.RestoreResponse{More: !m.clearStaged()}
	}

	staged := &m.meta.staged
	if staged.dataBytes > m.settings().QuotaBytes || m.crowded() {
		m.fail(pb.Error_ERROR_NO_SPACE)
		return nil
	}
	restore, page := m.loadRestore(), r.GetPage()
	for _, kv := range page.GetKvs() {
		if uint64(kv.ModRevision) > restore.Backup.GetIndex() {
			m.fail(pb.Error_ERROR_MALFORMED)
			return nil
		}
		m.stageKey(kv)
	}
	for _, l := range page.GetLeases() {
		if _, found := m.store.Get(m.key(stagedLeases, nil, l.Id)); !found && staged.leases < m.limits.Leases {
			staged.leases, staged.dataBytes = staged.leases+1, staged.dataBytes+keyOverhead
			ttl := max(l.Ttl, minTTL)
			if l.Ttl == 0 {
				ttl = 0 // it had ended, and may have lost some of its keys already
			}
			m.store.Put(m.key(stagedLeases, nil, l.Id), appendNumbers(nil, ttl, int64(l.Owner)))
		}
	}
	m.stageProducers(restore, page.GetProducers())
	if summary := page.GetSummary(); summary != nil {
		m.endRestoreLease()
		restore.Complete = staged.keys == summary.Keys && staged.leases == summary.Leases && restore.Producers == summary.Producers && m.everyKeyHasItsLease()
		m.saveRestore(restore)
	}
	return new(pb.RestoreResponse)
}

// requireEmpty fails the request if a restore would delete anything. The lease of one that is under way does not count.
func (m *Machine) requireEmpty() {
	m.requireExact()
	if m.meta.keys != 0 || m.clientsLeases() != 0 || m.meta.producerBytes != 0 {
		m.fail(pb.Error_ERROR_NOT_EMPTY)
	}
}

// clientsLeases counts all leases but that of a restore which is under way.
func (m *Machine) clientsLeases() int64 {
	if m.meta.restoring != 0 {
		if _, underWay := m.lease(restoreLease); underWay {
			return m.meta.leases - 1
		}
	}
	return m.meta.leases
}

func (m *Machine) endRestoreLease() {
	if m.store.Delete(m.key(leases, nil, restoreLease)) {
		m.countLease(0, -1)
	}
	m.Timers.remove(restoreLease)
}

// clearStaged deletes some of what an earlier restore has staged, and reports whether none is left.
func (m *Machine) clearStaged() (done bool) {
	end, size := allStaged.to, 0
	m.scan(allStaged, func(key, value []byte) bool {
		if size += keyOverhead + len(key) + len(value); size > clearBytes {
			end = append(bytes.Clone(key), 0)
		}
		return size <= clearBytes
	})
	m.drop(span{allStaged.from, end})
	return size <= clearBytes
}

// stageKey stages a key, or takes back one that an earlier page had. If the old state has the same
// record, the row is empty. So a recent backup of this group takes little memory beside it.
func (m *Machine) stageKey(kv *pb.KeyValue) {
	var before record
	if row, found := m.store.Get(m.key(stagedRecords, kv.Key)); found {
		before = m.stagedRecord(kv.Key, row)
		m.meta.staged.count(kv.Key, &before, -1)
		m.store.Delete(m.key(stagedRecords, kv.Key))
		m.store.Delete(m.key(stagedAttachments, kv.Key, before.lease))
	}
	if kv.Version == 0 {
		return
	}
	r := record{written: moment{revision: kv.ModRevision}, created: kv.CreateRevision, version: kv.Version, lease: kv.Lease, owner: Owner(kv.Owner), value: kv.Value}
	m.meta.staged.count(kv.Key, &r, +1)
	m.rowBuffer = reuse(m.rowBuffer)
	if old := m.current(kv.Key); !r.looksLike(&old) {
		m.rowBuffer = append(r.appendHead(m.rowBuffer), r.value...)
	}
	m.store.Put(m.key(stagedRecords, kv.Key), m.rowBuffer)
	if r.lease != 0 {
		m.store.Put(m.key(stagedAttachments, kv.Key, r.lease), encodeQueued(kv.QueuedAt))
	}
}

func (m *Machine) stagedRecord(key, row []byte) record {
	if len(row) == 0 {
		return m.current(key)
	}
	return decodeRecord(row)
}

// looksLike reports whether two records differ only in how they lead into history.
func (r *record) looksLike(other *record) bool {
	return r.written.revision == other.written.revision && r.created == other.created && r.version == other.version &&
		r.lease == other.lease && r.owner == other.owner && bytes.Equal(r.value, other.value)
}

// everyKeyHasItsLease looks at the first staged key of each lease.
func (m *Machine) everyKeyHasItsLease() bool {
	for rest := stagedAttachments.all(); ; {
		var prefix []byte
		m.scan(rest, func(key, _ []byte) bool {
			prefix = bytes.Clone(key[:min(len(key), 1+8)])
			return false
		})
		if prefix == nil {
			return true
		}
		if _, found := m.store.Get(m.key(stagedLeases, nil, lastNumber(prefix))); !found {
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

// endRestore is a reset's part, and reports whether the backup has replaced the state. That needs
// a store that has lost nothing. The new index is above the backup's as well.
func (m *Machine) endRestore(epoch *pb.Epoch, horizon uint64, whole bool) (replaced bool) {
	epoch.Restore = m.loadRestore()
	index := epoch.Restore.Backup.GetIndex()
	if index < horizon {
		epoch.Index = max(epoch.Index, index+1)
	}
	m.endRestoreLease()
	m.drop(restoration.all())
	m.meta.restoring, m.meta.staged = 0, totals{}
	if epoch.Restore.Complete = epoch.Restore.Complete && whole && index < horizon; epoch.Restore.Complete {
		if epoch.Restore.EndsHolds {
			m.store.Run(m.deposeForgotten)
		}
		m.store.Run(m.installStaged)
	}
	return epoch.Restore.Complete
}

// DropRestore opens the state again on its old keys, outside the log. It is for the export of a history
// that was set aside during a restore, and so will never have its reset. Nor will it have the slices of its endings.
func (m *Machine) DropRestore() {
	if m.begin(); m.meta.sweeping {
		m.finishEndings()
		m.saveMeta()
	}
	if m.Restoring() {
		m.endRestore(new(pb.Epoch), 0, false)
		m.drop(allStaged)
		m.saveMeta()
	}
}

// installStaged replaces every key, lease and producer. It frees the staged rows as it goes, so it needs
// no more memory than the state had before.
func (m *Machine) installStaged() {
	if m.meta.format5 {
		m.noteForgotten()
	}
	for _, t := range [...]table{accounts, attachments, leases, pages, tombstones} {
		m.drop(t.all())
	}
	if m.meta.sweeping {
		m.drop(endingRows())
	}
	m.meta.totals, m.meta.historyBytes, m.meta.sweeping = totals{}, 0, false
	m.installProducers()
	m.drain(stagedLeases, func(id, row []byte) {
		in := reader{rest: row}
		l := lease{ttl: in.number(), owner: Owner(in.number()), deposed: in.more(), renewal: m.meta.nextSerial()}
		m.countLease(l.owner, +1)
		m.saveLease(lastNumber(id), l)
	})
	m.drain(stagedAttachments, func(key, row []byte) { m.store.Put(m.key(attachments, key), row) })

	old, written := records.all(), map[Owner]int64{}
	m.drain(stagedRecords, func(key, row []byte) {
		m.drop(span{old.from, m.key(records, key)})
		old.from = append(append(old.from[:1], key...), 0)
		r := m.stagedRecord(key, row)
		m.meta.count(key, &r, +1)
		written[r.owner] += r.size(key)
		if len(row) > 0 {
			m.store.Put(m.key(records, key), row)
		}
	})
	m.drop(old)
	m.chargeAccounts(written)
}

// drain empties a table, and shows move each of its rows in order. move may write to other tables.
func (m *Machine) drain(t table, move func(key, row []byte)) {
	for {
		var rows [][2][]byte
		size := 0
		m.scan(t.all(), func(key, row []byte) bool {
			rows, size = append(rows, [2][]byte{slices.Clone(key), slices.Clone(row)}), size+keyOverhead+len(key)+len(row)
			return size < moveBytes
		})
		if len(rows) == 0 {
			return
		}
		m.drop(span{t.all().from, slices.Concat(rows[len(rows)-1][0], []byte{0})})
		for _, row := range rows {
			move(row[0][1:], row[1])
		}
	}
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
