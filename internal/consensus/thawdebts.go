package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// debts are what a machine that has stood still may have forgotten, if it keeps its vote: the promises and heads of
// the peers that it heard. To hear a holder is not yet to have its write, so the vote does not count until it covers those.
//
// Invariant: a debt lasts only while a present peer has the log that would pay it.
// Restored: a debt counts only with its signature. One that cannot be paid costs the vote within thawTimeout, and any within maxTicks.
type debts struct {
	votes [MaxSeats]Vote
	// due is set from the decision to keep the vote. It has been so for age, and no peer has had the log for hopeless.
	due           bool
	age, hopeless ticks
}

// note takes the vote of a peer whose beat has leapt.
func (d *debts) note(from Seat, vote *Vote, promised Ballot, tip Point) {
	if vote.Promise.Above(promised) || vote.Head.Above(tip) {
		d.votes[from] = *vote
	}
}

// tick returns the seats whose votes this replica has no hope of covering.
func (d *debts) tick(env *environment, peers *peerTable) (gone Seats) {
	if !d.due {
		d.age, d.hopeless = 0, 0
		return 0
	}
	own := &peers.own(env).vote
	owed := peers.where(env, func(seat Seat, _ *peer) bool {
		vote := &d.votes[seat]
		return (vote.Promise.Above(own.Promise) || vote.Head.Above(own.Head)) && env.Signer.VerifiesVote(seat, vote)
	})
	gone = peers.among(owed, func(seat Seat, _ *peer) bool {
		return peers.among(peers.present(env), func(_ Seat, p *peer) bool {
			return !d.votes[seat].Head.Above(p.status.Tip.Point()) && !d.votes[seat].Promise.Above(p.status.Promised)
		}) == 0
	})
	d.age.up()
	if d.hopeless.up(); gone == 0 {
		d.hopeless = 0
	}
	if owed != 0 && d.hopeless <= thawTimeout && d.age < maxTicks {
		return 0
	}
	*d = debts{}
	return owed
}
