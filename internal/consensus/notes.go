package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// Last words show that a roster has ended, but not that no other has followed it. Five founders of nine could
// go on alone, and a later short roll call miss two of them and find the other three on old disks.
//
// So founders vote only once enough of them have *noted* their ballot's first entry: have stored the entry,
// or else have written its ballot in their marks. The entry says how many that is.
//
//   - After a roll call or a precaution, so many that any short roll call hears one that is not damaged.
//   - After a short roll call, all founders. An absent rival may hold votes that old disks have forgotten, and needs
//     only one more from a voter that this roll call accounted for.
//
// A seat that has noted a ballot counts neither in an election nor in a short roll call for a log of an earlier ballot.

// notesBeyondMajority returns [Reset.Notes] for so many notes. A commit takes a majority's anyway.
func notesBeyondMajority(env *environment, notes int) uint8 {
	if notes <= env.majority() {
		return 0
	}
	return uint8(notes)
}

// notes returns [Reset.Notes] for the reset that is due. A precaution allows for as many old disks afterwards as before.
// Seats that are declared dead, or cannot write, count as damaged. Any other reset follows the damage of a majority, or gives up.
func (t *resetTimer) notes(env *environment, peers *peerTable) uint8 {
	if t.decision != Precaution {
		return 0
	}
	group, members, forgetful := t.reports(env, peers), env.members(), env.oldDisks()
	able := ableToPromise(env, group[:]).Count()
	if t.ordered {
		forgetful = able - members.Majority()
	}
	return notesBeyondMajority(env, min(members.Notes(forgetful), able))
}

// note records the ballot of an entry that asks for this founder's note, unless the head shows that ballot already.
// So a founder that has much to fetch holds up nobody.
func (s *markState) note(env *environment, e *Entry) {
	if ballot := e.Certificate.Ballot; e.Reset.Notes > 0 && ballot == s.promised() && s.inRoster(env, e) &&
		ballot != s.Noted && ballot != s.Head.Certificate.Ballot && env.validEntry(e) {
		s.amend(env, func(m *Mark) { m.Noted = ballot })
		s.urgent = true
	}
}

// hasNotes reports whether the founders of a tip may vote. Only a ballot's first entry asks for notes, since the next follows a commit.
func (t *peerTable) hasNotes(env *environment, tip *Entry) bool {
	ballot := tip.Certificate.Ballot
	noted := tip.Founders & t.where(env, func(seat Seat, p *peer) bool {
		follows := p.vote.Incarnation == tip.Roster[seat] && p.vote.Promise == ballot // or it may have voted for a rival first
		return follows && (p.vote.Noted == ballot || p.vote.Head.Ballot == ballot) && t.vote(env, seat) != nil
	})
	return noted.Count() >= int(tip.Reset.Notes)
}

// mayGetNotes reports whether enough of some founders are left to note a tip.
func (t *peerTable) mayGetNotes(env *environment, founders Seats, tip *Entry) bool {
	stalled := t.where(env, func(_ Seat, p *peer) bool { return p.status.Stalled })
	return (founders & t.live(env) &^ stalled).Count() >= int(tip.Reset.Notes)
}

// awaitsNotes reports whether a peer has stored an entry, and lacks only notes to become a voter. It may not hear all who give them.
// A late peer would ignore them, and they would keep its queue full.
func (p *peer) awaitsNotes(tip *Entry) bool {
	return tip.Reset.Notes > 0 && !p.status.Voter && p.vote.Head == tip.Point() && !p.late()
}
