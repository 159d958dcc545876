package core

import "iter"

// Replica is one seat's share of the protocol. Each part of its state is declared in
// the file that has its rules, with what holds of it and what restores that.
type Replica struct {
	config Config
	out    []Effect

	// beat counts ticks from a random start, and wraps.
	beat      uint64
	clock     clock
	peers     [MaxSeats]peer
	disk      disk
	listening listening

	log      log
	shelf    shelf
	fetching question

	office  office
	grounds grounds

	inbox   inbox
	outbox  outbox
	commit  Point
	machine machine
	seals   seals
	dispute dispute
	answers answers
	barrier barrier

	// These change only how soon things arrive.
	hub     hub
	late    late
	pursuit pursuit
}

// New returns a replica that knows nothing. It will ask for its disk's contents.
func New(config Config) *Replica {
	r := &Replica{config: config}
	r.forget()
	return r
}

// forget drops all that is in memory, as a crash would. The tickets stay, since the mailbox does.
func (r *Replica) forget() {
	*r = Replica{
		config: r.config, out: r.out, beat: r.config.Random(),
		clock: clock{own: r.clock.own, median: r.clock.median}, outbox: outbox{tickets: r.outbox.tickets},
	}
	for seat := range r.peers {
		r.peers[seat] = peer{silence: forever, age: forever}
	}
}

// Step takes in events, then applies every rule to the state that they leave,
// and appends the effects to out. Several events to a step cost less than one.
func (r *Replica) Step(out []Effect, events ...Event) []Effect {
	r.out = out
	var ticked, holdEntries, holdPulses bool
	for _, event := range events {
		switch event := event.(type) {
		case Tick:
			r.onTick(event.Clock)
			ticked = true
		case Hush:
			holdEntries, holdPulses = true, !event.Pulses
		case Carry:
			r.hub.offers[r.self()] = event.Bytes
		case Received:
			r.onReceived(event.From, event.Message)
		case Submit:
			r.onSubmit(event)
		case Presented:
			r.weigh(&event.Seal)
		case Recovered:
			r.onRecovered(&event)
		case Written:
			r.onWritten(&event.Write)
		case Lost:
			r.onLost(event.Records)
		case Progress:
			r.onProgress(&event)
		case Shelved:
			r.onShelved(event)
		}
	}
	if r.disk.recovered() {
		r.catchUp(ticked)
		r.campaign(ticked)
		r.count()
		if ticked || !holdEntries {
			r.propose(ticked)
		}
		r.write(ticked)
		r.feed()
		r.passBarrier()
		r.release()
	}
	if ticked || !holdPulses {
		r.pulse(ticked)
	}
	out, r.out = r.out, nil
	return out
}

func (r *Replica) onTick(now Time) {
	r.beat++
	r.keepTime(now)
	r.tickDetector()
	r.audit()
	r.tickDisk()
	if !r.disk.recovered() {
		return
	}
	r.listen()
	r.tickCatchUp()
	r.tickGrounds()
	r.tickOffice()
	r.inbox.tick()
	r.tickOutbox()
	r.tickMachine()
	r.tickSeals()
	r.tickSplit()
	r.tickProof()
	r.tickBarrier()
}

func (r *Replica) onReceived(from Seat, message Message) {
	if !r.all().Has(from) {
		return
	}
	if pulse, ok := message.(*Pulse); ok {
		r.onPulse(from, pulse)
		return
	}
	// A replica that has not read its disk must not say that it lacks anything.
	if !r.disk.recovered() {
		return
	}
	switch message := message.(type) {
	case *Batch:
		r.onBatch(message, false)
	case *Entry:
		r.learn(message)
	case *Fetch:
		r.onFetch(from, message, 0)
	case *FetchPart:
		r.onFetch(from, &message.Fetch, message.Omit)
	case *FetchedPart:
		r.onFetchedPart(&message.Fetched)
	case *Fetched:
		r.onFetched(from, message)
	}
}

func (r *Replica) onSubmit(s Submit) {
	switch {
	case !s.ReadOnly && r.outbox.tickets.Repeats(s.Ticket):
	case !r.accepting():
		r.emit(Failure{s.Ticket, true})
	case s.ReadOnly:
		r.submitRead(s)
	default:
		r.submitBatch(s)
	}
}

func (r *Replica) self() Seat    { return r.config.Notary.self }
func (r *Replica) me() *peer     { return &r.peers[r.self()] }
func (r *Replica) size() Seat    { return Seat(len(r.config.Notary.keys)) }
func (r *Replica) majority() int { return r.config.Notary.majority() }
func (r *Replica) all() Seats    { return 1<<r.size() - 1 }
func (r *Replica) nonce() Nonce  { return Nonce(r.config.Random() | 1) }

// where returns the seats for which the test holds.
func (r *Replica) where(test func(Seat, *peer) bool) (seats Seats) {
	for seat := range r.size() {
		if test(seat, &r.peers[seat]) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// others yields the seats of a set, except this replica's.
func (r *Replica) others(seats Seats) iter.Seq[Seat] {
	return func(yield func(Seat) bool) {
		for seat := range r.size() {
			if seat != r.self() && seats.Has(seat) && !yield(seat) {
				return
			}
		}
	}
}

func (r *Replica) send(to Seats, message Message) {
	if to &= r.all().without(r.self()); to != 0 {
		r.emit(Send{to, message})
	}
}

// accepting reports whether a request would be answered as soon as the group can.
func (r *Replica) accepting() bool {
	return r.fit() && r.onChain() && r.log.best().Position-r.machine.Stamp.Position <= uint64(r.config.Confirmations)
}

func (r *Replica) anyOf(seats Seats) Seat {
	seat := Seat(r.config.Random() % MaxSeats)
	for !seats.Has(seat) {
		seat = (seat + 1) % MaxSeats
	}
	return seat
}
