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
