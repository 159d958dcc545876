package core

// Pulse is what replicas keep telling each other: each tick, and at once when
// there is news. It is made from current state alone, so that nothing ever
// waits for a message that it wrongly believes was sent.
type Pulse struct {
	// Beat is the sender's, and Echo the last that it heard from the receiver.
	Beat, Echo uint64
	// Probe asks for a word that is fresher than it; see read.go.
	Probe Nonce
	Word  Word
	// Leading is set while the sender holds the ballot that it has promised.
	Leading bool
	// Carries is a hub's offer, and Gathered is set by one who takes it; see hub.go.
	Carries  uint64
	Gathered bool
	// Batches are for the hub to pass on.
	Batches       []Batch
	Confirmations []Confirmation
	// Endorsement is for the ballot that the receiver is canvassing for.
	Endorsement Signature
	// Relayed has the others' words, from a hub or for a receiver that
	// hears too few. Like Seal they are signed, and so evidence from anybody.
	Relayed []Hearsay
	Seal    *Seal
	// Status is nil in most pulses.
	Status *Status
}

// Word is what a replica's mark said on disk. It is a vote to the candidate
// whose ballot it promises, an acknowledgement of the log through its head, and
// a reader's proof that no later ballot had won by the time of its probe.
type Word struct {
	Incarnation Incarnation
	// Counts is set by a voter whose log is whole.
	Counts  bool
	Promise Ballot
	Head    Point
	// Probes has the last that it heard of from each seat.
	Probes    [MaxSeats]Nonce
	Signature Signature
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

// giveWord turns a mark that is now durable into this replica's word.
func (r *Replica) giveWord(m *Mark) {
	word := Word{Incarnation: m.Incarnation, Counts: m.Voter, Promise: m.Promise.Ballot, Head: m.Head.Point()}
	word.Signature = r.config.Notary.sign(forWord, (*wordBody)(&word))
	r.me().word, r.disk.given = word, word.Signature
	r.owe(r.audience())
}

// word returns a seat's latest word, or nil if it is not that seat's.
func (r *Replica) word(seat Seat) *Word {
	word := &r.peers[seat].word
	if seat == r.self() && word.Signature != r.disk.given ||
		!r.config.Notary.signedBy(seat, forWord, (*wordBody)(word), word.Signature) {
		return nil
	}
	return word
}

// fit reports whether this replica may vote, acknowledge and answer.
func (r *Replica) fit() bool {
	return r.disk.recovered() && r.disk.listened && r.whole() && !r.alarmed()
}

// counts reports whether this replica's word may count. Until what it found by
// listening is in the mark on disk, the word may name less than it once acknowledged.
func (r *Replica) counts() bool { return r.fit() && !r.disk.heard.above(r.me().word.Head) }

func (r *Replica) owe(seats Seats) {
	for seat := range r.others(seats) {
		r.peers[seat].owed = true
	}
}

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
	case !r.disk.listened:
	case r.whole():
		s.Condition = Whole
	case r.settled():
		s.Condition, s.Asked = Lacking, r.asked()
	}
	return s
}

// pulse tells the others whatever is due.
func (r *Replica) pulse(ticked bool) {
	me := r.me()
	var status *Status
	if stance := r.stance(); stance != me.status.Stance || ticked && r.beat%statusEvery == 0 {
		mark := &r.disk.mark
		status = &Status{
			Stance: stance, Clock: r.clock, Promise: mark.Promise, Head: mark.Head.Point(),
			Tip: *r.log.tip(), Best: *r.best(), Reach: r.reach(), Seal: mark.Seal, Ahead: r.seals.ahead,
			Holding: r.config.Notary.sign(forCheckpoint, &stance.Saved), Stalled: r.stalled(), Size: r.machine.Size,
		}
		me.status = *status
	}
	everybody := ticked || status != nil
	due := r.where(func(seat Seat, p *peer) bool { return seat != r.self() && (everybody || p.owed) })
	if due == 0 {
		return
	}

	common := Pulse{Beat: r.beat, Probe: r.barrier.probe, Leading: r.inOffice(), Gathered: r.carried() > 0, Status: status}
	if own := r.word(r.self()); own != nil {
		common.Word = *own
		common.Word.Counts = own.Counts && r.counts()
		for seat := range r.others(r.all()) {
			common.Word.Probes[seat] = r.peers[seat].probe
		}
		common.Word.Signature = r.config.Notary.sign(forWord, (*wordBody)(&common.Word))
	}
	if r.isHub() {
		common.Relayed, common.Seal = r.relay()
	}
	for seat := range r.others(due) {
		p, pulse := &r.peers[seat], common
		pulse.Echo, pulse.Confirmations, pulse.Endorsement = p.beat, r.confirmations(p, ticked), r.endorsement(seat)
		if p.owed = false; r.isHub() && p.silence < lapse {
			pulse.Carries = r.carried()
		}
		if seat == r.promised().Seat {
			pulse.Batches = r.batches.handOver()
		}
		if p.status.Cornered && r.live().Has(seat) {
			pulse.Relayed = nil
			for other := range r.others(r.live()) {
				pulse.Relayed = append(pulse.Relayed, Hearsay{other, r.peers[other].word})
			}
		}
		r.send(1<<seat, &pulse)
	}
	if everybody {
		r.forgetTold()
	}
}

func (r *Replica) onPulse(from Seat, pulse *Pulse) {
	if from == r.self() {
		return
	}
	p := &r.peers[from]
	asks := pulse.Probe != p.probe && pulse.Probe != 0
	p.beat, p.probe, r.hub.gathered[from] = pulse.Beat, pulse.Probe, pulse.Gathered
	if asks {
		r.owe(r.audience() & (1 << from))
	}

	// An echo of a recent beat shows that both directions work, and that this
	// is no message from long ago.
	age := r.beat - pulse.Echo
	if age >= uint64(absence) {
		return
	}
	if r.isHub() && (asks || p.word != pulse.Word || len(pulse.Confirmations) > 0) {
		r.hub.news = r.hub.news.With(from)
		r.owe(r.all())
	}
	p.silence, p.word, r.hub.offers[from] = 0, pulse.Word, pulse.Carries
	p.heard, p.delay = r.best().Position, ticks(age)
	r.onRelayed(from, pulse)
	for i := 0; i < len(pulse.Batches) && r.disk.recovered(); i++ {
		r.onBatch(&pulse.Batches[i], true)
	}
	if status := pulse.Status; status != nil {
		p.owed = p.owed || status.Canvass != p.status.Canvass
		p.status, p.age = *status, ticks(age)
		if r.disk.recovered() {
			r.promise(&status.Promise)
			r.learn(&status.Tip)
			r.learn(&status.Best)
			r.weigh(&status.Seal)
			r.weigh(&status.Ahead)
		}
	}
	if from == r.promised().Seat {
		if pulse.Leading {
			r.office.trust = patience
		} else if p.status.Promised == r.promised() {
			r.office.trust = 0
		}
	}
	r.office.canvass.Signatures[from] = pulse.Endorsement
	r.onConfirmations(from, pulse.Confirmations)
}
