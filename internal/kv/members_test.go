package kv

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestVotesOnRecordCountOnceEnoughOthersHaveLeft(t *testing.T) {
	r := newRig(t, Limits{Members: protocol.Founding(4), QuotaBytes: 100})
	r.vote(200, 200, 0, 0)
	r.Follow(protocol.NewMembership(1, 0b0111, 0b1000))
	r.vote(200, 200, 0, 300)
	r.vote(200, 200, 0, 300)
	if got, again := r.totals().QuotaBytes, r.vote(200, 200, 0, 300); got != 200 || again != 0 {
		t.Fatalf("the quota is %d, and %d vote again", got, again)
	}
}
