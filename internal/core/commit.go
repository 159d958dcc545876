package core

import "slices"

// Every replica counts acknowledgements for itself. That saves the leader's
// round of announcing, and leaves no tally that anybody has to take on trust.
//
// Invariant: commit is a committed entry on the chain.
// Restored: it is ignored unless the chain has it, and recounted from signed
// words. If it is forged to an entry that is on the chain but never commits,
// this one replica applies too much, gets no seal for it, and reloads.

// committed returns the last entry known to be committed, or the zero point.
func (r *Replica) committed() Point {
	if l := r.log.at(r.commit.Position); l != nil && l.Point() == r.commit {
		return r.commit
	}
	return Point{}
}

// acknowledged returns, in order, the heads of the voters that have this
// ballot's entries on disk, and whose words pass the test.
func (r *Replica) acknowledged(test func(*Word) bool) []uint64 {
	ballot := r.promised()
	if r.log.tip().Certificate.Ballot != ballot {
		return nil
	}
	// Most steps bring no majority, which shows without checking any signature.
	if r.where(func(_ Seat, p *peer) bool { return test(&p.word) }).Count() < r.majority() {
		return nil
	}
	voters := r.voters(func(w *Word) bool { return w.Head.Ballot == ballot && !r.log.rivals(w.Head) && test(w) })
	if voters.Count() < r.majority() {
		return nil
	}
	heads := make([]uint64, 0, MaxSeats)
	for seat := range r.size() {
		if voters.Has(seat) {
			heads = append(heads, r.peers[seat].word.Head.Position)
		}
	}
	slices.Sort(heads)
	return heads
}

// count commits the last entry of this ballot that a majority of voters has.
func (r *Replica) count() {
	// A replica whose seat is in question counts again what it knows to be committed.
	tip, known, agrees := r.log.tip(), r.committed(), r.seatAgrees()
	if known == tip.Point() && agrees {
		return
	}
	heads := r.acknowledged(func(w *Word) bool { return w.Head.Position > known.Position || !agrees })
	if heads == nil {
		return
	}
	l := r.log.at(min(heads[len(heads)-r.majority()], tip.Position))
	if l == nil || l.Certificate.Ballot != r.promised() {
		return
	}
	r.commitThrough(l)
	r.obeyRoster(&l.Entry)
}

func (r *Replica) commitThrough(l *item) {
	if l.Position > r.committed().Position {
		r.commit = l.Point()
		r.office.idle = 0
		r.inbox.onCommitted(&l.Entry)
	}
}
