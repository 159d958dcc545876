package core

// An election has three steps. A replica canvasses for a ballot until a majority
// has endorsed it, which nobody does while they trust a leader. It then is a
// candidate, and all who see the certificate promise it. It wins when its log
// covers the heads of a majority of voters, and opens the ballot with an entry.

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
	// eligible is how long this replica could have canvassed, and rest how long
	// it leaves that to others after a failure.
	eligible, rest ticks
	canvass        Certificate
	// backed is the one ballot that it endorses, for as long as backing lasts, so
	// that two who stand at the same moment are not both certified.
	backed  Ballot
	backing ticks

	tenure Signature
	// idle is the time since the last progress, and lonely without a majority.
	idle, lonely ticks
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

func (r *Replica) stepDown(reason string) {
	r.note(NoteSteppedDown, "%v: %s", r.promised(), reason)
	r.office = office{rest: term}
}

// able reports whether this replica would make a good leader.
func (r *Replica) able() bool {
	tip, mark := r.log.tip(), &r.disk.mark
	current := r.best().Position-tip.Position <= uint64(r.config.Window) && len(r.log.wants) == 0
	// A disk that is being mended may have more damage to show.
	sound := r.shelf.mending == 0 || r.office.vacant > patience
	return r.fit() && sound && mark.Voter && tip.Roster[r.self()] == mark.Incarnation &&
		r.office.rest == 0 && !r.stalled() && !r.grounds.outnumbered && (current || r.settled() || r.office.vacant > oneSecond)
}

// floor is the highest ballot known to have existed.
func (r *Replica) floor() Ballot {
	if ahead := &r.seals.ahead; ahead.Ballot.above(r.promised()) && r.validSeal(ahead) {
		return ahead.Ballot
	}
	return r.promised()
}

// nextEra is above every certified era, and at least the time in seconds, which
// keeps it rising when nobody remembers the last.
func (r *Replica) nextEra() uint64 { return max(r.floor().Era+1, r.now().seconds()) }

// endorses reports whether this replica would see the ballot certified. It must
// follow the last one directly, so that a forged number moves nobody.
func (r *Replica) endorses(b Ballot) bool {
	if r.office.trust > 0 || !r.disk.recovered() {
		return false
	}
	floor := r.floor()
	if b.Round > 0 {
		return b.Era == floor.Era && b.Round == floor.Round+1 && b.Era > 0
	}
	const skew = 2
	return r.grounds.ripe && b.Era > floor.Era && b.Era+skew-r.nextEra() <= 2*skew
}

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

func (r *Replica) endorsement(seat Seat) Signature {
	if ballot := &r.office.backed; ballot.Seat == seat && r.office.backing > 0 && r.endorses(*ballot) {
		return r.config.Notary.sign(forBallot, ballot)
	}
	return Signature{}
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
		return Ballot{Era: r.nextEra(), Seat: r.self()}, r.turnToReset(), r.office.rest == 0 && !r.stalled()
	}
	before := live & r.where(func(seat Seat, p *peer) bool { return seat < r.self() && p.status.Able })
	floor := r.floor()
	return Ballot{Era: floor.Era, Round: floor.Round + 1, Seat: r.self()}, ticks(stagger * before.Count()),
		r.grounds.verdict == Elect && r.able()
}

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
	if ballot.Nonce = o.canvass.Ballot.Nonce; ballot != o.canvass.Ballot || o.eligible < turn {
		o.canvass = Certificate{}
		if o.eligible < turn {
			return
		}
		ballot.Nonce = r.nonce()
		o.canvass.Ballot = ballot
	}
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

// voters returns the seats whose words count in the promised ballot and pass
// the test. They count by the roster at the tip, committed or not: the word of
// an incarnation that the log has replaced must never be added to its successor's.
func (r *Replica) voters(test func(*Word) bool) Seats {
	roster := &r.log.tip().Roster
	return r.where(func(seat Seat, p *peer) bool {
		w := &p.word
		return w.Counts && w.Promise == r.promised() && w.Incarnation == roster[seat] && test(w) &&
			r.word(seat) != nil && (seat != r.self() || r.counts())
	})
}

func (r *Replica) tickOffice() {
	o := &r.office
	o.rest.down(term)
	o.backing.down(stagger + 1)
	o.trust.down(patience)
	if o.vacant.up(); o.trust > 0 {
		o.vacant = 0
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
