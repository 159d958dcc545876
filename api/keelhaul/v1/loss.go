package keelhaulv1

import "time"

// LastLoss returns the index at which the latest epoch opened that may have lost writes, or zero if
// none did. Where records are missing it assumes loss, so the request must have asked for all.
func (r *EpochsResponse) LastLoss() (index uint64) {
	previous := uint64(1)
	for _, e := range r.GetEpochs() {
		if e.Lossy || e.PreviousEpoch != previous {
			index = e.Index
		}
		previous = e.Epoch
	}
	return index
}

// GraceLeft returns how much longer nobody may take a lock. A loss may have forgotten a holder, who
// is at work until its lease would have ended. That is at most grace after the epoch opened, if grace
// is no less than that lease's TTL. A longer one counts if the group knows of it.
func (r *EpochsResponse) GraceLeft(grace time.Duration) time.Duration {
	if r.LastLoss() == 0 {
		return 0
	}
	return max(r.Grace(grace)-time.Duration(r.IntactMillis)*time.Millisecond, 0)
}

// Grace returns the whole wait for a lock whose users have a TTL.
func (r *EpochsResponse) Grace(ttl time.Duration) time.Duration {
	return max(ttl, time.Duration(r.GetForgottenTtl())*time.Second)
}
