package core

// peer is what was last heard from one seat; a replica also hears itself.
//
// Invariant: a seat is silent unless it has echoed a recent beat.
// Restored: silence only grows between echoes, and any echo zeroes it. From any
// value, even 2^32-1, a dead peer is suspected within patience ticks and a live
// one trusted when next heard. Everything else here is overwritten by the next
// status, within statusEvery ticks. Peers' counters are never compared.
type peer struct {
	silence ticks
	// delay is how old its last echo was.
	delay ticks
	// heard is the best position known when it last spoke.
	heard uint64
	// beat and probe are the peer's latest, to be echoed.
	beat  uint64
	probe Nonce
	// owed is set when the peer should hear from this replica at once.
	owed bool
	// told is how many of the fresh confirmations it has been sent.
	told uint64

	word   Word
	status Status
	// age is how many ticks ago the question was asked that status answers.
	age ticks
	// latest is the last stamp that the peer confirmed, latestAge ticks ago.
	latest    Stamp
	latestAge ticks
}

func (r *Replica) tickDetector() {
	for seat := range r.size() {
		r.peers[seat].silence.up()
		r.peers[seat].age.up()
		r.peers[seat].latestAge.up()
	}
	me := r.me()
	me.silence, me.age = 0, 0
}

// live returns the seats that answer promptly.
func (r *Replica) live() Seats {
	return r.where(func(_ Seat, p *peer) bool { return p.silence < patience })
}

// present returns the seats whose status is recent enough to reason from.
func (r *Replica) present() Seats {
	return r.where(func(_ Seat, p *peer) bool { return p.age < 2*absence && p.silence < absence })
}

// silent returns the seats that have missed a few beats, though they may yet be live.
func (r *Replica) silent() Seats {
	return r.where(func(_ Seat, p *peer) bool { return p.silence > grant })
}

// delay is how long the quickest peer takes to echo. A peer that is slow delays
// only its own echoes, but a queue on this replica's link delays them all.
func (r *Replica) delay() ticks {
	delay := absence
	for seat := range r.others(r.present()) {
		delay = min(delay, r.peers[seat].delay)
	}
	return delay
}

// leaderHeard reports whether the ballot promised has a leader that is at work.
func (r *Replica) leaderHeard() bool {
	ballot := r.promised()
	if r.office.trust == 0 || !r.live().Has(ballot.Seat) {
		return false
	}
	status := &r.peers[ballot.Seat].status
	return !status.Leaderless && status.Tip.Certificate.Ballot == ballot
}

// listen decides when the word of a replica that has just started begins to
// count. Its disk may have gone back in time without a trace, so it first hears
// everybody within reach, and takes the best log that they have.
func (r *Replica) listen() {
	d := &r.disk
	d.awake.up()
	tip, present := r.log.tip().Point(), r.present()
	if !d.listened || d.heard.above(tip) {
		d.heard = tip
	}
	if d.listened || !d.reported {
		return
	}
	// A leader at work is no reason to stop listening: it may have been deposed by
	// this very replica. And one that knows no ballot always waits out the second, so
	// that a group that is wiped twice cannot take two epochs from one reading of the clock.
	waited := d.awake > absence+statusEvery
	if waited || present == r.all() && tip.Position != 0 {
		starting := r.where(func(_ Seat, p *peer) bool { return p.status.Condition == Starting })
		current := r.leaderHeard() && !r.peers[r.promised().Seat].status.Tip.Point().above(tip)
		d.listened = (current || r.settled()) && (starting&present == 0 || d.awake > grace || current && waited)
	}
	// A replica with no vote has nothing to be careful with.
	d.listened = d.listened || waited && !d.mark.Voter
}
