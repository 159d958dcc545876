package core

// A replica that loses its mark has forgotten its promises, so it comes back as a
// new incarnation with no vote. The leader puts it in the roster once it has
// caught up, and it votes once it sees that entry committed. The roster is in
// every entry, so who may vote is agreed like everything else.

// admit gives a seat to a newcomer that has caught up. It is a compare-and-swap
// on the holder that the newcomer's own log shows, so that a late message from a
// dead incarnation cannot evict its successor.
func (r *Replica) admit(e *Entry) {
	here := r.live() & r.present()
	for seat := range r.size() {
		s := &r.peers[seat].status
		w := r.word(seat)
		if !here.Has(seat) || w == nil || w.Incarnation != s.Incarnation || w.Counts || w.Promise != r.promised() {
			continue
		}
		if !s.Voter && s.Incarnation != e.Roster[seat] && s.Condition == Whole &&
			s.Tip.Certificate.Ballot == r.promised() && s.Tip.Roster[seat] == e.Roster[seat] {
			e.Roster[seat] = s.Incarnation
			e.Founders &^= 1 << seat
			// One at a time, so that no slip of memory can unseat a majority at once.
			return
		}
	}
}

// seatAgrees reports whether the mark and the tip's roster agree on whether this replica votes.
func (r *Replica) seatAgrees() bool {
	mark := &r.disk.mark
	return mark.Voter == (r.log.tip().Roster[r.self()] == mark.Incarnation)
}

// obeyRoster makes this replica a voter, or a newcomer again, as a committed entry
// says, unless a later one says otherwise.
func (r *Replica) obeyRoster(committed *Entry) {
	tip, mark, self := r.log.tip(), &r.disk.mark, r.self()
	listed, stillListed := committed.Roster[self] == mark.Incarnation, tip.Roster[self] == mark.Incarnation
	if listed == mark.Voter || listed != stillListed || !r.whole() || !r.validEntry(committed) || !r.validEntry(tip) ||
		!r.config.Notary.Owns(mark) {
		return
	}
	if listed {
		r.note(NoteAdmitted, "at %v", committed.Point())
		r.amend(func(m *Mark) { m.Voter, m.Head = true, *tip })
		r.disk.urgent = true
		return
	}
	// Somebody else held the seat meanwhile, and made promises that this replica
	// knows nothing of.
	r.note(NoteEvicted, "at %v", committed.Point())
	promise := mark.Promise
	r.reincarnate(mark.Anchor)
	r.promise(&promise)
}
