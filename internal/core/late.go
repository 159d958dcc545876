package core

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// A new entry often comes before one of its batches. Links are reliable, so late
// is seldom lost, and all that is asked for arrives twice: on a full link, asking
// makes everything later, and so makes more to ask for. A follower therefore asks
// only when its log has stopped, only for the makers that have stopped it, and
// only when its last question has been answered.

// FetchPart is a [Fetch] that leaves out some seats' batches.
type FetchPart struct {
	Fetch
	Omit Seats
}

// FetchedPart is the answer to that. It refuses nothing.
type FetchedPart struct{ Fetched }

// late is a follower's wait for the batches of the entry after its tip.
//
// Invariant: none is needed. It only holds off fetch.go, which asks for whole records.
// Restored: it does so for a second at most, unless the log grows.
type late struct {
	// The tip has been at position for waited, and tried have been asked meanwhile.
	position uint64
	waited   ticks
	tried    Seats
	question
	// rumour is the best head that a peer had, and this replica did not, at the last tick.
	rumour Point
}

const (
	// grant is how many ticks a new entry's batches are given to arrive.
	grant = 2
	// clearLink is the most delay of a link with no queue.
	clearLink = 2
	// partBytes bounds the log that one question is about.
	partBytes = 512 << 10
	// tickBytes is how much of a batch a thin link takes to every peer in a tick.
	tickBytes = 32 << 10
)

// overdue returns the strays that continue the log under a leader, a window of them
// at most, if the first lacks batches and there is still hope of getting just those.
func (r *Replica) overdue() (run []*item) {
	g, w, tip := &r.log, &r.late, r.log.tip()
	if w.position != tip.Position {
		w.position, w.waited, w.tried = tip.Position, 0, 0
	}
	if r.office.trust == 0 || len(g.wants) > 0 || w.waited >= oneSecond || w.rest == 0 && w.tried.With(r.self()).includes(r.present()) {
		return nil
	}
	first, _ := g.stray(tip.Position+1, sum.Hash{})
	for _, l := range g.strays[first:min(first+r.config.Window, len(g.strays))] {
		if l.Position == tip.Position+1 && l.Prev == tip.Hash && l.Certificate.Ballot == r.promised() {
			run, tip = append(run, l), &l.Entry
		}
	}
	if len(run) == 0 || run[0].complete() {
		return nil
	}
	return run
}

// makers returns the seats whose batches an item waits for.
func (r *Replica) makers(l *item) (seats Seats) {
	for _, name := range l.Batches {
		if !l.complete() && r.inbox.find(name) == nil {
			seats = seats.With(name.Seat)
		}
	}
	return seats
}

// askForLate asks one peer to stand in for the makers that hold up a run, unless
// they are probably still sending.
func (r *Replica) askForLate(run []*item) {
	w := &r.late
	if w.rest > 0 {
		return
	}
	h := r.holdupOf(run[0])
	if !h.far && !h.gone && w.waited < grant+h.sending {
		return
	}
	top, makers := r.heldUp(run, h)
	if choice := r.standIns(h); choice != 0 && top != nil {
		seat := r.anyOf(choice)
		w.tried = w.tried.With(seat)
		r.askPart(seat, top.Point(), top.Position-run[0].Position+1, makers)
	}
}

// holdup is what keeps the entry after the tip from being complete.
type holdup struct {
	// makers' batches are missing, and holders say that they have them all.
	makers, holders Seats
	// far is set so far behind that the inbox has begun to drop what did arrive.
	far bool
	// gone is set if a maker seems to have stopped.
	gone bool
	// sending is how long batches of this size take over a thin link.
	sending ticks
}

func (r *Replica) holdupOf(next *item) holdup {
	makers, holders, behind := r.makers(next), r.holders(next), r.log.best().Position-next.Position
	doubtful := r.where(func(_ Seat, p *peer) bool { return p.silence > 1 })
	// If a maker died while sending, the group waits too. Later entries show that sooner than ticks do.
	const later = 4
	stranded := behind >= later && holders.Count() < r.majority() &&
		makers&r.where(func(_ Seat, p *peer) bool { return p.heard <= next.Position }) != 0
	return holdup{
		makers: makers, holders: holders,
		far:     behind >= 2*uint64(r.config.Window),
		gone:    makers&r.silent() != 0 || makers&doubtful != 0 && r.late.waited >= grant || stranded,
		sending: ticks(min(next.Weight-r.log.tip().Weight, partBytes) / tickBytes),
	}
}

// heldUp returns the last of a run that the same question can help, and whose batches to ask for.
func (r *Replica) heldUp(run []*item, h holdup) (top *item, makers Seats) {
	makers, silent := h.makers, r.silent()
	for _, l := range run {
		// An answer is cut short from the bottom, and it is the bottom that is needed.
		if l.Weight-run[0].Weight > partBytes {
			break
		}
		lacking := r.makers(l)
		if !h.far {
			lacking &= makers | silent
		}
		if lacking != 0 {
			top, makers = l, makers|lacking
		}
	}
	return top, makers
}

// standIns returns the best of the peers that have not been asked yet. Any that died
// with the maker still looks live, except that the group would not be waiting for
// this if the leader had. So the leader is first, unless that would load its link
// or it is the one that is late. A peer with a queue is the last.
func (r *Replica) standIns(h holdup) Seats {
	leader, untried := Seats(1)<<r.promised().Seat, r.present().without(r.self())&^r.late.tried
	speaking := untried &^ r.silent()
	prompt := speaking & r.where(func(_ Seat, p *peer) bool { return p.delay <= clearLink })
	first, second := prompt&leader, prompt&h.holders&^leader
	if h.far || !h.gone && h.sending > 0 || h.makers&leader != 0 {
		first, second = second, first
	}
	if h.far || r.late.waited >= retry {
		return cmp.Or(first, second, speaking&(h.holders|leader), untried)
	}
	return cmp.Or(first, second)
}

func (r *Replica) askPart(seat Seat, top Point, count uint64, makers Seats) {
	w := &r.late
	w.Fetch = Fetch{top.Position, top.Hash, count}
	w.rest = retry/2*ticks(max(w.tried.Count(), 1)) + 2*r.peers[seat].delay
	r.send(1<<seat, &FetchPart{w.Fetch, ^makers})
}

// onFetchedPart takes what was asked for as if it had come from its makers.
func (r *Replica) onFetchedPart(reply *Fetched) {
	if r.backlogged() {
		return
	}
	r.late.onAnswer(reply)
	for i := range reply.Records {
		record := &reply.Records[i]
		r.learn(&record.Entry)
		for j := range record.Bodies {
			r.onBatch(&record.Bodies[j], false)
		}
	}
	r.hurry(reply)
}

func (r *Replica) tickLate() {
	w := &r.late
	w.rest.down(oneSecond)
	if w.waited.up(); r.log.best().Point() == r.log.tip().Point() {
		w.waited, w.tried = 0, 0
	}
	r.followRumour()
}

// followRumour asks for entries that the others have. If the link from the leader has
// stalled, their words show it long before their statuses do, and any can stand in for it.
func (r *Replica) followRumour() {
	w, best, leader := &r.late, r.log.best().Point(), r.leaderSeat()
	stalled, from := w.rumour.above(best) && r.peers[leader].silence > 1, leader
	w.rumour = best
	for seat := range r.others(r.live().without(leader)) {
		if head := r.peers[seat].word.Head; head.above(w.rumour) {
			w.rumour, from = head, seat
		}
	}
	if count := w.rumour.Position - best.Position; stalled && from != leader && w.rest == 0 && !r.refilling() &&
		r.delay() <= clearLink && w.rumour.Ballot == best.Ballot && count <= fetchCount {
		r.askPart(from, w.rumour, count, r.silent().With(leader))
	}
}
