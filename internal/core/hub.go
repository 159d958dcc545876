package core

// When all speak to all, a round is 72 messages among nine. On quick links under
// load that is most of the work, so there the leader acts as a hub: between ticks
// the others speak to it alone, and it passes on their batches, words and stamps.
// That takes no trust, since each still counts the signatures for itself. And it
// is only a short cut: at every tick all speak to all, as if there were no hub.

// hub is what each seat's last pulse said of that.
//
// Invariant: a replica leaves its news to a hub only while that offers to take it.
// Restored: the offer is overwritten by each pulse, and lapses with silence.
type hub struct {
	// offers is the size of batch that each would pass on, and gathered is set for those that have a hub.
	offers   [MaxSeats]uint64
	gathered [MaxSeats]bool
	// news is the seats whose words a hub has yet to pass on.
	news Seats
}

// Hearsay is one seat's word, as another passes it on.
type Hearsay struct {
	Seat Seat
	Word Word
}

// lapse is how many ticks of silence end an offer, on either side.
const lapse = 3

// carried returns the size up to which the hub passes batches on, or zero if this
// replica neither is a hub nor has one.
func (r *Replica) carried() uint64 {
	if r.office.trust == 0 || r.peers[r.leaderSeat()].silence >= lapse {
		return 0
	}
	return r.hub.offers[r.leaderSeat()]
}

func (r *Replica) isHub() bool { return r.promised().Seat == r.self() && r.carried() > 0 }

// audience returns the seats that hear this replica's news from itself.
func (r *Replica) audience() Seats {
	if r.carried() == 0 || r.isHub() {
		return r.all()
	}
	return r.where(func(seat Seat, p *peer) bool { return !r.hub.gathered[seat] && p.silence < lapse }).With(r.promised().Seat)
}

// relay returns what a hub passes on: the words that are news, and the latest
// seal. It need not have signed that itself, so its own state delays nobody.
func (r *Replica) relay() (words []Hearsay, latest *Seal) {
	for seat := range r.size() {
		p, stamp := &r.peers[seat], r.peers[seat].latest
		if r.hub.news.Has(seat) {
			words = append(words, Hearsay{seat, p.word})
		}
		if seat == r.self() {
			stamp = r.machine.Stamp
		}
		if latest == nil || stamp.above(latest.Point) {
			if seal, count := r.collect(stamp); count >= r.majority() {
				latest = &seal
			}
		}
	}
	r.hub.news = 0
	return words, latest
}

// onRelayed takes from a pulse what its sender has heard from the others.
func (r *Replica) onRelayed(from Seat, pulse *Pulse) {
	second := ^r.live()
	if from == r.promised().Seat && pulse.Carries > 0 {
		second = r.all()
		for seat := range r.others(r.all().without(from)) {
			if p, probe := &r.peers[seat], pulse.Word.Probes[seat]; probe != 0 && probe != p.probe && r.hub.gathered[seat] {
				p.probe = probe
				r.owe(1 << from)
			}
		}
	}
	for i := range pulse.Relayed {
		if h := &pulse.Relayed[i]; h.Seat != r.self() && h.Seat != from && (second & r.all()).Has(h.Seat) {
			r.peers[h.Seat].word = h.Word
		}
	}
	if seal := pulse.Seal; seal != nil && seal.above(r.seals.confirmed.Point) && r.validSeal(seal) {
		for seat := range r.others(r.all()) {
			if signature := seal.Signatures[seat]; signature != (Signature{}) {
				r.tally(seat, &Confirmation{seal.Stamp, signature})
			}
		}
	}
}
