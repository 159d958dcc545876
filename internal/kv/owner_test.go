package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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
	for _, by := range []Author{ByOperator, ByClock} {
		r, request := newRig(t, Limits{}), encoded(add("n", 5))
		if got := show(r.open(r.Apply([]Batch{{Data: by.Append(nil, request)}}, 0).Responses[0][0], request)); got != "CHECKSUM" {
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
		if (alice ^ 1<<bit).Sane() {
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

func TestDamagedPrefixesRevokeNothing(t *testing.T) {
	r, alice, revoke := newRig(t, Limits{}), OwnerOf("alice"), encoded(&pb.LeaseRevokeRequest{Id: 7})
	r.as(alice, grant(7, 60))
	r.as(alice, leased("b/1", 7))
	for bit := range 8 * (len(WithWritable(revoke, []string{"c/"})) - len(revoke)) {
		request := WithWritable(revoke, []string{"c/"})
		request[bit/8] ^= 1 << (bit % 8)
		if got := show(r.open(r.Apply([]Batch{{Data: alice.AppendRequest(nil, request)}}, 0).Responses[0][0], revoke)); got != "CHECKSUM" {
			t.Errorf("with bit %d flipped: %s", bit, got)
		}
	}
}

func TestSessionFollowsItsNameThroughAChangeOfRights(t *testing.T) {
	alice, bob := OwnerOf("alice"), OwnerOf("bob")
	for _, opener := range []Owner{alice, alice.WithAllRights()} {
		r := newRig(t, Limits{})
		inSession := r.sessionOf(opener)
		for i, owner := range []Owner{opener, alice, alice.WithAllRights(), alice, alice.WithAllRights()} {
			// A retry of the first write, and then a new one.
			for _, sequence := range []uint64{1, uint64(i + 1)} {
				if got := r.doAs(owner, inSession(add("n", 1), sequence)); got.GetAdd().GetValue() != int64(sequence) {
					t.Fatalf("opened by %x, write %d as %x: %s", opener, sequence, owner, show(got))
				}
			}
			if got := r.as(bob, inSession(add("n", 1), 1)); got != "SESSION_NOT_FOUND" {
				t.Error("another name: ", got)
			}
			if r.checkAccounts(); r.tx.meta.sessions != 1 || r.rows(sessions) != 1 {
				t.Errorf("%d sessions are counted, in %d rows", r.tx.meta.sessions, r.rows(sessions))
			}
		}
		r.as(alice, &pb.SessionCloseRequest{Id: inSession(add("n", 1), 1).Session.Id, Epoch: r.Epoch()})
		if r.checkAccounts(); r.rows(sessions) != 0 {
			t.Error("the session was not closed")
		}
	}
}
