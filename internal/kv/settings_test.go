package kv

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// vote has each seat propose its quota, and returns how many had to.
func (r rig) vote(quotas ...int64) (votes int) {
	for seat, quota := range quotas {
		if data, _, _ := r.Propose(seat, Settings{QuotaBytes: quota}); data != nil {
			r.Apply([]Batch{{Seat: seat, Data: data}}, 0)
			votes++
		}
	}
	return votes
}

func TestSettingsFollowTheMajorityAndThenRest(t *testing.T) {
	r := newRig(t, Limits{Members: protocol.Founding(3), QuotaBytes: 100})
	for _, step := range []struct {
		story  string
		quotas []int64
		want   int64
	}{
		{"nothing is configured", []int64{0, 0, 0}, 100},
		{"one differs", []int64{200, 0, 0}, 100},
		{"all differ", []int64{200, 300, 400}, 100},
		{"they take their votes back", []int64{0, 0, 0}, 100},
		{"a vote that was taken back does not count", []int64{0, 200, 0}, 100},
		{"a majority agrees", []int64{0, 200, 200}, 200},
		{"and goes back", []int64{0, 0, 200}, 100},
		{"a stranger has no vote", []int64{0, 0, 200, 200}, 100},
	} {
		r.vote(step.quotas...)
		r.vote(step.quotas...)
		if got, again := r.totals().QuotaBytes, r.vote(step.quotas[:3]...); got != step.want || again != 0 {
			t.Fatalf("%s: the quota is %d, and %d vote again", step.story, got, again)
		}
	}
}

func TestSettingsOutliveAReset(t *testing.T) {
	r := newRig(t, Limits{})
	r.vote(40)
	r.Reset(Reset{Epoch: 2, Index: 100}) // with no horizon, it repairs
	r.expect(put("key", "more than fits"), "NO_SPACE")
}

func TestNewGroupIsUndecidedUntilAMajorityHasVoted(t *testing.T) {
	t.Run("in epoch 1", func(t *testing.T) { decideTheQuota(t, false) })
	t.Run("after a roll call", func(t *testing.T) { decideTheQuota(t, true) })
}

func decideTheQuota(t *testing.T, rollCall bool) {
	for want, quotas := range map[int64][]int64{200: {200, 200}, 100: {200, 0}} {
		r := newRig(t, Limits{Members: protocol.Founding(3), QuotaBytes: 100})
		if rollCall {
			r.Apply(nil, 0)
			r.Reset(Reset{Epoch: 2, Index: 100, Horizon: 1000, Lossy: true, RollCall: true})
		}
		if r.vote(0, 0, 0) != 0 {
			t.Fatal("a group with the defaults votes")
		}
		if r.vote(quotas[0]); !r.Undecided() {
			t.Error("one vote of three decides")
		}
		if r.vote(quotas...); r.Undecided() || r.totals().QuotaBytes != want {
			t.Errorf("after %v the quota is %d", quotas, r.totals().QuotaBytes)
		}
	}
}
