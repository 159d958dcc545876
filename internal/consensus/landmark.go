package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The data and the marks of a majority can forget the last epoch, by a wipe or by going back in time. So each
// replica also keeps a [Landmark] with its keys. A result waits until a majority has kept one whose ceiling covers
// it, and the next epoch opens above the highest landmark of the majority that opens it.
//
// A landmark is no vote, and no log need cover it. It only raises a new epoch's stamp, and keeps away
// what its own epoch gave up. So any number of them can be lost, and the clocks then stand in as before.

// landmarks has the latest landmark, and how far the disk is known to have got.
//
// Invariant: latest is zero, or was sealed by a majority within the horizon. While the group serves, it is of the group's epoch.
// Restored: it is verified at each use and each tick, and made again from the next seal. The disk is asked again every few seconds.
type landmarks struct {
	latest Landmark
	kept   Ceiling
	// asked is the time since the disk was last asked, and waited how long results have waited for the disks.
	asked, waited ticks
}

const (
	// landmarkGrace is the longest that results wait for a landmark, since a disk that hangs must not stop the group.
	landmarkGrace = oneSecond
	// landmarkReview is how often the file is compared with the landmark in memory.
	landmarkReview = 10 * oneSecond
)

func (env *environment) validLandmark(l *Landmark) bool {
	return l.Seal.Position != 0 && l.Seal.Index < uint64(env.clock.horizon()) && env.validSeal(&l.Seal) && l.Sound(env.Signer)
}

// verified returns the latest landmark, which is zero if there is none.
func (s *landmarks) verified(env *environment) *Landmark {
	if !env.validLandmark(&s.latest) {
		s.latest = Landmark{}
	}
	return &s.latest
}

// recover takes the highest of the copies on disk.
func (s *landmarks) recover(env *environment, found []Landmark) {
	for i := range found {
		if s.isNews(env, &found[i]) {
			s.latest, s.kept = found[i], found[i].Ceiling()
		}
	}
}

func (s *landmarks) isNews(env *environment, l *Landmark) bool {
	return l.Ceiling().Compare(s.latest.Ceiling()) > 0 && env.validLandmark(l)
}

// learn takes a peer's landmark, if that is the highest. One that joined the epoch late may not know what it resumed.
func (s *landmarks) learn(env *environment, l *Landmark) {
	if s.isNews(env, l) {
		s.latest = l.Resuming(longer(l.Resumed, s.resumedIn(env, l.Seal.Epoch)))
	} else if l.Resumed.Count() > s.latest.Resumed.Count() && l.Seal.Epoch == s.verified(env).Seal.Epoch && env.validLandmark(l) {
		s.latest = s.latest.Resuming(l.Resumed)
	}
}

func longer(a, b Resumptions) Resumptions {
	if b.Count() > a.Count() {
		return b
	}
	return a
}

// resumedIn returns what the latest landmark says of the roll calls that led to an epoch, or zero.
func (s *landmarks) resumedIn(env *environment, epoch uint64) Resumptions {
	if latest := s.verified(env); latest.Seal.Epoch == epoch {
		return latest.Resumed
	}
	return Resumptions{}
}

// resumedIn returns the roll calls that led to an epoch: those that the chain still shows, and then those of a landmark whose
// epoch it runs through. One from a group's first entry does not count, since its epoch began with nothing.
func (l *chainLog) resumedIn(env *environment, epoch uint64, earlier *Landmark) (found Resumptions) {
	for _, it := range slices.Backward(l.chain) {
		if it.Epoch <= epoch && it.Reset.RollCall && it.Position > 2 && env.validEntry(&it.Entry) {
			found.Add(Resumption{Epoch: it.Epoch, Position: it.Position - 1, Hash: it.Prev})
		}
	}
	if since := earlier.Seal.Epoch; since <= epoch && slices.ContainsFunc(l.chain, func(it *item) bool { return it.Epoch == since }) {
		for _, r := range earlier.Resumed {
			found.Add(r)
		}
	}
	return found
}

func (s *landmarks) renew(env *environment, log *chainLog, e *Entry, seal *Seal) {
	resumed := longer(s.resumedIn(env, seal.Epoch), log.resumedIn(env, seal.Epoch, s.verified(env)))
	if next := s.latest.Next(e, seal).Resuming(resumed); env.validLandmark(&next) {
		s.latest = next
		s.keep(env)
	}
}

func (s *landmarks) keep(env *environment) {
	s.asked = 0
	env.emit(Keep{Landmark: s.latest})
}

func (s *landmarks) onKept(kept Kept) { s.kept = kept.Ceiling }

// era returns that of the latest landmark.
func (s *landmarks) era(env *environment) uint64 { return timeline.Era(s.verified(env).Seal.Epoch) }

// covered reports whether a majority has kept landmarks that cover a state.
func covered(env *environment, peers *peerTable, state *AppliedState) bool {
	return env.isMajority(peers.where(env, func(_ Seat, p *peer) bool { return p.status.Kept.Covers(state) }))
}

// allows reports whether clients may see a state.
func (s *landmarks) allows(env *environment, peers *peerTable, state *AppliedState) bool {
	return s.waited > landmarkGrace || covered(env, peers, state)
}

func (s *landmarks) tick(env *environment, peers *peerTable, confirmed *AppliedState) {
	if s.waited.up(); covered(env, peers, confirmed) {
		s.waited = 0
	}
	s.asked.up()
	latest := s.verified(env)
	// The disk bears witness to the epoch that this replica saw. A peer's word for a later one stays in memory.
	witnessed := latest.Seal.Position != 0 && latest.Seal.Epoch <= max(confirmed.Epoch, s.kept.Epoch)
	if unanswered := s.kept != latest.Ceiling(); witnessed && (s.asked >= landmarkReview || unanswered && s.asked >= oneSecond) {
		s.keep(env)
	}
}

// lineage returns that of the latest landmark, unless a majority has kept landmarks of epochs below it. Then its reset
// never answered, or was abandoned, and the entries that it would give up may have been confirmed since.
func (s *landmarks) lineage(env *environment, peers *peerTable) Lineage {
	lineage := s.verified(env).Entry.Lineage
	if peers.overrule(env, lineage) {
		return Lineage{}
	}
	return lineage
}

func (t *peerTable) overrule(env *environment, lineage Lineage) bool {
	lower := t.where(env, func(_ Seat, p *peer) bool {
		return p.present() && p.status.Kept.Epoch != 0 && p.status.Kept.Epoch < lineage.Epoch
	})
	return env.isMajority(lower)
}

// renewLandmark makes a landmark of the latest seal, if that is of another epoch or nears the ceiling. The epoch may be
// a lower one only if it has a leader at work: the stamp has fallen already, and what the other gave up is no guide any more.
func (n *Node) renewLandmark() {
	env, s, seal := &n.env, &n.landmarks, &n.confirmer.confirmed
	if seal.Position == 0 || s.latest.Serves(&seal.AppliedState) {
		return
	}
	led := n.resets.decision == Elect && seal.Ballot == n.mark.promised() && n.neglect.content(&n.leader)
	if it := n.log.at(seal.Position); it != nil && (led || seal.Epoch >= s.latest.Seal.Epoch) {
		s.renew(env, &n.log, &it.Entry, seal)
	}
}

// lastKept returns the chain's entry from which a later epoch went on, if that epoch has been sealed and is now lost. Clients
// may have seen that the entries beyond were given up, so those must not come back. If there is no such epoch, it returns nil.
//
// An epoch that began with nothing gave up all, and the entry is then zero. That counts only beside a blank majority: one that has the
// old history again has had its volumes mounted or its disks put back, to recover that very history. So has a group
// in which nobody has a mark to go with it.
func (n *Node) lastKept() *Entry {
	log, lineage := &n.log, n.lastSealedLineage()
	switch it := log.at(lineage.Position); {
	case lineage.Epoch <= log.tip().Epoch || len(log.chain) == 0:
	case lineage.Empty && n.peers.blankMajority(&n.env) && n.peers.anyHasMark(&n.env):
		return new(Entry)
	case it != nil && it.Certificate.Ballot == lineage.Ballot && it.Position < log.tip().Position && n.env.validEntry(&it.Entry):
		return &it.Entry
	}
	return n.lastResumed()
}

// lastResumed is lastKept for an epoch that a roll call opened. On old disks that gives up writes too, though it cannot know.
func (n *Node) lastResumed() *Entry {
	entry, _ := n.resumption()
	return entry
}

// resumption returns that entry and that epoch.
func (n *Node) resumption() (*Entry, uint64) {
	env, tip := &n.env, n.log.tip()
	latest := n.landmarks.verified(env)
	for _, r := range latest.Resumed {
		it := n.log.at(r.Position)
		if r.Epoch <= tip.Epoch || it == nil || it.Hash != r.Hash || it.Position >= tip.Position {
			continue
		}
		if !n.peers.overrule(env, Lineage{Epoch: latest.Seal.Epoch}) && env.validEntry(&it.Entry) {
			return &it.Entry, r.Epoch
		}
	}
	return nil, 0
}

func (t *peerTable) anyHasMark(env *environment) bool {
	return t.where(env, func(_ Seat, p *peer) bool { return p.present() && !p.status.Blank() }) != 0
}

// afterLastKept returns the first entry of an epoch that goes on from the log.
func (n *Node) afterLastKept() *Entry {
	env, log := &n.env, &n.log
	e := log.successor(env, &n.mark, &n.checkpoints)
	switch last := n.lastKept(); {
	case last == nil || !log.anchored(env, &n.mark):
	case last.Position == 0:
		return &Entry{Certificate: e.Certificate, Position: 1}
	default:
		e.Position, e.Prev, e.Base, e.Saving = last.Position+1, last.Hash, log.anchor, log.anchor.Position
	}
	return e
}

// lastSealedLineage returns the latest lineage that a landmark or a mark shows to have been sealed.
func (n *Node) lastSealedLineage() Lineage {
	env, best := &n.env, n.log.best()
	lineage := n.landmarks.lineage(env, &n.peers)
	for _, s := range n.confirmer.knownSeals(env, &n.peers, &n.mark) {
		if best.Lineage.Epoch > lineage.Epoch && s.Epoch >= best.Lineage.Epoch && env.validSeal(s) && env.validEntry(best) {
			return best.Lineage
		}
	}
	return lineage
}
