package core

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Catching up needs no leader. A log that ranks higher than a replica's own has
// all that was committed with that replica's help, so it may take one from
// anybody. Following the leader, filling holes, preparing to lead and starting
// from an empty disk are therefore all the same: entries become strays, missing
// records are fetched by hash, and the best usable stray becomes the tip.

// Fetch asks for a record, and for Count-1 of its predecessors.
type Fetch struct {
	Position uint64
	Hash     sum.Hash
	Count    uint64
}

// Fetched answers a [Fetch], last record first. Without records it is a refusal.
type Fetched struct {
	Fetch
	Records []Record
}

const (
	// fetchCount bounds one fetch, and fetches how many are under way.
	fetchCount, fetches = 256, 8
	// forkCount is how many entries are fetched at a time in search of a fork.
	forkCount = 8
	// fewStrays is how many can be looked through at every step.
	fewStrays = 256
)

func (r *Replica) catchUp(ticked bool) {
	g := &r.log
	if !r.disk.reported {
		return
	}
	if ticked {
		// What the mark names is wanted even if no peer mentions it.
		r.learn(&r.disk.mark.Head)
		// And what was derived from the strays may have rotted.
		g.changed = g.changed || r.beat%uint64(oneSecond) == 0
	}
	if g.changed && (len(g.strays) <= fewStrays || ticked || len(g.gaps) == 0) {
		r.review()
	}
	if tip := g.tip(); tip.Base.Position > g.anchor.Position && r.holds(tip.Base) && r.validEntry(tip) {
		g.trim(tip.Base)
	}
	r.fetch()
	if ticked {
		r.shelve()
	}
}

// review looks through the strays.
func (r *Replica) review() {
	g, whole := &r.log, r.whole()
	r.graft()
	r.survey()
	g.changed = false
	if !whole && r.whole() && r.disk.listened {
		r.note(NoteHolesFilled, "whole through %v", g.tip().Point())
	}
	// A later epoch may have been salvaged from below this chain's anchor. Its
	// log then runs through the chain, and must be followed from further down.
	if len(g.chain) > 0 && len(g.gaps) == 0 && r.supersedes(g.tip(), g.anchor) {
		g.cut(0)
	}
}

// supersedes reports whether the best entry known makes a checkpoint of an
// earlier epoch useless, by starting from a lower one that is on the shelf.
func (r *Replica) supersedes(e *Entry, c Checkpoint) bool {
	best := r.best()
	return best.Epoch > e.Epoch && best.Base.Position < c.Position && r.holds(best.Base)
}

// footing is what a stray stands on.
type footing struct {
	// from is the position above which all its predecessors are complete.
	from uint64
	// base is a checkpoint on the shelf from which they lead to it, if usable.
	base   Checkpoint
	usable bool
}

// footings works out what each stray stands on, from the bottom up.
func (r *Replica) footings() []footing {
	g := &r.log
	footings, goal := make([]footing, len(g.strays)), r.best().Base
	for i, l := range g.strays {
		if !l.complete() {
			r.gather(l)
		}
		f := footing{from: l.Position - 1}
		if parent, ok := g.stray(l.Position-1, l.Prev); ok {
			f = footings[parent]
		} else if g.has(l.Position-1, l.Prev) {
			f = footing{g.anchor.Position, g.anchor, true}
		}
		switch {
		case !l.complete():
			f = footing{from: l.Position}
		case l.Reset.Salvaged:
			f.base, f.usable = l.Base, f.from <= l.Base.Position && r.holds(l.Base)
		case f.usable && l.Base.Position <= f.base.Position:
		case f.from <= l.Base.Position && r.holds(l.Base) && !r.supersedes(&l.Entry, l.Base):
			f.base, f.usable = l.Base, true
		case !f.usable && l.Position-1 == goal.Position && l.Prev == goal.Entry && r.holds(goal):
			// The entry that names this checkpoint lies beyond a hole.
			f.base, f.usable = goal, true
		}
		footings[i] = f
	}
	return footings
}

// graft makes the best usable stray the tip, if that is an improvement.
func (r *Replica) graft() {
	g := &r.log
	footings := r.footings()
	var top *link
	var base Checkpoint
	for i, l := range g.strays {
		if footings[i].usable && l.Point().above(g.tip().Point()) && (top == nil || l.Point().above(top.Point())) {
			top, base = l, footings[i].base
		}
	}
	if top == nil || !r.validEntry(&top.Entry) {
		return
	}
	var path []*link
	for l := top; l != nil && l.Position > base.Position && g.at(l.Position) != l; l = g.find(l.Position-1, l.Prev) {
		if len(path) > 0 && l.Position >= path[len(path)-1].Position {
			return
		}
		path = append(path, l)
	}
	if len(path) == 0 {
		return
	}
	slices.Reverse(path)
	first, tip := path[0], g.tip().Point()
	if first.Position <= tip.Position && top.Certificate.Ballot == tip.Ballot {
		return // a rival, not a successor
	}
	if top.Position-base.Position > 3*uint64(r.config.Log) && base.Position < top.Base.Position {
		return // the chain must not outgrow a checkpoint that this replica never got
	}

	joined := g.has(first.Position-1, first.Prev) && base.Position >= g.anchor.Position
	keep := 0
	if joined {
		keep = int(first.Position - 1 - g.anchor.Position)
	} else if r.disk.listened && base.Position > 0 {
		r.note(NoteJumped, "from %v to the checkpoint at position %d", tip, base.Position)
	}
	if keep < len(g.chain) {
		anchor := g.anchor
		g.cut(keep)
		g.anchor = anchor
	}
	if !joined {
		g.anchor = base
	}
	g.chain = append(g.chain, path...)
	g.trim(base)
	g.strays = slices.DeleteFunc(g.strays, func(l *link) bool { return g.at(l.Position) == l })
}

// survey drops the strays that lead to no better log, and finds out what is
// missing for the others, from the top down.
func (r *Replica) survey() {
	g := &r.log
	tip := g.tip().Point()
	// floors[i] is the highest base among stray i's better descendants, plus one.
	floors := make([]uint64, len(g.strays))
	g.highest, g.gaps, g.wants = Entry{}, nil, nil
	var tops []*link
	for i, l := range slices.Backward(g.strays) {
		if l.Point().above(tip) {
			if floors[i] == 0 {
				tops = append(tops, l)
			}
			floors[i] = max(floors[i], l.Base.Position+1)
		}
		if floors[i] == 0 {
			continue
		}
		parent, found := g.stray(l.Position-1, l.Prev)
		if found {
			floors[parent] = max(floors[parent], floors[i])
		}
		if l.Position >= floors[i] && (!l.complete() || !found && !g.has(l.Position-1, l.Prev) && l.Position > floors[i]) {
			g.gaps = append(g.gaps, l)
		}
	}
	slices.SortStableFunc(tops, func(a, b *link) int { return b.Point().Compare(a.Point()) })
	for i, l := range tops {
		if i == 0 {
			g.highest = l.Entry
		}
		r.want(&l.Entry)
	}
	if head := &r.disk.mark.Head; !r.whole() {
		r.want(head)
	}

	kept := g.strays[:0]
	for i, l := range g.strays {
		if floors[i] != 0 || !r.whole() {
			kept = append(kept, l)
		} else if l.stored {
			r.disk.drop = append(r.disk.drop, l.Point())
		}
	}
	clear(g.strays[len(kept):])
	g.strays = kept
}

// want asks for an entry's base, unless the chain leads to it.
func (r *Replica) want(e *Entry) {
	g := &r.log
	leads := g.has(e.Base.Position, e.Base.Entry) && (e.Epoch == g.tip().Epoch || e.Base == g.tip().Base)
	if !leads && len(g.wants) < 4 && !slices.Contains(g.wants, e.Base) {
		g.wants = append(g.wants, e.Base)
	}
}

// missing returns what is to be fetched for a gap.
func (g *log) missing(l *link) Fetch {
	if !l.complete() {
		return Fetch{l.Position, l.Hash, 1}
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
	return Fetch{l.Position - 1, l.Prev, count}
}

// fetch asks for what the gaps need, from one peer after another. What all have
// refused is asked for again, now and then.
func (r *Replica) fetch() {
	g := &r.log
	if len(g.gaps) == 0 || r.backlogged() {
		return
	}
	peers, room := r.present()&^(1<<r.self()), fetches
	for _, l := range g.gaps {
		if room == 0 {
			return
		}
		untried := peers &^ l.refused
		switch {
		case l.wait > 0 && untried != 0:
			room--
		case l.wait > 0 || peers == 0:
		case untried != 0:
			room--
			// Those that are live, and have said that they have it, first.
			likely := r.live() & r.where(func(_ Seat, p *peer) bool { return !l.Point().above(p.word.Head) })
			if untried&likely != 0 {
				untried &= likely
			}
			fetch := g.missing(l)
			r.send(1<<r.anyOf(untried), &fetch)
			l.wait = retry
		default:
			fetch := g.missing(l)
			r.send(peers, &fetch)
			l.wait = oneSecond
		}
	}
}

func (r *Replica) anyOf(seats Seats) Seat {
	seat := Seat(r.config.Random() % MaxSeats)
	for !seats.Has(seat) {
		seat = (seat + 1) % MaxSeats
	}
	return seat
}

func (r *Replica) onFetch(from Seat, fetch *Fetch) {
	reply := Fetched{Fetch: *fetch}
	l := r.log.find(fetch.Position, fetch.Hash)
	for ; l != nil && l.complete() && uint64(len(reply.Records)) < min(max(fetch.Count, 1), fetchCount); l = r.log.find(l.Position-1, l.Prev) {
		reply.Records = append(reply.Records, l.Record)
	}
	r.emit(Supply{from, reply})
}

func (r *Replica) onFetched(from Seat, reply *Fetched) {
	g := &r.log
	for _, l := range g.gaps {
		if wanted := g.missing(l); wanted.Hash == reply.Hash && from != r.self() {
			if !l.refused.Has(from) || len(reply.Records) > 0 {
				l.wait = 0
			}
			l.refused = l.refused.With(from)
		}
	}
	for i := range reply.Records {
		record := &reply.Records[i]
		if !record.Intact() {
			continue
		}
		if l := r.admitEntry(&record.Entry); l != nil && !l.cached() {
			r.fill(l, record.Bodies)
		} else if l != nil {
			l.wait = 0
		}
	}
	if len(reply.Records) > 0 {
		// The gaps are out of date, which gets them looked at in this step.
		g.gaps, g.changed = nil, true
		r.machine.reading = 0
	}
}

// stuck returns the keeper's report on a checkpoint that cannot be had.
func (r *Replica) stuck(c Checkpoint) Stuck {
	if i := slices.IndexFunc(r.shelf.Stuck, func(s Stuck) bool { return s.Root == c.Root }); i >= 0 {
		return r.shelf.Stuck[i]
	}
	return Stuck{}
}

// asked returns the seats that have refused all that this replica is missing.
func (r *Replica) asked() Seats {
	g, asked := &r.log, r.all()
	if g.changed || !r.disk.reported {
		return 0
	}
	for _, l := range g.gaps {
		asked &= l.refused.With(r.self())
	}
	for _, c := range g.wants {
		switch stuck := r.stuck(c); {
		case r.holds(c):
		case stuck.Root == c.Root:
			asked &= stuck.Refused.With(r.self())
		default:
			return 0
		}
	}
	return asked
}

// settled reports whether catching up has got as far as those present allow.
func (r *Replica) settled() bool { return r.asked().includes(r.present()) }

func (r *Replica) tickCatchUp() {
	for _, l := range r.log.gaps {
		l.wait.down(oneSecond)
	}
}

// shelve tells the keeper which checkpoints matter.
func (r *Replica) shelve() {
	g, d := &r.log, &r.disk
	base := g.tip().Base
	order := Shelve{Present: r.present() &^ (1 << r.self()), Salvage: r.office.salvaging}
	for _, c := range []Checkpoint{g.anchor, base, d.mark.Head.Base, d.mark.Saved, d.anchor, d.saved, r.office.salvaged} {
		order.Keep = append(order.Keep, c.Root)
	}
	for _, c := range g.wants {
		order.Want = append(order.Want, c.Root)
	}
	// A replica makes its own checkpoints, and fetches one only if it failed to.
	if !r.holds(base) && r.machine.Stamp.Position > base.Position && !r.shelf.Busy && r.machine.sinceSave > retry {
		order.Want = append(order.Want, base.Root)
	}
	r.emit(order)
}
