package kv

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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

func TestEachReadOfABatchGoesByThePresentMembers(t *testing.T) {
	g := newGroup(t, 10)
	for _, r := range g {
		r.tx.given.Members = protocol.Founding(9)
		r.Follow(protocol.NewMembership(1, 0b11_1111_1011, 0))
	}
	for id := range int64(20) {
		g.apply(batchOf(grant(100+id, 60)))
		g.run(time.Second)
	}
	r := g[0]
	for id := range int64(20) {
		ask, manifest := &pb.LeaseTimeToLiveRequest{Id: 100 + id}, &pb.Request{Op: &pb.Request_NextManifest{NextManifest: new(pb.NextManifestRequest)}}
		replies := r.ReadBatch(batchOf(ask, ask, manifest).Data)
		if left := r.open(replies[1], encoded(ask)).GetLeaseTimeToLive().GetTtl(); left < 39+id || left > 41+id {
			t.Errorf("a lease with %d s left has %d", 40+id, left)
		}
		if got := r.open(replies[2], encoded(manifest)).GetNextManifest().GetInForce(); got != 1 {
			t.Error("the manifest in force is", got)
		}
	}
}
