package consensus

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A new entry often arrives before one of its batches. Links are reliable, so a late batch is seldom
// lost, and whatever is asked for arrives twice. On a full link, asking makes everything later, which
// leaves more to ask for. So a follower asks only when its log has stopped growing, only for the
// batches of the origins that have stopped it, and only when its last request has been answered.

// late is the part of the fetcher that waits for the batches of the entry after the tip. It holds
// off the fetching of whole records for a second at most, unless the log grows.
type late struct {
	// The tip has been at position for waited ticks, and the tried seats have been asked meanwhile.
	position uint64
	waited   ticks
	tried    Seats
	last     request
	// peersHead is the best head that a peer had at the last tick, if it was beyond this replica's log.
	peersHead Point
}

const (
	// partBytes bounds the stretch of log that one request is about.
	partBytes = 512 << 10
	// tickBytes is how much of a batch a slow link takes to every peer in a tick.
	tickBytes = 32 << 10
)

// overdue returns the unlinked items, a window at most, that continue the log under a live leader.
// It returns nil unless the first of them lacks batches, and there is still hope of getting just those.
func (w *late) overdue(v fetchView) (run []*item) {
	log, tip := v.log, v.log.tip()
	if w.position != tip.Position {
		w.position, w.waited, w.tried = tip.Position, 0, 0
	}
	allTried := w.last.timer == 0 && w.tried.With(v.env.self()).Includes(v.peers.present(v.env))
	if hopeless := allTried || w.waited >= oneSecond; hopeless || !v.trustsLeader || len(log.wants) > 0 {
		return nil
	}
	first, _ := log.searchUnlinked(tip.Position+1, checksum.Hash{})
	for _, it := range log.unlinked[first:min(first+v.env.Window, len(log.unlinked))] {
		if it.Position == tip.Position+1 && it.Prev == tip.Hash && it.Certificate.Ballot == v.ballot {
			run, tip = append(run, it), &it.Entry
		}
	}
	if len(run) == 0 || run[0].complete() {
		return nil
	}
	return run
}

// awaitedOrigins returns the seats whose batches an item waits for.
func (v fetchView) awaitedOrigins(it *item) (seats Seats) {
	for _, name := range it.Batches {
		if !it.complete() && v.inbox.find(name) == nil {
			seats = seats.With(name.Seat)
		}
	}
	return seats
}

// askForOverdue asks one peer for the batches that hold up a run, unless their origins are probably still sending.
func (w *late) askForOverdue(v fetchView, run []*item) {
	if w.last.timer > 0 {
		return
	}
	h := w.holdupOf(v, run[0])
	if !h.farBehind && !h.originGone && w.waited < batchGrace+h.sendingTime {
		return
	}
	top, origins := h.extent(v, run)
	if sources := w.bestSources(v, h); sources != 0 && top != nil {
		seat := v.env.anyOf(sources)
		w.tried = w.tried.With(seat)
		w.ask(v, seat, top.Point(), top.Position-run[0].Position+1, origins)
	}
}

// holdup is what keeps the entry after the tip from being complete.
type holdup struct {
	// origins made the missing batches, and holders say that they have stored the entry.
	origins, holders Seats
	// farBehind is set if the inbox has begun to drop batches that did arrive.
	farBehind bool
	// originGone is set if an origin seems to have stopped, or straggles.
	originGone bool
	// sendingTime is how long batches of this size take over a slow link.
	sendingTime ticks
}

func (w *late) holdupOf(v fetchView, next *item) holdup {
	origins, holders, behind := v.awaitedOrigins(next), v.holders(next), v.log.best().Position-next.Position
	hesitant := v.peers.where(v.env, func(_ Seat, p *peer) bool { return p.silence > 1 })
	// If an origin died while sending, the whole group waits. A few later entries show that sooner than ticks do.
	const laterEntries = 4
	unheardSince := v.peers.where(v.env, func(_ Seat, p *peer) bool { return p.heard <= next.Position })
	groupWaits := behind >= laterEntries && !v.env.isMajority(holders) && origins&unheardSince != 0
	silent := origins&v.peers.silent(v.env) != 0 || origins&hesitant != 0 && w.waited >= batchGrace
	return holdup{
		origins: origins, holders: holders,
		farBehind:   behind >= 2*uint64(v.env.Window),
		originGone:  silent || groupWaits || origins&v.stragglers != 0,
		sendingTime: ticks(min(next.Weight-v.log.tip().Weight, partBytes) / tickBytes),
	}
}

// extent returns the last item of a run that the same request can help, and whose batches to ask for.
func (h holdup) extent(v fetchView, run []*item) (top *item, origins Seats) {
	origins, silent := h.origins, v.peers.silent(v.env)
	for _, it := range run {
		// An answer that is too long loses its lowest records, and those are needed first.
		if it.Weight-run[0].Weight > partBytes {
			break
		}
		lacking := v.awaitedOrigins(it)
		if !h.farBehind {
			lacking &= origins | silent
		}
		if lacking != 0 {
			top, origins = it, origins|lacking
		}
	}
	return top, origins
}

// bestSources returns the best of the peers that have not been asked yet. A peer that died with
// the origin still looks live, but the leader cannot have died, since it sent the entry. So the
// leader comes first, unless that would load its link or its own batch is the late one. A peer
// whose link has a queue comes last.
func (w *late) bestSources(v fetchView, h holdup) Seats {
	leader, untried := Seats(1)<<v.ballot.Seat, v.peers.present(v.env).Without(v.env.self())&^w.tried
	speaking := untried &^ v.peers.silent(v.env)
	prompt := speaking & v.peers.where(v.env, func(_ Seat, p *peer) bool { return p.delay <= idleLinkDelay })
	first, second := prompt&leader, prompt&h.holders&^leader
	if loadsLink := h.farBehind || !h.originGone && h.sendingTime > 0; loadsLink || h.origins&leader != 0 {
		first, second = second, first
	}
	if h.farBehind || w.waited >= fetchTimeout {
		return cmp.Or(first, second, speaking&(h.holders|leader), untried)
	}
	return cmp.Or(first, second)
}

func (w *late) ask(v fetchView, seat Seat, top Point, count uint64, origins Seats) {
	w.last.Fetch = Fetch{Position: top.Position, Hash: top.Hash, Count: count}
	w.last.timer = fetchTimeout/2*ticks(max(w.tried.Count(), 1)) + 2*v.peers.seats[seat].delay
	v.env.send(1<<seat, &FetchPart{Fetch: w.last.Fetch, Omit: ^origins})
}

func (w *late) tick(v fetchView) {
	w.last.timer.down(oneSecond)
	w.waited.up()
	if v.log.best().Point() == v.log.tip().Point() {
		w.waited, w.tried = 0, 0
	}
	w.askForUnseenEntries(v)
}

// askForUnseenEntries asks a peer for entries that the leader has not delivered. If the link from the
// leader has stalled, the peers' votes show that long before their statuses do.
func (w *late) askForUnseenEntries(v fetchView) {
	best, leader := v.log.best().Point(), v.ballot.Seat%MaxSeats
	stalled, from := w.peersHead.Above(best) && v.peers.seats[leader].silence > 1, leader
	w.peersHead = best
	for seat := range v.env.others(v.peers.live(v.env).Without(leader)) {
		if head := v.peers.seats[seat].vote.Head; head.Above(w.peersHead) {
			w.peersHead, from = head, seat
		}
	}
	if !stalled || from == leader {
		return
	}
	linkIdle := w.last.timer == 0 && !v.needsCheckpoint && v.peers.linkDelay(v.env) <= idleLinkDelay
	if count := w.peersHead.Position - best.Position; linkIdle && w.peersHead.Ballot == best.Ballot && count <= MaxFetch {
		w.ask(v, from, w.peersHead, count, v.peers.silent(v.env).With(leader))
	}
}
