package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Every replica counts votes for itself. That saves the round in which a Raft leader announces
// its commit index, and leaves no tally that other replicas would have to take on trust.

// voteCounter counts the latest votes in the promised ballot. It has no state of its own.
type voteCounter struct {
	env    *environment
	peers  *peerTable
	log    *chainLog
	ballot Ballot
	// selfFit says whether this replica's own vote counts.
	selfFit bool
}

// voters returns the seats whose votes count and pass the test. A vote counts only if the tip's roster
// names its incarnation, whether or not the tip is committed. Otherwise two incarnations of one seat
// could each help to form a majority, and the two majorities might share no replica.
func (v voteCounter) voters(test func(*Vote) bool) Seats {
	if !v.env.current(v.ballot) { // its majorities are of other seats
		return 0
	}
	roster := &v.log.tip().Roster
	return v.peers.where(v.env, func(seat Seat, p *peer) bool {
		vote := &p.vote
		counts := vote.Counts && vote.Promise == v.ballot && vote.Incarnation == roster[seat]
		return counts && test(vote) && (seat != v.env.self() || v.selfFit) && v.peers.vote(v.env, seat) != nil
	})
}

// ownCovers reports whether this replica's vote acknowledges an entry, and counts by that entry's own roster. A majority
// of such votes commits the entry. So a confirmation that is made on these grounds still makes a seal imply a commit.
func (v voteCounter) ownCovers(e *Entry) bool {
	vote, self := &v.peers.own(v.env).vote, v.env.self()
	counts := v.selfFit && vote.Counts && vote.Incarnation == e.Roster[self]
	inBallot := e.Certificate.Ballot == v.ballot && vote.Promise == v.ballot && vote.Head.Ballot == v.ballot
	covers := vote.Head.Position >= e.Position && v.log.has(vote.Head.Position, vote.Head.Hash)
	return counts && inBallot && covers && v.peers.vote(v.env, self) != nil && v.env.validEntry(e)
}

// acknowledged returns, in ascending order, the heads of the voters that have this ballot's entries
// on disk and whose votes pass the test. It returns nil unless those voters are a majority.
func (v voteCounter) acknowledged(test func(*Vote) bool) []uint64 {
	if v.log.tip().Certificate.Ballot != v.ballot {
		return nil
	}
	// Most steps bring no majority, and that shows without verifying any signature.
	if !v.env.isMajority(v.peers.where(v.env, func(_ Seat, p *peer) bool { return test(&p.vote) })) {
		return nil
	}
	voters := v.voters(func(vote *Vote) bool {
		return vote.Head.Ballot == v.ballot && !v.log.divergesFrom(vote.Head) && test(vote)
	})
	if !v.env.isMajority(voters) {
		return nil
	}
	heads := make([]uint64, 0, MaxSeats)
	for seat := range v.env.seats() {
		if voters.Has(seat) {
			heads = append(heads, v.peers.seats[seat].vote.Head.Position)
		}
	}
	slices.Sort(heads)
	return heads
}
