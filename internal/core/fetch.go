package core

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Fetch asks for a record, and for Count-1 of its predecessors.
type Fetch struct {
	Position uint64
	Hash     sum.Hash
	Count    uint64
}

// Fetched has those that the sender holds, last first. It refuses the rest.
type Fetched struct {
	Fetch
	Records []Record
}

const (
	// fetchCount bounds one fetch, and fetches how many are under way.
	fetchCount, fetches = 256, 8
	// forkCount is how many entries are fetched at a time in search of a fork.
	forkCount = 8
)

// question is the last fetch of its kind, and how long the next may wait for its
// answer. So each takes the place of another on the link, and none adds to a queue.
type question struct {
	Fetch
	rest ticks
}

func (q *question) onAnswer(reply *Fetched) {
	if reply.Fetch == q.Fetch {
		q.rest = 0
	}
}

// missing returns what is to be fetched for a gap.
func (g *log) missing(l *item) Fetch {
	if !l.complete() {
		fetch := Fetch{Position: l.Position, Hash: l.Hash, Count: 1}
		for l.Position%fetchCount != 0 {
			if l = g.find(l.Position-1, l.Prev); l == nil || l.complete() || fetch.Count == fetchCount {
				break
			}
			fetch.Count++
		}
		return fetch
	}
	// Ask for the entries down to the next one known, and no more.
	known := g.tip().Position
	if i, _ := g.stray(l.Position-1, sum.Hash{}); i > 0 {
		known = max(known, g.strays[i-1].Position)
	}
	count := uint64(forkCount)
	if known < l.Position-1 {
		count = min(l.Position-1-known, fetchCount)
	}
	return Fetch{Position: l.Position - 1, Hash: l.Prev, Count: count}
}

// fetch asks for what the gaps need, from one peer after another. What all have
// refused is asked for again, now and then.
func (r *Replica) fetch() {
	g := &r.log
	if len(g.gaps) == 0 || r.backlogged() {
		return
	}
	overdue := r.overdue()
	if overdue != nil {
		r.askForLate(overdue)
	}
	peers, room, delay := r.present().without(r.self()), fetches, r.delay()
	ask := func(seats Seats, l *item, wait ticks) {
		fetch := g.missing(l)
		r.fetching.Fetch, l.wait = fetch, wait
		r.send(seats, &fetch)
		// On a link with a queue, each fetch that is made again for being late makes all
		// the rest later, so they go one at a time. A checkpoint leaves room for small holes
		// only. What has been refused fills no link, and must not take the others' turn.
		small := l.complete() && fetch.Count <= forkCount
		if l.refused == 0 && (delay > clearLink || r.refilling() && !small) {
			r.fetching.rest = 2 * (retry + delay)
		}
	}
	for _, l := range g.gaps {
		if room == 0 || r.fetching.rest > 0 {
			return
		}
		untried := peers &^ l.refused
		switch {
		case overdue != nil && !l.complete() && l.Certificate.Ballot == r.promised():
		case untried != 0 && (l.wait > 0 || r.awaited(l)):
			room--
		case l.wait > 0 || peers == 0:
		case untried != 0:
			room--
			// Those that are live, and have said that they have it, first; but
			// not for ever, since they may be unable to send it.
			likely := r.live() & r.holders(l)
			if untried&likely != 0 && l.age < 2*retry {
				untried &= likely
			}
			ask(1<<r.anyOf(untried), l, retry+delay)
		default:
			ask(peers, l, oneSecond)
		}
	}
}

// holders returns the seats whose words say that they have stored an entry.
func (r *Replica) holders(l *item) Seats {
	return r.where(func(_ Seat, p *peer) bool { return !l.Point().above(p.word.Head) })
}

// refilling reports whether a checkpoint must come before the log is of any use.
func (r *Replica) refilling() bool {
	return slices.ContainsFunc(r.log.wants, func(c Checkpoint) bool { return !r.holds(c) })
}

// awaited reports whether a new entry's batches are probably still on their way, to
// a replica that has a checkpoint to fetch first and so is in no hurry.
func (r *Replica) awaited(l *item) bool {
	return !l.complete() && l.age < retry && l.Certificate.Ballot == r.promised() && r.refilling()
}

func (r *Replica) onFetch(from Seat, fetch *Fetch, omit Seats) {
	reply := Fetched{Fetch: *fetch}
	g, hash := &r.log, fetch.Hash
	for i := range min(max(fetch.Count, 1), fetchCount) {
		// Past a hole of its own it cannot follow the hashes, and so it guesses.
		position := fetch.Position - i
		l := cmp.Or(g.find(position, hash), g.at(position))
		if next, _ := g.stray(position, sum.Hash{}); l == nil && next < len(g.strays) && g.strays[next].Position == position {
			l = g.strays[next]
		}
		if l != nil {
			if hash = l.Prev; l.complete() {
				reply.Records = append(reply.Records, l.Record)
			}
		}
	}
	r.emit(Supply{from, reply, omit})
}

func (r *Replica) onFetched(from Seat, reply *Fetched) {
	g := &r.log
	if from != r.self() && r.backlogged() {
		return // records that there is no room for must not pass for a refusal
	}
	r.fetching.onAnswer(reply)
	for _, l := range g.gaps {
		wanted := l.Hash
		if l.complete() {
			wanted = l.Prev
		}
		if wanted == reply.Hash && from != r.self() && !l.refused.Has(from) {
			l.wait, l.refused = 0, l.refused.With(from)
		}
	}
	for i := range reply.Records {
		record := &reply.Records[i]
		if !record.Intact() || from == r.self() && g.find(record.Position, record.Hash) == nil {
			continue
		}
		if l := r.takeEntry(&record.Entry); l != nil && !l.cached() {
			r.fill(l, record.Bodies)
		} else if l != nil && l.refused == 0 {
			l.wait = 0
		}
	}
	if from == r.self() {
		r.machine.reading = 0
	} else {
		r.hurry(reply)
	}
}

// hurry gets the strays looked at in this step, however many they are. That costs
// as much as the log is long, so any other holes are asked for first.
func (r *Replica) hurry(reply *Fetched) {
	g := &r.log
	if !g.changed && !g.arrived {
		return
	}
	g.gaps = slices.DeleteFunc(g.gaps, func(l *item) bool {
		return l.complete() && (l.Hash == reply.Hash || g.find(l.Position-1, l.Prev) != nil)
	})
	if !slices.ContainsFunc(g.gaps, func(l *item) bool { return l.complete() && l.refused == 0 }) {
		g.gaps, g.wants = nil, nil
	}
}

func (r *Replica) tickCatchUp() {
	r.fetching.rest.down(oneSecond)
	for _, l := range r.log.gaps {
		l.wait.down(oneSecond)
		l.age.up()
	}
	r.tickLate()
}
