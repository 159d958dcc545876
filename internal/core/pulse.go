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

func (r *Replica) owe(seats Seats) {
	for seat := range r.others(seats) {
		r.peers[seat].owed = true
	}
}

// pulse tells the others whatever is due.
func (r *Replica) pulse(ticked bool) {
	status := r.statusDue(ticked)
	everybody := ticked || status != nil
	due := r.where(func(seat Seat, p *peer) bool { return seat != r.self() && (everybody || p.owed) })
	if due == 0 {
		return
	}

	common := Pulse{
		Beat: r.beat, Probe: r.barrier.probe, Word: r.spokenWord(), Leading: r.inOffice(), Gathered: r.carried() > 0,
		Status: status,
	}
	if r.isHub() {
		common.Relayed, common.Seal = r.relay()
	}
	for seat := range r.others(due) {
		p, pulse := &r.peers[seat], common
		pulse.Echo, pulse.Confirmations, pulse.Endorsement = p.beat, r.confirmations(p, ticked), r.endorsement(seat)
		p.owed = false
		if r.isHub() && p.silence < lapse {
			pulse.Carries = r.carried()
		}
		if seat == r.promised().Seat {
			pulse.Batches = r.outbox.handOver()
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
	p.heard, p.delay = r.log.best().Position, ticks(age)
	r.onRelayed(from, pulse)
	for i := 0; i < len(pulse.Batches) && r.disk.recovered(); i++ {
		r.onBatch(&pulse.Batches[i], true)
	}
	if pulse.Status != nil {
		r.onStatus(p, pulse.Status, ticks(age))
	}
	r.onStanding(from, pulse)
	r.onConfirmations(from, pulse.Confirmations)
}
