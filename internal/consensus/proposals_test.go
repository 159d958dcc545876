package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// admitSelf returns the next entry of a leader whose seat has had a founder, and now has a newcomer.
func admitSelf() (Entry, Incarnation) {
	r := newRig(testSecret, 0)
	e, own := r.mark.Head, r.peers.own(&r.env)
	newcomer := e.Roster[0] + 1
	own.status = Status{StatusSummary: StatusSummary{Incarnation: newcomer, Condition: Whole}, Tip: e}
	own.vote = Vote{Incarnation: newcomer, Promise: e.Certificate.Ballot}
	r.env.Signer.SignVote(&own.vote)
	own.silence, own.age, r.peers.ownVote = 0, 0, own.vote.Signature
	e.Founders = Seats(0).With(0).With(1)
	admit(&r.env, &r.peers, &e)
	return e, newcomer
}

func TestLeaderWithoutAVoteAdmitsItself(t *testing.T) {
	if e, newcomer := admitSelf(); e.Roster[0] != newcomer {
		t.Error("it stays outside the roster")
	}
}

// A founder votes without seeing its entry commit, which is safe only for an incarnation that is older than the ballot.
func TestSuccessorOfAFounderIsNoFounder(t *testing.T) {
	if e, _ := admitSelf(); e.Founders != Seats(0).With(1) {
		t.Errorf("the founders are %v", e.Founders)
	}
}
