package core

// Status is the rest of what a replica says of itself, and never of another.
type Status struct {
	Stance
	Clock   Time
	Promise Certificate
	Head    Point
	// Tip ends the log that it holds, and Best is the highest entry it knows of.
	Tip, Best Entry
	// Reach is how far its log or its memory goes, whichever is further.
	Reach Point
	// Seal is its mark's, and Ahead one that it cannot judge yet.
	Seal, Ahead Seal
	// Holding is its signature on Saved.
	Holding Signature
	// Stalled is set while its disk takes no writes. It only explains an outage.
	Stalled bool
	// Size is that of its state, if loaded. It only lets others get memory ready.
	Size uint64
}

// Stance is the part of a status whose change is news.
type Stance struct {
	Incarnation Incarnation
	Voter       bool
	Condition   Condition
	// Asked is the seats that could not fill its holes.
	Asked Seats
	// Rivals is the seats whose heads diverge from its log within one ballot.
	Rivals Seats
	// Alarm is set when it holds evidence that only a reset can answer.
	Alarm    bool
	Promised Ballot
	// Leaderless is set when it trusts no leader, and Able when it could be one.
	Leaderless, Able bool
	// Canvass is the ballot for which it seeks endorsements.
	Canvass Ballot
	// Saved is the newest ordered checkpoint that it holds, and Busy is set while
	// it writes one. Astray asks for one: replaying did not give the sealed state.
	Saved        Checkpoint
	Busy, Astray bool
	// Accepting is set while it takes requests.
	Accepting bool
	// Cornered is set while it hears no majority.
	Cornered bool
}

// Condition is how a replica's data compares with what its own mark names.
type Condition uint8

const (
	// Starting is a replica that has not read its disk yet.
	Starting Condition = iota
	// Checking is one that is listening to the others, or filling holes.
	Checking
	// Whole is one that has all that its mark names.
	Whole
	// Lacking is one with holes that nobody whom it has asked can fill.
	Lacking
)

func (r *Replica) stance() Stance {
	if !r.disk.recovered() {
		return Stance{}
	}
	s := Stance{
		Incarnation: r.disk.mark.Incarnation,
		Voter:       r.disk.mark.Voter,
		Condition:   Checking,
		Rivals:      r.where(func(_ Seat, p *peer) bool { return r.log.rivals(p.status.Head) }),
		Alarm:       r.alarmed(),
		Promised:    r.promised(),
		Leaderless:  r.office.trust == 0,
		Able:        r.able(),
		Canvass:     r.office.canvass.Ballot,
		Busy:        r.shelf.Busy,
		Astray:      r.astray(),
		Accepting:   r.accepting(),
		Cornered:    r.live().Count() < r.majority(),
	}
	if r.holds(r.disk.saved) {
		s.Saved = r.disk.saved
	}
	switch {
	case !r.listening.done:
	case r.whole():
		s.Condition = Whole
	case r.settled():
		s.Condition, s.Asked = Lacking, r.asked()
	}
	return s
}

// statusDue returns this replica's status if it is news, or is to be repeated, or nil.
func (r *Replica) statusDue(ticked bool) *Status {
	stance, mark := r.stance(), &r.disk.mark
	if repeat := ticked && r.beat%statusEvery == 0; !repeat && stance == r.me().status.Stance {
		return nil
	}
	status := &Status{
		Stance: stance, Clock: r.clock.own, Promise: mark.Promise, Head: mark.Head.Point(),
		Tip: *r.log.tip(), Best: *r.log.best(), Reach: r.reach(), Seal: mark.Seal, Ahead: r.seals.ahead,
		Holding: r.config.Notary.sign(forCheckpoint, &stance.Saved), Stalled: r.stalled(), Size: r.machine.Size,
	}
	r.me().status = *status
	return status
}

// onStatus keeps a peer's status, and takes the evidence in it.
func (r *Replica) onStatus(p *peer, status *Status, age ticks) {
	p.owed = p.owed || status.Canvass != p.status.Canvass
	p.status, p.age = *status, age
	if r.disk.recovered() {
		r.promise(&status.Promise)
		r.learn(&status.Tip)
		r.learn(&status.Best)
		r.weigh(&status.Seal)
		r.weigh(&status.Ahead)
	}
}
