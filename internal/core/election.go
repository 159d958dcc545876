package core

// An election has three steps. A replica canvasses for a ballot until a majority
// has endorsed it, which nobody does while they trust a leader. It then is a
// candidate, and all who see the certificate promise it. It wins when its log
// covers the heads of a majority of voters, and opens the ballot with an entry.

// candidacy is the part of an office that seeks endorsements, and gives one.
type candidacy struct {
	// eligible is how long this replica could have canvassed, and rest how long
	// it leaves that to others after a failure.
	eligible, rest ticks
	canvass        Certificate
	// backed is the one ballot that it endorses, for as long as backing lasts, so
	// that two who stand at the same moment are not both certified.
	backed  Ballot
	backing ticks
}

// campaign takes whichever step of an election is next.
func (r *Replica) campaign(ticked bool) {
	o := &r.office
	if o.tenure == (Signature{}) {
		r.canvass(ticked)
		r.back()
		r.stand()
	}
	if !r.candidate() {
		return
	}
	tip := r.log.tip()
	votes := r.voters(func(w *Word) bool { return r.log.covers(w.Head) })
	switch {
	case !r.promised().above(tip.Certificate.Ballot):
		r.stepDown("the ballot has been used")
	case votes.Count() >= r.majority() && r.fit() && r.validEntry(tip):
		// This holds for a reset's ballot too: whatever the grounds were, they are gone.
		r.note(NoteElected, "%v, by %v", r.promised(), votes)
		r.open(r.successor())
	case r.promised().Round > 0 && !r.whole():
		r.stepDown("it has lost part of its log")
	case r.promised().Round == 0 && ticked:
		r.reset()
	}
}

// canvass names the ballot for which this replica seeks endorsements, once its turn has come.
func (r *Replica) canvass(ticked bool) {
	o := &r.office
	ballot, turn, ok := r.ambition()
	if !ok {
		o.eligible, o.canvass = 0, Certificate{}
		return
	}
	if ticked {
		o.eligible.up()
	}
	ballot.Nonce = o.canvass.Ballot.Nonce
	switch {
	case o.eligible < turn:
		o.canvass = Certificate{}
	case ballot != o.canvass.Ballot && (ticked || ballot.Round > 0): // an era takes a fresh reading of the clock
		ballot.Nonce = r.nonce()
		o.canvass = Certificate{Ballot: ballot}
	}
}

// ambition returns the ballot that this replica would canvass for, and how long
// it leaves to better candidates first.
func (r *Replica) ambition() (ballot Ballot, turn ticks, ok bool) {
	live := r.live()
	leaderless := live & r.where(func(_ Seat, p *peer) bool { return p.status.Leaderless })
	if r.office.trust > 0 || leaderless.With(r.self()).Count() < r.majority() {
		return
	}
	if r.grounds.ripe {
		// Only a reset that failed is cause to rest from the next. A leader that has
		// just stepped down may be the one that can save most.
		rested := r.office.rest == 0 || r.disk.mark.Seal.Epoch == r.promised().Era
		// Eras must not gain on the clock, which is all that is left when the last is forgotten.
		// A second is the most that this can take, and the most that is given to a clock that is wrong.
		early := r.nextEra() > r.clock.now().seconds() && r.office.vacant <= oneSecond+1
		return Ballot{Era: r.nextEra(), Seat: r.self()}, r.turnToReset(), rested && !early && !r.stalled()
	}
	before := live & r.where(func(seat Seat, p *peer) bool { return seat < r.self() && p.status.Able })
	last := r.highestBallot()
	return Ballot{Era: last.Era, Round: last.Round + 1, Seat: r.self()}, ticks(stagger * before.Count()),
		r.grounds.verdict == Elect && r.able()
}

// able reports whether this replica would make a good leader.
func (r *Replica) able() bool {
	tip, mark := r.log.tip(), &r.disk.mark
	current := r.log.best().Position-tip.Position <= uint64(r.config.Window) && len(r.log.wants) == 0
	// A disk that is being mended may have more damage to show.
	sound := r.shelf.mending == 0 || r.office.vacant > patience
	return r.fit() && sound && mark.Voter && tip.Roster[r.self()] == mark.Incarnation &&
		r.office.rest == 0 && !r.stalled() && !r.grounds.outnumbered && (current || r.settled() || r.office.vacant > oneSecond)
}

// highestBallot is the highest known to have existed.
func (r *Replica) highestBallot() Ballot {
	if ahead := &r.seals.ahead; ahead.Ballot.above(r.promised()) && r.validSeal(ahead) {
		return ahead.Ballot
	}
	return r.promised()
}

// nextEra is above every certified era, and at least the time in seconds, which
// keeps it rising when nobody remembers the last.
func (r *Replica) nextEra() uint64 { return max(r.highestBallot().Era+1, r.clock.now().seconds()) }

// back chooses whom to endorse: the first seat that asks, and may.
func (r *Replica) back() {
	o, live := &r.office, r.live()
	for seat := range r.size() {
		ballot := r.peers[seat].status.Canvass
		if seat == r.self() {
			ballot = o.canvass.Ballot
		}
		if o.backing == 0 && ballot.Seat == seat && live.Has(seat) && r.endorses(ballot) {
			if o.backed != ballot {
				r.owe(1 << seat)
			}
			o.backed, o.backing = ballot, stagger+1
		}
	}
}

// endorses reports whether this replica would see the ballot certified. It must
// follow the last one directly, so that a forged number moves nobody.
func (r *Replica) endorses(b Ballot) bool {
	if r.office.trust > 0 || !r.disk.recovered() {
		return false
	}
	last := r.highestBallot()
	if b.Round > 0 {
		return b.Era == last.Era && b.Round == last.Round+1 && b.Era > 0
	}
	const skew = 2
	return r.grounds.ripe && b.Era > last.Era && b.Era+skew-r.nextEra() <= 2*skew
}

func (r *Replica) endorsement(seat Seat) Signature {
	if ballot := &r.office.backed; ballot.Seat == seat && r.office.backing > 0 && r.endorses(*ballot) {
		return r.config.Notary.sign(forBallot, ballot)
	}
	return Signature{}
}

// stand makes a candidate of a replica whose ballot a majority has endorsed.
func (r *Replica) stand() {
	o := &r.office
	if o.canvass.Ballot == (Ballot{}) {
		return
	}
	o.canvass.Signatures[r.self()] = r.endorsement(r.self())
	certificate := o.canvass
	if ballot := certificate.Ballot; ballot.above(r.promised()) && r.validCertificate(&certificate) {
		r.promise(&certificate)
		o.tenure = r.config.Notary.sign(forOffice, &Point{Ballot: ballot})
		o.witnesses = r.grounds.witnesses
	}
}

// open makes a candidate the leader, with the first entry of its ballot.
func (r *Replica) open(e *Entry) {
	r.office.idle = 0
	r.append(e, nil)
}
