package core

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// How entries and their batches enter the log, and reach the disk or are lost from it.

func (r *Replica) recoverLog(entries []Entry) {
	r.log = log{}
	// A record that was dropped as void may still lie on the disk when the horizon
	// has moved past it. A voter's promise tells it from those that it accepted.
	promised, voter := r.promised(), r.disk.mark.Voter
	for i := range entries {
		e := &entries[i]
		revived := voter && e.Point().Disputable() && e.Certificate.Ballot.above(promised)
		if !revived && r.validEntry(e) {
			r.promise(&e.Certificate)
			r.log.strays = append(r.log.strays, &item{Record: Record{Entry: *e}, stored: true})
		} else {
			r.log.discarded = append(r.log.discarded, e.Point())
		}
	}
	r.log.sortStrays()
}

// learn takes note of an entry that might lead to a better log, from anybody.
func (r *Replica) learn(e *Entry) {
	if e.Point().above(r.log.tip().Point()) {
		r.takeEntry(e)
	}
}

// takeEntry returns an entry's item, which is new if the entry is authentic and
// there is room for it.
func (r *Replica) takeEntry(e *Entry) *item {
	g := &r.log
	if l := g.find(e.Position, e.Hash); l != nil {
		return l
	}
	if !r.validEntry(e) || len(g.strays) >= 3*r.config.Log && !g.makeRoom(e) {
		return nil
	}
	r.promise(&e.Certificate)
	// Its batches were sent before it, so they are given a moment to arrive.
	l := &item{Record: Record{Entry: *e}, wait: grant}
	i, _ := g.stray(e.Position, e.Hash)
	g.strays = slices.Insert(g.strays, i, l)
	g.changed = true
	if l.cached() {
		g.unwritten = append(g.unwritten, l)
	}
	return l
}

// fill gives an item its batches.
func (r *Replica) fill(l *item, bodies []Batch) {
	if !l.complete() {
		if r.backlogged() {
			return
		}
		r.log.unwritten = append(r.log.unwritten, l)
		r.log.changed = true
		l.wait, l.refused = 0, 0
	}
	l.Bodies = bodies
}

// backlogged reports whether too much waits for the disk to take on more.
func (r *Replica) backlogged() bool {
	size := 0
	for _, l := range r.log.unwritten {
		size += l.size()
	}
	return size > r.config.Unwritten
}

func (r *Replica) onStored(records []Record) {
	written := make(map[*item]bool, len(records))
	for i := range records {
		if l := r.log.find(records[i].Position, records[i].Hash); l != nil {
			l.stored, written[l] = true, true
			r.evict(l)
		}
	}
	r.log.unwritten = slices.DeleteFunc(r.log.unwritten, func(l *item) bool {
		return written[l] || r.log.find(l.Position, l.Hash) != l
	})
}

// evict lets go of batches that are on disk, unless they are soon to be applied.
func (r *Replica) evict(l *item) {
	if l.stored && l.Position-r.machine.fed-1 >= 4*uint64(r.config.Window) {
		l.Bodies = nil
	}
}

// onLost writes again the records that are still in memory, and makes holes of the rest.
func (r *Replica) onLost(hashes []sum.Hash) {
	lost := make(map[sum.Hash]bool, len(hashes))
	for _, hash := range hashes {
		lost[hash] = true
	}
	g, count := &r.log, 0
	for _, l := range slices.Concat(g.chain, g.strays) {
		if l.stored && lost[l.Hash] {
			if !r.validEntry(&l.Entry) {
				r.restart("the disk was asked for a record that does not verify")
				return
			}
			l.stored, l.refused, g.changed = false, 0, true
			if count++; l.cached() {
				g.unwritten = append(g.unwritten, l)
			}
		}
	}
	if hole := slices.IndexFunc(g.chain, func(l *item) bool { return !l.complete() }); hole >= 0 {
		g.cut(hole)
	}
	if count > 0 {
		r.note(NoteRecordLost, "%d records", count)
	}
}
