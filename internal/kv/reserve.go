package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// A reserve bears the id of the group that it succeeds, so that group's clients take it for their own. Its
// stamps are higher, and a client that has seen one refuses the old site for good. So until a restore has
// filled it, a reserve must give a client nothing: no answer, and no stamp.
//
// Invariant: a reserve is filled only if its history has a whole restore, or it holds data.
// Restored: the flag is in the state, so it goes with whatever a reset loses. A reset that finds data sets it again.

// awaitsRestore reports whether this is a reserve that has not been filled.
func (tx *transaction) awaitsRestore() bool { return tx.limits.Succeeds != 0 && !tx.meta.filled }

// keepsOut reports whether a reserve refuses a request. It takes those that run it, and those of a restore.
func (tx *transaction) keepsOut(r *pb.Request) bool {
	if !tx.awaitsRestore() {
		return false
	}
	switch r.Op.(type) {
	case *pb.Request_Revocations, *pb.Request_NextManifest:
		return false
	case *pb.Request_Restore, *pb.Request_SessionOpen, *pb.Request_SessionClose, *pb.Request_Status, *pb.Request_Epochs:
		return r.ForReserve == nil
	case *pb.Request_AuditSet, *pb.Request_AuditList: // so that the trails are there for the first write
		return r.ForReserve == nil || tx.rules < format.Rules8
	}
	return true
}

// floor returns the stamp above which a restore's epoch must open. The old site goes on from the backup if it
// returns. A reserve's clock leads that site's, but the backup's stamp may have been ahead of the clock too.
// That stamp has its own site's lead already. To add it again would put this site above its successor.
func (k *restoreKeeper) floor(restore *pb.Restore) (epoch, index uint64) {
	epoch, index = restore.Backup.GetEpoch(), restore.Backup.GetIndex()
	own, from := uint32(k.limits.Succession), restore.Backup.GetSuccession()
	if k.awaitsRestore() && !restore.Drill && own > from {
		return timeline.Succeed(epoch, index, uint8(own-from))
	}
	return epoch, index
}

// succeed is for the epoch that fills a reserve. Its clients come from the old site, so
// its record goes on from the backup, and the reserve's own past is forgotten.
func (k *epochKeeper) succeed(record *pb.Epoch) (vouched bool) {
	k.meta.filled = true
	k.drop(epochs.all())
	backup := record.Restore.Backup
	if record.PreviousEpoch, record.PreviousIndex = 0, 0; backup.GetGroup() != k.limits.Succeeds {
		return false
	}
	record.PreviousEpoch, record.PreviousIndex = backup.Epoch, backup.Index
	return true
}
