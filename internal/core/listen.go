package core

// listening is the wait of a replica that has just started, before its word counts.
// Its disk may have gone back in time without a trace, so it first hears everybody
// within reach, and takes the best log that they have.
//
// Invariant: it ends, and owes no more than the log holds.
// Restored: the count only grows, and heard is lowered to the tip at each tick.
type listening struct {
	// awake is the time since the disk was read.
	awake ticks
	done  bool
	// remembers is set if the disk had a voter's mark, void or not, and the entry that it names.
	remembers bool
	// heard is the tip when it ended; see [Replica.counts].
	heard Point
}

func (r *Replica) listen() {
	l := &r.listening
	l.awake.up()
	tip, present := r.log.tip().Point(), r.present()
	if !l.done || l.heard.above(tip) {
		l.heard = tip
	}
	if l.done || !r.shelf.reported {
		return
	}
	// A leader at work is no reason to stop listening: it may have been deposed by
	// this very replica. And one that may have forgotten a reset waits out the second,
	// so that the group cannot take two epochs from one reading of the clock.
	waited := l.awake > absence+statusEvery
	informed := tip.Position != 0 && (r.disk.mark.Voter || l.remembers || r.leaderHeard())
	switch {
	case waited && !r.disk.mark.Voter:
		l.done = true // it has nothing to be careful with
	case waited || present == r.all() && informed:
		starting := present & r.where(func(_ Seat, p *peer) bool { return p.status.Condition == Starting })
		current := r.leaderHeard() && !r.peers[r.leaderSeat()].status.Tip.Point().above(tip)
		l.done = (current || r.settled()) && (starting == 0 || l.awake > grace || current && waited)
	}
}
