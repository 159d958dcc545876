package core

// office is a replica's standing in the ballot that it has promised. A higher
// promise clears it.
//
// Invariant: tenure is this seat's signature on the last point that it made in
// its ballot, and is never on disk. So there is no role to forge: a replica that
// restarts, or whose log changes under it, is simply not in office any more.
// Restored: the timers are clamped, and the canvass is checked at each step.
type office struct {
	// trust is what is left of the patience with the ballot's holder.
	trust ticks
	// vacant is how long it has been gone. In the end even a replica that is
	// behind stands, since what it lacks may be with one that cannot send it.
	vacant ticks

	tenure Signature
	// idle is the time since the last progress, and lonely without a majority.
	idle, lonely ticks
	candidacy
	pacing
	founding
}

func (r *Replica) holdsOffice(at Point) bool {
	return at.Ballot == r.promised() && r.config.Notary.signedBy(r.self(), forOffice, &at, r.office.tenure)
}

func (r *Replica) candidate() bool {
	return r.office.tenure != Signature{} && r.holdsOffice(Point{Ballot: r.promised()})
}

func (r *Replica) leader() bool {
	return r.office.tenure != Signature{} && r.holdsOffice(r.log.tip().Point())
}

func (r *Replica) inOffice() bool { return r.leader() || r.candidate() }

// leaderHeard reports whether the ballot promised has a leader that is at work.
func (r *Replica) leaderHeard() bool {
	ballot := r.promised()
	if r.office.trust == 0 || !r.live().Has(ballot.Seat) {
		return false
	}
	status := &r.peers[ballot.Seat].status
	return !status.Leaderless && status.Tip.Certificate.Ballot == ballot
}

// onStanding takes from a pulse whether its sender holds office, and its endorsement.
func (r *Replica) onStanding(from Seat, pulse *Pulse) {
	o := &r.office
	switch {
	case from != r.promised().Seat:
	case pulse.Leading:
		o.trust = patience
	case r.peers[from].status.Promised == r.promised():
		o.trust = 0 // it has stepped down, so there is nothing to wait for
	}
	o.canvass.Signatures[from] = pulse.Endorsement
}

func (r *Replica) tickOffice() {
	o := &r.office
	o.rest.down(term)
	o.backing.down(stagger + 1)
	o.trust.down(patience)
	if o.vacant.up(); o.trust > 0 {
		o.vacant = 0
	}
	if !r.candidate() {
		o.founding = founding{} // or the keeper would go on salvaging
	}
	switch {
	case r.leader():
		o.trust = patience
		r.tickLeader()
	case r.candidate():
		o.trust = patience
		if o.idle.up(); o.idle > term || r.stalled() {
			r.stepDown("it could not win")
		}
	case o.tenure != Signature{}:
		r.stepDown("its log changed under it")
	}
}

// tickLeader ends a leadership that does not work, so that the others need only
// watch for its pulse.
func (r *Replica) tickLeader() {
	o, tip, ballot := &r.office, r.log.tip(), r.promised()
	o.saving.up()
	o.idle.up()
	o.lonely.up()
	if r.committed() == tip.Point() {
		o.idle = 0
	}
	r.tickLagging()

	followers, limit := r.voters(func(*Word) bool { return true }), term
	if r.committed().Ballot != ballot && tip.Founders != 0 {
		// Founders may have the whole state to fetch before they can count.
		followers, limit = followers|r.faithfulFounders(), forever-1
	}
	if (followers & r.live()).Count() >= r.majority() {
		o.lonely = 0
	}
	rivals := r.where(func(seat Seat, p *peer) bool { return r.log.rivals(p.word.Head) && r.word(seat) != nil })

	switch {
	case !r.fit() || r.stalled():
		r.stepDown("it is not fit")
	case o.lonely > patience:
		r.stepDown("it reaches no majority of voters")
	case o.idle > limit:
		r.stepDown("nothing commits")
	case rivals != 0 || r.log.best() != tip || r.seals.ahead.above(tip.Point()):
		r.stepDown("its log is not the latest")
	}
}

func (r *Replica) stepDown(reason string) {
	r.note(NoteSteppedDown, "%v: %s", r.promised(), reason)
	r.office = office{candidacy: candidacy{rest: term}}
}
