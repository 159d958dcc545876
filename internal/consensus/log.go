package consensus

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// chainLog is the entries that a replica knows of. Unlike in Raft, entries are named by hash and never
// overwritten, so the log is never truncated. The chain is the log in Raft's sense: the consecutive
// records from the anchor to the tip. All other known entries are unlinked.
//
// Invariant: the chain is an unbroken run of complete records that starts from a
// checkpoint on disk, which the mark names, and every entry is authentic.
// Restored: records that the disk loses are unlinked at once. The audit verifies
// every item within eight seconds, and the node restarts from disk if one fails.
type chainLog struct {
	// anchor is the checkpoint that the chain starts from.
	anchor Checkpoint
	chain  []*item
	// length repeats len(chain). Without it, a chain that corruption has cut short would
	// pass for a disk that has lost its end.
	length int
	// nothing is the tip of an empty chain.
	nothing Entry
	// unlinked has the items that are not on the chain, because they lack their batches, a
	// predecessor or a checkpoint. They are in order of position, then hash.
	unlinked []*item
	// unwritten has the complete records that the disk does not have yet.
	unwritten []*item
	// discarded has the records that the disk may delete. trimmed is the anchor below which it has deleted all.
	discarded []Point
	trimmed   Checkpoint
	// superseded has the histories that the disk has yet to set aside; see logsuperseded.go.
	superseded []History
	// givenUp is the epoch of the last history that was superseded. A false one can only have a state saved needlessly.
	givenUp uint64
	// audited is the audit's cursor. It counts down through the unlinked items, then the chain.
	audited uint64

	// changed is set when the unlinked items need another review, which derives the three fields below.
	// arrived asks for a review too, after a batch has arrived, but leaves those fields valid
	// meanwhile. Otherwise clients could put off a reset for as long as they kept writing.
	changed, arrived bool
	// highest is the best unlinked entry. gaps has the items whose batches or predecessors are to be
	// fetched, and wants the checkpoints that would make some unlinked items usable.
	highest Entry
	gaps    []*item
	wants   []Checkpoint

	// commit is the last entry known to be committed. It is ignored unless the chain has it, and is counted
	// again from signed votes. If corruption moves it to an entry that never commits, this one replica applies
	// too much, and loads its state again. It confirms none of that, since commitSignature no longer verifies.
	commit          Point
	commitSignature Signature
}

// item is an entry, and what this replica has of its record.
type item struct {
	// Bodies is nil until all batches have arrived, and again once they are stored and not needed soon.
	Record
	stored bool
	// The rest tracks the fetching of the record or of its predecessor: how long it has been
	// missing, how long until it is asked for again, and which seats have said that they lack it.
	age, wait ticks
	refused   Seats
	// asked is the seats that have yet to answer, and pending is how long the first of them have had.
	asked, first Seats
	pending      ticks
}

func (it *item) cached() bool   { return len(it.Bodies) == len(it.Batches) }
func (it *item) complete() bool { return it.stored || it.cached() }

func (it *item) size() (size int) {
	for i := range it.Bodies {
		size += len(it.Bodies[i].Data)
	}
	return size + entryWeight
}

// entryWeight is roughly how many bytes an entry costs without its batches.
const entryWeight = 512

// tip returns the last entry of the chain, or a zero entry.
func (l *chainLog) tip() *Entry {
	if len(l.chain) == 0 {
		l.nothing = Entry{} // in case it has been corrupted
		return &l.nothing
	}
	return &l.chain[len(l.chain)-1].Entry
}

// best returns the highest entry that this replica knows of, on the chain or not.
func (l *chainLog) best() *Entry {
	if tip := l.tip(); !l.highest.Above(tip) {
		return tip
	}
	return &l.highest
}

// at returns the chain's item at a position, or nil.
func (l *chainLog) at(position uint64) *item {
	if i := position - l.anchor.Position - 1; i < uint64(len(l.chain)) {
		return l.chain[i]
	}
	return nil
}

// has reports whether an entry is on the chain, or is the entry of its anchor.
func (l *chainLog) has(position uint64, hash checksum.Hash) bool {
	if it := l.at(position); it != nil {
		return it.Hash == hash
	}
	return position == l.anchor.Position && hash == l.anchor.Entry
}

// find returns an entry's item, on the chain or not, or nil.
func (l *chainLog) find(position uint64, hash checksum.Hash) *item {
	if it := l.at(position); it != nil && it.Hash == hash {
		return it
	}
	if i, ok := l.searchUnlinked(position, hash); ok {
		return l.unlinked[i]
	}
	return nil
}

func compareItem(it *item, to Point) int {
	if c := cmp.Compare(it.Position, to.Position); c != 0 {
		return c
	}
	return bytes.Compare(it.Hash[:], to.Hash[:])
}

// searchUnlinked returns where an entry is among the unlinked items, or would be inserted.
func (l *chainLog) searchUnlinked(position uint64, hash checksum.Hash) (int, bool) {
	return slices.BinarySearchFunc(l.unlinked, Point{Position: position, Hash: hash}, compareItem)
}

// searchParent is searchUnlinked for the predecessor of unlinked[i], which is nearly always next to it.
func (l *chainLog) searchParent(i int) (int, bool) {
	it := l.unlinked[i]
	if i > 0 && l.unlinked[i-1].Hash == it.Prev && l.unlinked[i-1].Position == it.Position-1 {
		return i - 1, true
	}
	return l.searchUnlinked(it.Position-1, it.Prev)
}

// follows reports whether some known entry comes straight after a checkpoint. A
// base that its own log does not run through would break the chain.
func (l *chainLog) follows(c Checkpoint) bool {
	if it := l.at(c.Position + 1); it != nil && it.Prev == c.Entry {
		return true
	}
	first, _ := l.searchUnlinked(c.Position+1, checksum.Hash{})
	for i := first; i < len(l.unlinked) && l.unlinked[i].Position == c.Position+1; i++ {
		if l.unlinked[i].Prev == c.Entry {
			return true
		}
	}
	return false
}

// divergesFrom reports whether the chain and another replica's head differ within one ballot.
// A leader signs one entry for each position, so that shows corruption. Length then says
// nothing about which of the two logs was acknowledged.
func (l *chainLog) divergesFrom(head Point) bool {
	it := l.at(head.Position)
	return it != nil && head.Ballot == l.tip().Certificate.Ballot && it.Hash != head.Hash
}

// covers reports whether the chain has every entry that could have been committed with the
// vote of a replica that has this head. It is Raft's test that a log is up to date.
func (l *chainLog) covers(head Point) bool {
	return !head.Above(l.tip().Point()) && !l.divergesFrom(head)
}

// whole reports whether the chain reaches the head of this replica's own mark. A replica that has lost
// its mark has no head, so its log is whole even when empty.
func (l *chainLog) whole(mark *markState) bool {
	return !mark.Head.Above(l.tip()) && !l.divergesFrom(mark.Head.Point())
}

// anchored reports whether the chain starts where the mark says.
func (l *chainLog) anchored(env *environment, mark *markState) bool {
	empty := len(l.chain) == 0 && l.anchor == Checkpoint{}
	return empty || l.anchor == mark.Anchor && env.Signer.Owns(&mark.Mark)
}

// committed returns the last entry known to be committed, or the zero point.
func (l *chainLog) committed() Point {
	if it := l.at(l.commit.Position); it != nil && it.Point() == l.commit {
		return l.commit
	}
	return Point{}
}

// commitThrough moves the commit point up to an item of the chain, and reports whether it moved.
func (l *chainLog) commitThrough(env *environment, it *item) bool {
	if it.Position <= l.committed().Position {
		return false
	}
	l.commit, l.commitSignature = it.Point(), env.Signer.SignCommit(it.Point())
	return true
}

func (l *chainLog) commitVerifies(env *environment) bool {
	return env.Signer.VerifiesCommit(l.commit, l.commitSignature)
}

// contradictsSeal reports whether the chain has lost a sealed entry. A sealed entry is in the
// log of every later ballot, so a later ballot's log without it has been rolled back. A seal of an
// earlier epoch proves nothing.
func (l *chainLog) contradictsSeal(s *Seal) bool {
	tip := l.tip()
	if s.Epoch < tip.Epoch || !tip.Certificate.Ballot.Above(s.Ballot) {
		return false
	}
	return s.Epoch > tip.Epoch || l.lacks(s.Point)
}

// lacks reports whether the log is known not to run through an entry. Of the positions that have been
// trimmed, it knows its handovers, and that those since the chain's oldest ballot opened belong to that ballot.
func (l *chainLog) lacks(p Point) bool {
	if p.Position >= l.anchor.Position {
		return !l.has(p.Position, p.Hash)
	}
	oldest := l.at(l.anchor.Position + 1)
	return oldest != nil && oldest.Opened <= p.Position && oldest.Certificate.Ballot != p.Ballot || skips(l.tip(), p)
}

// mayPredate reports whether a seal is of a lower epoch than the chain's, and might be the later of the two
// all the same. A majority that has forgotten an epoch opens a lower one if its clocks are behind.
func (l *chainLog) mayPredate(s *Seal) bool {
	return s.Position != 0 && s.Epoch < l.tip().Epoch && s.Ballot != l.tip().Lineage.Ballot
}

// overflows reports whether a seal shows the index of the chain's epoch beyond the horizon.
func (l *chainLog) overflows(env *environment, s *Seal) bool {
	return s.Epoch == l.tip().Epoch && s.Index > uint64(env.clock.horizon())
}

// endsEpoch reports whether a seal, if it is valid, is grounds for a reset.
func (l *chainLog) endsEpoch(env *environment, s *Seal) bool {
	return l.contradictsSeal(s) || l.overflows(env, s)
}

// successor returns an entry of the promised ballot that follows the tip and changes nothing.
func (l *chainLog) successor(env *environment, mark *markState, held *checkpoints) *Entry {
	tip := l.tip()
	e := &Entry{
		Certificate: mark.Promise, Position: tip.Position + 1, Prev: tip.Hash, Epoch: tip.Epoch,
		Roster: tip.Roster, LastSequence: tip.LastSequence, Base: tip.Base, Saving: tip.Saving, Weight: tip.Weight + entryWeight,
		Lineage: tip.Lineage, Handovers: tip.Handovers,
	}
	opensBallot := e.Certificate.Ballot != tip.Certificate.Ballot
	if !opensBallot {
		e.Opened, e.Founders = tip.Opened, tip.Founders
	}
	// A replica that is behind has to fetch the base, so a new ballot names a base that can be had.
	mayBeLost := !held.holds(e.Base) && (held.stuck(e.Base) || mark.promised().Round == 0)
	if (opensBallot && mayBeLost || !l.has(e.Base.Position, e.Base.Entry)) && l.anchored(env, mark) {
		e.Base = l.anchor
	}
	return e
}

func (l *chainLog) sortUnlinked() {
	slices.SortFunc(l.unlinked, func(a, b *item) int { return compareItem(a, b.Point()) })
	l.unlinked = slices.CompactFunc(l.unlinked, func(a, b *item) bool { return a.Hash == b.Hash })
	l.changed = true
}

// unlinkFrom takes the items from an index on off the chain.
func (l *chainLog) unlinkFrom(from int) {
	l.unlinked = append(l.unlinked, l.chain[from:]...)
	l.length -= len(l.chain) - from
	l.chain = slices.Delete(l.chain, from, len(l.chain))
	if from == 0 {
		l.anchor = Checkpoint{}
	}
	l.sortUnlinked()
}

// trim moves the anchor up the chain.
func (l *chainLog) trim(anchor Checkpoint) {
	if n := anchor.Position - l.anchor.Position; n < uint64(len(l.chain)) {
		clear(l.chain[:n])
		l.chain, l.length = l.chain[n:], l.length-int(n)
	} else {
		l.chain, l.length = nil, 0
	}
	l.anchor = anchor
}

// trimToBase moves the anchor up to the tip's base, once that checkpoint is on disk, and reports whether it did.
func (l *chainLog) trimToBase(env *environment, held *checkpoints) bool {
	tip := l.tip()
	usable := tip.Base.Position > l.anchor.Position && held.holds(tip.Base) && l.has(tip.Base.Position, tip.Base.Entry)
	if !usable || !env.validEntry(tip) {
		return false
	}
	l.trim(tip.Base)
	return true
}
