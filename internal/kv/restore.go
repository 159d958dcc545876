package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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
	restoreTTL = 20

	// clearBytes is how much of an earlier restore one step deletes.
	clearBytes = 8 << 20
)

// restoreKeeper owns the record of a restore, and the tables in which it is staged. install.go has its end.
type restoreKeeper struct {
	*transaction
	accounts  *accountKeeper
	graces    *graceKeeper
	epochs    *epochKeeper
	history   *historyKeeper
	endings   *endingKeeper
	leases    *leaseKeeper
	keys      *recordKeeper
	producers *producerKeeper
}

// backupEpoch returns the epoch above which the restore that is under way must end, or zero.
func (k *restoreKeeper) backupEpoch() uint64 {
	if k.meta.restoring == 0 {
		return 0
	}
	epoch, _ := k.floor(k.load())
	return epoch
}

// closedTo fails a request that a restore shuts out.
func (k *restoreKeeper) closedTo(r *pb.Request) bool {
	if k.meta.restoring == 0 {
		return false
	}
	switch r.Op.(type) {
	case *pb.Request_Restore, *pb.Request_SessionOpen, *pb.Request_SessionClose, *pb.Request_Status, *pb.Request_Epochs, *pb.Request_Revocations:
		return false
	case *pb.Request_History: // which has nothing of what is staged, and a watch may be owed it
		return false
	}
	k.fail(pb.Error_ERROR_BUSY)
	return true
}

// step is never rolled back: after a failure what it has staged is of no use anyway.
func (k *restoreKeeper) step(r *pb.RestoreRequest) *pb.RestoreResponse {
	if k.ended() || r.GetBegin() == nil && k.meta.restoring != int64(r.Id) {
		k.fail(pb.Error_ERROR_RESTORE_ENDED)
		return nil
	}
	_, underWay := k.leases.find(RestoreLease)
	if r.Drill && !k.awaitsRestore() {
		k.fail(pb.Error_ERROR_NOT_EMPTY)
		return nil
	}
	if r.OnlyIfEmpty {
		if k.requireEmpty(); k.failed() {
			return nil
		}
	}
	if !underWay {
		k.accounts.countLease(0, +1)
	}
	k.leases.start(RestoreLease, restoreTTL, 0, granted)
	if backup := r.GetBegin(); backup != nil {
		k.meta.restoring, k.meta.staged = int64(r.Id), totals{}
		k.save(&pb.Restore{Id: r.Id, Backup: backup, EndsHolds: r.EndsHolds, Drill: r.Drill})
		return &pb.RestoreResponse{More: !k.clearStaged()}
	}

	staged := &k.meta.staged
	if staged.dataBytes > k.settings().QuotaBytes || k.crowded() {
		k.fail(pb.Error_ERROR_NO_SPACE)
		return nil
	}
	restore, page := k.load(), r.GetPage()
	for _, kv := range page.GetKvs() {
		if uint64(kv.ModRevision) > restore.Backup.GetIndex() {
			k.fail(pb.Error_ERROR_MALFORMED)
			return nil
		}
		k.stageKey(kv)
	}
	for _, l := range page.GetLeases() {
		if _, found := k.store.Get(k.key(stagedLeases, nil, l.Id)); !found && staged.leases < k.limits.Leases {
			staged.leases, staged.dataBytes = staged.leases+1, staged.dataBytes+KeyOverhead
			ttl := max(l.Ttl, MinTTL)
			if l.Ttl == 0 {
				ttl = 0 // it had ended, and may have lost some of its keys already
			}
			k.store.Put(k.key(stagedLeases, nil, l.Id), AppendNumbers(nil, ttl, int64(l.Owner)))
		}
	}
	k.stageProducers(restore, page.GetProducers())
	if summary := page.GetSummary(); summary != nil {
		k.leases.endRestoreLease()
		restore.Complete = staged.keys == summary.Keys && staged.leases == summary.Leases && restore.Producers == summary.Producers && k.everyKeyHasItsLease()
		k.save(restore)
	}
	return new(pb.RestoreResponse)
}

// requireEmpty fails the request if a restore would delete anything. The lease of one that is under way does not count.
func (k *restoreKeeper) requireEmpty() {
	k.requireExact()
	if k.meta.keys != 0 || k.leases.ofClients() != 0 || k.meta.producerBytes != 0 {
		k.fail(pb.Error_ERROR_NOT_EMPTY)
	}
}

// clearStaged deletes some of what an earlier restore has staged, and reports whether none is left.
func (k *restoreKeeper) clearStaged() (done bool) {
	end, size := allStaged.to, 0
	k.scan(allStaged, func(key, value []byte) bool {
		if size += KeyOverhead + len(key) + len(value); size > clearBytes {
			end = append(bytes.Clone(key), 0)
		}
		return size <= clearBytes
	})
	k.drop(span{allStaged.from, end})
	return size <= clearBytes
}

// stageKey stages a key, or takes back one that an earlier page had. If the old state has the same
// record, the row is empty. So a recent backup of this group takes little memory beside it.
func (k *restoreKeeper) stageKey(kv *pb.KeyValue) {
	var before Record
	if row, found := k.store.Get(k.key(stagedRecords, kv.Key)); found {
		before = k.keys.orCurrent(kv.Key, row)
		k.meta.staged.count(kv.Key, &before, -1)
		k.store.Delete(k.key(stagedRecords, kv.Key))
		k.store.Delete(k.key(stagedAttachments, kv.Key, before.Lease))
	}
	if kv.Version == 0 {
		return
	}
	r := Record{Written: Moment{Revision: kv.ModRevision}, Created: kv.CreateRevision, Version: kv.Version, Lease: kv.Lease, Owner: Owner(kv.Owner), Value: kv.Value}
	k.meta.staged.count(kv.Key, &r, +1)
	k.rowBuffer = reuse(k.rowBuffer)
	if old := k.keys.current(kv.Key); !looksLike(&r, &old) {
		k.rowBuffer = append(r.AppendHead(k.rowBuffer), r.Value...)
	}
	k.store.Put(k.key(stagedRecords, kv.Key), k.rowBuffer)
	if r.Lease != 0 {
		k.store.Put(k.key(stagedAttachments, kv.Key, r.Lease), encodeQueued(kv.QueuedAt))
	}
}

// looksLike reports whether two records differ only in how they lead into history.
func looksLike(r, other *Record) bool {
	return r.Written.Revision == other.Written.Revision && r.Created == other.Created && r.Version == other.Version &&
		r.Lease == other.Lease && r.Owner == other.Owner && bytes.Equal(r.Value, other.Value)
}

// stageProducers counts them in the restore's record.
func (k *restoreKeeper) stageProducers(restore *pb.Restore, list []*pb.SavedProducer) {
	for _, p := range list {
		if _, found := k.store.Get(k.key(stagedProducers, p.Name)); !found {
			restore.Producers++
			k.meta.staged.dataBytes += ProducerBytes(p)
			k.rowBuffer = appendProducer(reuse(k.rowBuffer), p)
			k.store.Put(k.key(stagedProducers, p.Name), k.rowBuffer)
		}
	}
	if len(list) > 0 {
		k.save(restore)
	}
}

// everyKeyHasItsLease looks at the first staged key of each lease.
func (k *restoreKeeper) everyKeyHasItsLease() bool {
	for rest := stagedAttachments.all(); ; {
		var prefix []byte
		k.scan(rest, func(key, _ []byte) bool {
			prefix = bytes.Clone(key[:min(len(key), 1+8)])
			return false
		})
		if prefix == nil {
			return true
		}
		if _, found := k.store.Get(k.key(stagedLeases, nil, lastNumber(prefix))); !found {
			return false
		}
		rest.from = afterPrefix(prefix)
	}
}

// ended reports whether a restore is over, for good or ill, and awaits its reset.
func (k *restoreKeeper) ended() bool {
	if k.meta.restoring == 0 {
		return false
	}
	l, found := k.leases.find(RestoreLease)
	return !found || l.ttl > restoreTTL
}

func (k *restoreKeeper) load() *pb.Restore {
	restore := new(pb.Restore)
	if row, _ := k.store.Get(k.key(restoration, nil)); restore.UnmarshalVT(row) != nil {
		return new(pb.Restore)
	}
	return restore
}

func (k *restoreKeeper) save(restore *pb.Restore) {
	row, _ := restore.MarshalVT()
	k.store.Put(k.key(restoration, nil), row)
}
