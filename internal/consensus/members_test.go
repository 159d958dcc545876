package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A wiped replica has no promise left that would refuse such a ballot.
func TestNoPreVoteForAnEarlierManifest(t *testing.T) {
	r := newRig(testSecret, 0)
	r.Node.mark.Mark = r.mark
	r.obey(NewSigner(testSecret, rigSeats, 0, Change{ID: "next", Voters: r.env.all()}))
	for manifest, want := range []bool{false, true} {
		b := Ballot{Manifest: uint16(manifest), Seat: 1}
		if b.Era, b.Round = r.lastBallot().Era+1, rollCallRound; r.mayPreVote(b) != want {
			t.Errorf("the pre-vote for manifest %d is not %v", manifest, want)
		}
	}
}
