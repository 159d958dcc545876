package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func (r rig) as(owner Owner, op any) string { return show(r.doAs(owner, op)) }

func (r rig) doAs(owner Owner, op any) *pb.Response {
	data := owner.AppendRequest(nil, encoded(op))
	if ReadOnly(wrap(op)) {
		return r.open(r.ReadBatch(data)[0], encoded(op))
	}
	return r.open(r.Apply([]Batch{{Data: data}}, 0).Responses[0][0], encoded(op))
}

func TestLeaseKeepsItsOwnerThroughARepairingReset(t *testing.T) {
	r, alice, renew := newRig(t, Limits{}), OwnerOf("alice"), &pb.LeaseRenewRequest{Id: 7}
	r.as(alice, grant(7, 60))
	r.Reset(Reset{Epoch: 1, Index: 100, Horizon: 1000}) // an epoch that does not rise is not sane
	if hers, his := r.as(alice, renew), r.as(OwnerOf("bob"), renew); hers != "ok" || his != "LEASE_NOT_FOUND" {
		t.Fatal(hers, his)
	}
}

func TestCorruptOwnerIsDamageAndNotAStranger(t *testing.T) {
	r := newRig(t, Limits{})
	r.as(OwnerOf("alice"), grant(7, 60))
	for _, owner := range []Owner{0, OwnerOf("alice")} {
		for bit := 2; bit < 64; bit++ {
			if got := r.as(owner^1<<bit, &pb.LeaseTimeToLiveRequest{Id: 7}); got != "CHECKSUM" {
				t.Errorf("%x with bit %d flipped: %s", owner, bit, got)
			}
		}
	}
}

func TestWriteWhoseAuthorIsCorruptIsNotConfirmed(t *testing.T) {
	for _, by := range []author{byOperator, byClock} {
		r, request := newRig(t, Limits{}), encoded(add("n", 5))
		if got := show(r.open(r.Apply([]Batch{{Data: by.append(nil, request)}}, 0).Responses[0][0], request)); got != "CHECKSUM" {
			t.Errorf("author %d: %s", by, got)
		}
	}
}

func TestNameWithAllRightsHasNoAccountAndSharesItsLeases(t *testing.T) {
	r, alice := newRig(t, Limits{}), OwnerOf("alice").WithAllRights()
	r.as(alice, grant(7, 60))
	for _, owner := range []Owner{alice, OwnerOf("bob").WithAllRights(), 0} {
		if got := r.as(owner, leased("lock", 7)); got != "ok" || r.rows(accounts) != 0 {
			t.Errorf("%x: %s, with %d accounts", owner, got, r.rows(accounts))
		}
	}
	for bit := range 64 {
		if (alice ^ 1<<bit).sane() {
			t.Errorf("a flip of bit %d passes", bit)
		}
	}
}

func TestNarrowedClientCannotDeleteKeysByRevokingItsOldLease(t *testing.T) {
	r, alice, revoke := newRig(t, Limits{}), OwnerOf("alice"), &pb.LeaseRevokeRequest{Id: 7}
	r.as(alice.WithAllRights(), grant(7, 60))
	r.as(OwnerOf("bob").WithAllRights(), leased("breaker", 7))
	if got := r.as(alice, revoke); got != "DENIED" {
		t.Error(got)
	}
	r.expect(del("breaker", ""), "deleted 1")
	if got := r.as(alice, revoke); got != "ok" {
		t.Error("without keys: ", got)
	}
}
