package sim

import (
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// vows are what consensus rests on. A broken one loses a write only if further
// faults follow, so the referee does not wait for that. They hold while it is strict.
type vows struct {
	// marks is each seat's last on disk, and heads the highest that any has named.
	marks [core.MaxSeats]core.Mark
	heads [core.MaxSeats]core.Point
	// words is each seat's last that counted.
	words [core.MaxSeats]core.Word
	// leaders has the process that led each ballot, and parents each entry's predecessor.
	leaders map[core.Ballot]*process
	parents map[sum.Hash]sum.Hash
	// openings are the ballots' first entries, and confirmed the highest that anybody has.
	openings  []core.Point
	confirmed core.Point
}

func newVows() vows {
	return vows{leaders: map[core.Ballot]*process{}, parents: map[sum.Hash]sum.Hash{}}
}

// release frees a replica from its word, after a fault that leaves it no trace of it.
func (v *vows) release(n *node) { v.words[n.seat] = core.Word{} }

func (r *referee) watchVows(n *node, mail any) {
	if n.scrambled {
		r.release(n)
	}
	switch mail := mail.(type) {
	case core.Written:
		r.marks[n.seat] = mail.Mark
		if head := mail.Mark.Head.Point(); head.Compare(r.heads[n.seat]) > 0 {
			r.heads[n.seat] = head
		}
	case core.Answer:
		r.watchSeal(n, &mail.Seal)
	case core.Note:
		if mail.Kind == core.NoteRollback && !r.hurt.Has(n.seat) {
			n.group.fail("%v finds proof of a rollback: %s", n, mail.Detail)
		}
	case core.Progress:
		if origin := mail.Origin; mail.Loaded && !r.hurt.Has(n.seat) && origin.Position > 0 &&
			mail.Stamp.Position == origin.Position && mail.Stamp.Root != origin.Root {
			n.group.fail("%v loads a state that never existed, for position %d", n, origin.Position)
		}
	case core.Send:
		switch message := mail.Message.(type) {
		case *core.Pulse:
			r.watchWord(n, &message.Word)
			for i := 0; i < len(message.Confirmations) && !n.scrambled; i++ {
				r.watchConfirmation(n, message.Confirmations[i].Point)
			}
		case *core.Entry:
			r.watchEntry(n, message)
		}
	}
}

func (v *vows) watchWord(n *node, word *core.Word) {
	if !word.Counts || n.scrambled {
		return
	}
	last := &v.words[n.seat]
	if word.Incarnation == last.Incarnation && (word.Promise.Compare(last.Promise) < 0 || word.Head.Compare(last.Head) < 0) {
		n.group.fail("%v goes back on its word: from promise %v and head %v, to %v and %v",
			n, last.Promise, last.Head, word.Promise, word.Head)
	}
	*last = *word
}

func (v *vows) watchSeal(n *node, seal *core.Seal) {
	holders := 0
	for _, head := range v.heads {
		if head.Compare(seal.Point) >= 0 {
			holders++
		}
	}
	if holders < n.group.majority() {
		n.group.fail("%v answers from %v, which only %d have had on disk", n, seal.Point, holders)
	}
}

func (v *vows) watchEntry(n *node, e *core.Entry) {
	ballot := e.Certificate.Ballot
	v.parents[e.Hash] = e.Prev
	switch leader, opened := v.leaders[ballot]; {
	case opened && leader != n.process:
		n.group.fail("%v has two leaders: %v leads it again after a restart", ballot, n)
	case !opened && e.Epoch == 1:
		v.leaders[ballot], v.openings = n.process, append(v.openings, e.Point())
		v.checkOpenings(n.group, v.confirmed)
	}
}

func (v *vows) watchConfirmation(n *node, point core.Point) {
	if point.Compare(v.confirmed) > 0 {
		v.confirmed = point
	}
	v.checkOpenings(n.group, point)
}

// checkOpenings demands a confirmed entry in the log of every later ballot.
func (v *vows) checkOpenings(g *Group, confirmed core.Point) {
	for _, opening := range v.openings {
		if confirmed.Position == 0 || opening.Ballot.Compare(confirmed.Ballot) <= 0 {
			continue
		}
		hash := opening.Hash
		for position := opening.Position; position > confirmed.Position && hash != (sum.Hash{}); position-- {
			hash = v.parents[hash]
		}
		if hash != confirmed.Hash && hash != (sum.Hash{}) {
			g.fail("%v was won without %v, which is confirmed", opening.Ballot, confirmed)
		}
	}
}
