package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// How entries and their batches enter the log, reach the disk, and are lost from it.

// recover replaces the log by the valid entries among those found on disk, and returns them.
func (l *chainLog) recover(env *environment, mark *markState, found []Entry) (valid []*Entry) {
	*l = chainLog{commit: l.commit, commitSignature: l.commitSignature}
	for i := range found {
		e := &found[i]
		// A record that was dropped for being beyond the horizon may still be on disk when the
		// horizon has moved past it. The promise tells such a record from those that were accepted.
		revived := (mark.Voter || mark.Returned) && e.Point().Disputable() && e.Certificate.Ballot.Above(mark.promised())
		if !revived && env.validEntry(e) {
			valid = append(valid, e)
			l.unlinked = append(l.unlinked, &item{Record: Record{Entry: *e}, stored: true})
		} else {
			l.discarded = append(l.discarded, e.Point())
		}
	}
	l.sortUnlinked()
	return valid
}

// add returns an entry's item, and whether the item is new. It returns nil if the
// entry is not authentic, or there is no room for it.
func (l *chainLog) add(env *environment, mark *markState, held *checkpoints, e *Entry) (it *item, added bool) {
	if it := l.find(e.Position, e.Hash); it != nil {
		return it, false
	}
	if !env.validEntry(e) {
		return nil, false
	}
	l.setAsideBefore(mark, held, e)
	if len(l.unlinked) >= 3*env.Log && !l.makeRoom(e) {
		return nil, false
	}
	// The entry's batches were sent before it, so they are given a moment to arrive.
	it = &item{Record: Record{Entry: *e}, wait: batchGrace}
	i, _ := l.searchUnlinked(e.Position, e.Hash)
	l.unlinked = slices.Insert(l.unlinked, i, it)
	l.changed = true
	if it.cached() {
		l.unwritten = append(l.unwritten, it)
	}
	return it, true
}

// makeRoom drops the unlinked items that the best known log does not need, and reports
// whether there were any. Without it, a replica that fell far behind could never
// learn of a checkpoint that its peers still have.
func (l *chainLog) makeRoom(e *Entry) bool {
	before := len(l.unlinked)
	if best := l.best(); best.Point().Above(e.Point()) {
		e = best
	}
	from, to := e.Base.Position, e.Position
	l.unlinked = slices.DeleteFunc(l.unlinked, func(it *item) bool {
		unneeded := it.Position <= from || it.Position > to
		if unneeded {
			l.discard(it)
		}
		return unneeded
	})
	l.changed = true
	return len(l.unlinked) < before
}

// discard lets the disk delete an item that is being forgotten.
func (l *chainLog) discard(it *item) {
	if it.stored {
		l.discarded = append(l.discarded, it.Point())
	}
}

// fill gives an item its batches, unless too much waits for the disk already.
func (l *chainLog) fill(env *environment, it *item, bodies []Batch) {
	if !it.complete() {
		if l.backlogged(env) {
			return
		}
		l.unwritten = append(l.unwritten, it)
		l.changed = true
		it.wait, it.refused, it.asked, it.pending = 0, 0, 0, 0
	}
	it.Bodies = bodies
}

// fillFromInbox completes an item if all its batches have arrived.
func (l *chainLog) fillFromInbox(env *environment, in *inbox, it *item) {
	if bodies, ok := in.bodies(&it.Entry); ok {
		l.fill(env, it, bodies)
	}
}

// onBatchArrived asks for a review, if the batch could fill a gap.
func (l *chainLog) onBatchArrived() { l.arrived = l.arrived || len(l.gaps) > 0 }

// backlogged reports whether too much waits for the disk to take on more.
func (l *chainLog) backlogged(env *environment) bool {
	size := 0
	for _, it := range l.unwritten {
		size += it.size()
	}
	return size > env.Unwritten
}

// writesAllAbove reports whether the next write leaves the chain on disk from a position
// up. Otherwise the mark of that write would acknowledge a record that was never stored.
func (l *chainLog) writesAllAbove(position uint64) bool {
	missing := 0
	for i := len(l.chain) - 1; i >= 0 && l.chain[i].Position > position; i-- {
		if !l.chain[i].stored {
			missing++
		}
	}
	for _, it := range l.unwritten {
		if !it.stored && it.Position > position && l.at(it.Position) == it {
			missing--
		}
	}
	return missing <= 0
}

// nextWrite returns what the disk is to store and delete next. Only a whole log is trimmed.
func (l *chainLog) nextWrite(mark *markState) (write Write) {
	whole := l.whole(mark)
	write.SetAside = l.superseded
	for _, it := range l.unwritten {
		write.Records = append(write.Records, it.Record)
	}
	for _, p := range l.discarded {
		if l.find(p.Position, p.Hash) == nil { // a discarded entry may have been added again
			write.Drop = append(write.Drop, p.Hash)
		}
	}
	l.discarded = nil
	if whole && l.anchor != l.trimmed {
		write.Trim, l.trimmed = l.anchor.Position+1, l.anchor
	}
	return write
}

// onWritten takes the report of a write. fed is the last position that the state machine has been sent.
func (l *chainLog) onWritten(env *environment, w *Write, fed uint64) {
	l.onSetAside(w.SetAside)
	written := make(map[*item]bool, len(w.Records))
	for i := range w.Records {
		if it := l.find(w.Records[i].Position, w.Records[i].Hash); it != nil {
			it.stored, written[it] = true, true
			it.evict(env, fed)
		}
	}
	l.unwritten = slices.DeleteFunc(l.unwritten, func(it *item) bool {
		return written[it] || l.find(it.Position, it.Hash) != it
	})
}

// evict drops batches from memory if they are on disk, and are not soon to be applied.
func (it *item) evict(env *environment, fed uint64) {
	if it.stored && it.Position-fed-1 >= 4*uint64(env.Window) {
		it.Bodies = nil
	}
}

// onFed drops the stored batches of the positions after from, through to, which the state machine has been sent.
func (l *chainLog) onFed(from, to uint64) {
	for position := from; position != to; position++ {
		l.onApplied(position + 1)
	}
}

// onApplied does the same for one position, which is committed.
func (l *chainLog) onApplied(position uint64) {
	if it := l.at(position); it != nil && it.stored {
		it.Bodies = nil
	}
}

// onLost takes the report that the disk lacks some records. Those that are still in memory are
// written again, and the rest become gaps. It returns a reason to restart if memory is corrupt.
func (l *chainLog) onLost(env *environment, hashes []checksum.Hash) (corruption string) {
	lost := make(map[checksum.Hash]bool, len(hashes))
	for _, hash := range hashes {
		lost[hash] = true
	}
	count := 0
	for _, it := range slices.Concat(l.chain, l.unlinked) {
		if !it.stored || !lost[it.Hash] {
			continue
		}
		if !env.validEntry(&it.Entry) {
			return "the disk was asked for a record that does not verify"
		}
		it.stored, it.refused, l.changed = false, 0, true
		count++
		if it.cached() {
			l.unwritten = append(l.unwritten, it)
		}
	}
	if hole := slices.IndexFunc(l.chain, func(it *item) bool { return !it.complete() }); hole >= 0 {
		l.unlinkFrom(hole)
	}
	if count > 0 {
		env.notify(NoticeRecordLost, "%d records", count)
	}
	return ""
}

// audit verifies a slice of the log in memory, and reports whether the slice is sound. It also
// asks the disk whether it still has those records. The audit runs at every tick, because
// an idle group would otherwise not meet corruption until the day that it needs the data.
func (l *chainLog) audit(env *environment, mark *markState, fed uint64) (sound bool) {
	l.unwritten = slices.DeleteFunc(l.unwritten, func(it *item) bool { return !it.cached() || l.find(it.Position, it.Hash) != it })
	if !l.commitVerifies(env) {
		l.commit = Point{}
	}
	sound = l.anchored(env, mark) && l.length == len(l.chain)
	if len(l.chain) > 0 {
		sound = sound && l.soundItem(env, len(l.chain)-1)
	} else {
		sound = sound && l.anchor == Checkpoint{}
	}

	total := uint64(len(l.chain) + len(l.unlinked))
	var stored []checksum.Hash
	for range min(total, total/auditTicks+1) {
		// The cursor goes downwards. Going up, it would never get to the end of a log that grows quickly.
		l.audited = min(l.audited-1, total-1)
		i := int(l.audited)
		sound = sound && l.soundItem(env, i)
		if it := l.item(i); it.stored {
			stored = append(stored, it.Hash)
			it.evict(env, fed)
		} else if it.cached() && !slices.Contains(l.unwritten, it) {
			l.unwritten = append(l.unwritten, it)
		}
	}
	if sound && len(stored) > 0 {
		env.emit(Check{Records: stored})
	}
	return sound
}

// item counts through the chain, and then through the unlinked items.
func (l *chainLog) item(i int) *item {
	if i < len(l.chain) {
		return l.chain[i]
	}
	return l.unlinked[i-len(l.chain)]
}

// soundItem reports whether an item is authentic, and in its right place.
func (l *chainLog) soundItem(env *environment, i int) bool {
	it := l.item(i)
	if !env.validEntry(&it.Entry) || len(it.Bodies) > 0 && !it.Intact() {
		return false
	}
	if i < len(l.chain) {
		return it.Position == l.anchor.Position+1+uint64(i) && l.has(it.Position-1, it.Prev) && it.complete()
	}
	return l.at(it.Position) != it && (i == len(l.chain) || compareItem(l.item(i-1), it.Point()) < 0)
}
