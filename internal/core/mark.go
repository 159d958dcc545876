package core

import "slices"

// Mark is what a vote rests on. Data can be fetched again and a promise cannot,
// so the mark is kept apart from the data. A replica with a good mark knows
// what it lacks, whatever became of the rest.
type Mark struct {
	Incarnation Incarnation
	Voter       bool
	// Promise and Head never fall within an incarnation.
	Promise Certificate
	Head    Entry
	// Anchor is the checkpoint that the log starts from. A leader signed for it,
	// but perhaps in an entry that has since lost to another.
	Anchor Checkpoint
	// Saved is a checkpoint that the leader may have counted this seat as holding.
	Saved Checkpoint
	// Seal is the latest that this replica's log bore out, or one that it belies.
	Seal      Seal
	Signature Signature
}

// Found returns the first mark of a seat in a new group: a voter, at epoch 1.
func Found(secret []byte, seats int, seat Seat) Mark {
	first := Entry{Certificate: Certificate{Ballot: Ballot{Era: 1}}, Position: 1, Epoch: 1}
	for seat := range Seat(seats) {
		NewNotary(secret, seats, seat).Endorse(&first.Certificate)
		first.Roster[seat] = 1
	}
	NewNotary(secret, seats, 0).SignEntry(&first)
	mark := Mark{Incarnation: 1, Voter: true, Promise: first.Certificate, Head: first}
	NewNotary(secret, seats, seat).SignMark(&mark)
	return mark
}

// disk is the mark, and how much of it the disk is known to have. What is
// durable is this replica's own word, in peers[self].
//
// Invariant: the mark bears this seat's signature.
// Restored: it is checked before each change and each tick; if it fails, the
// replica starts again from its disk.
type disk struct {
	mark Mark
	// synced is the signature of the last mark written.
	synced Signature
	// given is the signature of this replica's word, so that an old one cannot pass for it.
	given Signature
	// anchor and saved are the checkpoints that the mark on disk names.
	anchor, saved Checkpoint
	// writing is the signature of the mark in flight.
	writing Signature
	// next is that mark's anchor, which a crash may yet make the one that counts.
	next Checkpoint
	// waited is how long the disk has been silent.
	waited ticks
	// urgent is set when the mark has a change that somebody waits for.
	urgent bool
}

func (d *disk) recovered() bool { return d.mark.Incarnation != 0 }

func (r *Replica) promised() Ballot { return r.disk.mark.Promise.Ballot }

// leaderSeat is the seat that holds the ballot promised, or held it.
func (r *Replica) leaderSeat() Seat { return r.promised().Seat % MaxSeats }

// amend changes the mark, but never signs one that it has not just verified.
func (r *Replica) amend(change func(*Mark)) {
	if mark := &r.disk.mark; r.config.Notary.Owns(mark) {
		change(mark)
		r.config.Notary.SignMark(mark)
	}
}

// goodMark reports whether a mark is this seat's and all in it is evidence.
func (r *Replica) goodMark(m *Mark) bool {
	return r.config.Notary.Owns(m) && m.Incarnation != 0 &&
		(!m.Voter && m.Promise.Ballot == Ballot{} || r.validCertificate(&m.Promise)) &&
		(!m.Voter && m.Head.Point() == Point{} || r.validEntry(&m.Head))
}

func (r *Replica) onRecovered(found *Recovered) {
	if r.disk.recovered() {
		return
	}
	// One clock alone must not say on which side of the horizon a counter lies, so
	// that waits for a majority of them. The disk will be read again.
	far := Point{Ballot: found.Mark.Promise.Ballot}.Disputable() || found.Mark.Head.Point().Disputable() ||
		slices.ContainsFunc(found.Entries, func(e Entry) bool { return e.Point().Disputable() })
	if far && r.clock.readings < r.majority() {
		// The first time, that is as soon as the others can have been heard.
		r.disk.waited = max(r.disk.waited, oneSecond-2*retry)
		return
	}
	hasHead := slices.ContainsFunc(found.Entries, func(e Entry) bool { return e.Hash == found.Mark.Head.Hash })
	r.listening = listening{remembers: hasHead && found.Mark.Voter && r.config.Notary.Owns(&found.Mark)}
	r.shelf = shelf{}
	r.disk = disk{mark: found.Mark, anchor: found.Mark.Anchor, saved: found.Mark.Saved, urgent: true}
	if !r.goodMark(&found.Mark) {
		r.reincarnate(Checkpoint{})
		r.note(NoteBlank, "no good mark; joining as incarnation %x", r.disk.mark.Incarnation)
	}
	// The copy makes up for a mark that has gone back in time. Its head is no
	// debt, since it was written before the records were known to be safe.
	if r.config.Notary.Owns(&found.Copy) {
		r.promise(&found.Copy.Promise)
		if found.Copy.Anchor.Position > r.disk.mark.Anchor.Position {
			r.amend(func(m *Mark) { m.Anchor = found.Copy.Anchor })
		}
		r.weigh(&found.Copy.Seal)
	}
	r.recoverLog(found.Entries)
	r.office.trust = 0
}

// reincarnate makes this replica somebody new, who is no voter and owes nothing.
func (r *Replica) reincarnate(anchor Checkpoint) {
	r.disk.mark = Mark{Incarnation: Incarnation(r.nonce()), Anchor: anchor}
	r.config.Notary.SignMark(&r.disk.mark)
	r.disk.urgent = true
	r.me().word = Word{}
}

// promise adopts a certified ballot that is higher than any before. That is
// always safe, and it is all there is to voting.
func (r *Replica) promise(c *Certificate) {
	if !c.Ballot.above(r.promised()) || !r.validCertificate(c) {
		return
	}
	r.amend(func(m *Mark) { m.Promise = *c })
	r.disk.urgent = true
	r.office = office{trust: patience}
}

// advanceHead moves the mark up to the log's tip. The next write has every
// record that is not on disk yet, so the mark never names what is not there.
func (r *Replica) advanceHead() {
	tip, mark := r.log.tip(), &r.disk.mark
	// A reset counts seats, because there may be no voters left to admit anyone.
	founder := !mark.Voter && tip.Founders.Has(r.self()) && tip.Roster[r.self()] == mark.Incarnation &&
		tip.Certificate.Ballot == r.promised()
	if !founder && !tip.Point().above(mark.Head.Point()) || !r.whole() || !r.validEntry(tip) {
		return
	}
	r.promise(&tip.Certificate)
	r.amend(func(m *Mark) { m.Head, m.Voter = *tip, m.Voter || founder })
	r.disk.urgent = true
	if founder {
		r.note(NoteAdmitted, "a founder of epoch %d", tip.Epoch)
	}
}

// write starts a write unless one is in flight, which is what batches them.
func (r *Replica) write(ticked bool) {
	d := &r.disk
	if d.writing != (Signature{}) {
		return
	}
	r.advanceHead()
	due := d.urgent || len(r.log.unwritten) > 0 || ticked && d.mark.Signature != d.synced
	if !due || !r.config.Notary.Owns(&d.mark) {
		return
	}
	if flaw := r.flaw(); flaw != "" {
		r.restart(flaw)
		return
	}
	write := r.log.changes(r.whole())
	write.Mark = d.mark
	d.writing, d.next, d.urgent = d.mark.Signature, d.mark.Anchor, false
	r.emit(write)
}

// flaw says why memory is not fit to be written, if it is not. What a write does to
// the disk cannot be undone, so this does not wait for the audit.
func (r *Replica) flaw() string {
	switch {
	case r.outdated(&r.disk.mark):
		return "the mark in memory is older than the one on disk"
	case !r.anchored(): // it says what the disk may give up
		return "the anchor is not the mark's"
	case !r.log.writesAllAbove(r.me().word.Head.Position):
		return "a record of the log would not be written"
	}
	return ""
}

// outdated reports whether a mark says less than this replica's word has, or is
// an earlier incarnation's: a new one begins without a word.
func (r *Replica) outdated(m *Mark) bool {
	w := r.word(r.self())
	return w != nil && (w.Incarnation != m.Incarnation || w.Promise.above(m.Promise.Ballot) || w.Head.above(m.Head.Point()))
}

func (r *Replica) onWritten(w *Write) {
	d := &r.disk
	if w.Mark.Incarnation != d.mark.Incarnation || !r.goodMark(&w.Mark) || r.outdated(&w.Mark) {
		return
	}
	d.synced, d.saved, d.anchor, d.waited = w.Mark.Signature, w.Mark.Saved, w.Mark.Anchor, 0
	// After a stall several are in flight. If each started another, they would stay so many.
	if d.writing == d.synced {
		d.writing = Signature{}
	}
	r.onStored(w.Records)
	r.giveWord(&w.Mark)
}

func (r *Replica) tickDisk() {
	d := &r.disk
	if d.recovered() && d.writing == (Signature{}) {
		d.waited = 0
		return
	}
	// The count wraps rather than saturates, to go on asking.
	if d.waited %= forever; d.waited%oneSecond == 0 && !d.recovered() {
		r.emit(Recover{})
	}
	if d.waited++; d.waited%oneSecond == 0 {
		d.writing, d.urgent = Signature{}, true
	}
}

// stalled reports whether the disk has stopped taking writes.
func (r *Replica) stalled() bool { return r.disk.waited >= term }
