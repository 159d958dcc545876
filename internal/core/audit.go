package core

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// auditTicks is how long the audit takes to get round the whole log. What is
// added meanwhile waits for the next round.
const auditTicks = 150

// restart is the cure for memory that cannot be trusted. It is as safe as a
// crash, and the disk is checked in turn as it is read.
func (r *Replica) restart(reason string) {
	r.note(NoteRestarted, "%s", reason)
	r.forget()
}

// audit checks, every tick, the mark and a slice of the log. Damage does not
// wait for a restart, and a quiet group would otherwise not meet it until the
// day it is needed.
func (r *Replica) audit() {
	g, d := &r.log, &r.disk
	if !d.recovered() {
		return
	}
	if !r.goodMark(&d.mark) {
		r.restart("the mark does not verify")
		return
	}
	if w := r.word(r.self()); d.writing == (Signature{}) && (w == nil || w.Incarnation != d.mark.Incarnation ||
		w.Counts != d.mark.Voter || w.Promise != r.promised() || w.Head != d.mark.Head.Point()) {
		d.urgent = true
	}
	g.unwritten = slices.DeleteFunc(g.unwritten, func(l *item) bool { return !l.cached() || g.find(l.Position, l.Hash) != l })

	total := uint64(len(g.chain) + len(g.strays))
	sound := r.anchored() && g.length == len(g.chain) &&
		(len(g.chain) > 0 && r.soundItem(len(g.chain)-1) || len(g.chain) == 0 && g.anchor == Checkpoint{})
	var stored []sum.Hash
	for range min(total, total/auditTicks+1) {
		// It goes downwards. Going up, it would never get to the end of a log that grows quickly.
		g.audited = min(g.audited-1, total-1)
		i := int(g.audited)
		sound = sound && r.soundItem(i)
		if l := g.item(i); l.stored {
			stored = append(stored, l.Hash)
			r.evict(l)
		} else if l.cached() && !slices.Contains(g.unwritten, l) {
			g.unwritten = append(g.unwritten, l)
		}
	}
	if !sound {
		r.restart("the log does not verify")
	} else if len(stored) > 0 {
		r.emit(Check{stored})
	}
}

// item counts through the chain, then the strays.
func (g *log) item(i int) *item {
	if i < len(g.chain) {
		return g.chain[i]
	}
	return g.strays[i-len(g.chain)]
}

func (r *Replica) soundItem(i int) bool {
	g := &r.log
	l := g.item(i)
	if !r.validEntry(&l.Entry) || len(l.Bodies) > 0 && !l.Intact() {
		return false
	}
	if i < len(g.chain) {
		return l.Position == g.anchor.Position+1+uint64(i) && g.has(l.Position-1, l.Prev) && l.complete()
	}
	return g.at(l.Position) != l && (i == len(g.chain) || compareItem(g.item(i-1), l.Point()) < 0)
}
