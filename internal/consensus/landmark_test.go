package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// An epoch that has answered was kept by a majority. One seat may have missed it, and any may have lost their landmarks.
func TestOnlyAMajorityOfLowerLandmarksOverrulesTheHighest(t *testing.T) {
	for kept, overruled := range map[[rigSeats]uint64]bool{{7, 5, 5}: true, {7, 7, 5}: false, {7, 0, 5}: false, {7, 0, 0}: false} {
		r := newRig(testSecret, 0)
		for seat, epoch := range kept {
			p := &r.peers.seats[seat]
			p.age, p.silence, p.status.Kept.Epoch = 0, 0, epoch
		}
		if got := r.peers.overrule(&r.env, Lineage{Epoch: 7}); got != overruled {
			t.Errorf("with landmarks of the epochs %v, overruled is %t", kept, got)
		}
	}
}
