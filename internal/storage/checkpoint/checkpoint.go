package checkpoint

import (
	"cmp"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	restTicks  = 1200 // between the rounds of a checkpoint that needs nothing, for each GiB that it has begun
	retryTicks = 8    // between the rounds of one that is stuck
	// decisionTicks is how long refusals count, unless they are repeated. A peer says
	// nothing while it salvages, and that can take five seconds.
	decisionTicks = 280
	// unloadableTicks is how long a checkpoint that does not load counts as lost. That is time
	// for a reset to salvage it. The finding expires in case the finding itself is damage.
	unloadableTicks = 1200
	// ownDecision stands in for the seats in a decision that the store reached without its peers.
	ownDecision = 1 << 15
)

// A checkpoint is verified and completed in rounds. A round walks the tree from the root, and pins
// each blob that is on disk, so that the blob is not deleted. The walk reads the tree's nodes, but
// only looks chunks up in the index: a corrupt chunk is found by a scrub or a load. The round gets
// each missing blob from the snapshot or from a peer, or hears every reachable peer refuse the blob.
// Then:
//
//	nothing was missing, or the snapshot had it    held
//	a blob was fetched, or one was lost           another round at once
//	all that was missing was refused, twice over   stuck; another round soon
//
// Invariant: held and stuck are true of the disk and the peers.
// Restored: a round assumes nothing that an earlier one found, and rounds go on for ever.
type checkpoint struct {
	root checksum.Hash
	pin  blobs.Pins
	// cover is not zero while the chunks of later savepoints get the pin too; see [savepoints].
	cover uint32
	round

	held       checksum.Hash // the root again, which no flipped bit can make it
	explored   checksum.Hash // the same, once every blob of it that is here has the pin
	surviving  int64         // bytes in its chunks that are here
	gaps       int64         // what the last round gave up
	refused    decision      // of the last round, if it got nothing
	decision   decision      // of the last two
	unloadable decision      // the store's own, that the blobs are here but do not fit together
	rest       int           // ticks until the next round
	quiet      int           // ticks since a blob was fetched or it was first wanted
}

type round struct {
	running bool
	todo    []want // nodes to visit, level by level
	leaves  []want // chunks to look up before the step ends

	// What is missing, and is not being asked for now.
	nodes      []want
	partitions partitions // chunks that nobody has been asked for
	chunks     []want     // to be asked for once more, or to be saved
	unsaved    []want     // nodes of the snapshot whose children have been visited

	// balance has each want added when it is made and taken away when it is
	// settled, so a round whose lists were damaged ends with no conclusion.
	balance uint64

	bytes    int64  // in the chunks that are here
	copied   int64  // from the snapshot
	givenUp  int64  // chunks, where a node counts for all that could lie under it
	blind    bool   // a node could not be had
	lacked   bool   // some blob was not here
	changed  bool   // some blob came or went
	refusers uint16 // the seats that have refused every blob that was given up
	ignored  int    // ticks for which requests have been open since the last blob came
}

// want is a blob that a checkpoint needs. Its number and height are as in a merkle.Snapshot.
type want struct {
	hash    checksum.Hash
	number  uint32
	height  uint8
	refused uint16 // the seats that lack it
}

func (w want) isNode() bool { return w.height > 0 }

// weight is what a want adds to a round's balance.
func (w want) weight() uint64 {
	return checksum.OfNumbers(le.Uint64(w.hash[:]), le.Uint64(w.hash[8:]), uint64(w.height))
}

// decision is a set of seats that refused. It has a checksum because a group may reset on it.
type decision struct {
	seats    uint16
	ticks    int // for which it still counts
	checksum uint64
}

func newDecision(root checksum.Hash, seats uint16, ticks int) decision {
	return decision{seats, ticks, checksum.OfNumbers(le.Uint64(root[:]), uint64(seats), uint64(ticks))}
}

func (v decision) read(root checksum.Hash) (seats uint16, counts bool) {
	if v.ticks <= 0 || v != newDecision(root, v.seats, v.ticks) {
		return 0, false
	}
	return v.seats, true
}

// extendDecision has the decision, if there is one, count for so many ticks more. It is kept
// alive while the round that will replace it gets on: with half of 2 GB missing that takes seconds.
func (c *checkpoint) extendDecision(ticks int) {
	if seats, ok := c.decision.read(c.root); ok {
		c.decision = newDecision(c.root, seats, ticks)
	}
}

func (c *checkpoint) whole() bool { return c.held == c.root }

// lost reports whether the checkpoint is whole and yet of no use; see merkle.Unloadable.
func (c *checkpoint) lost() bool {
	if c == nil || !c.whole() {
		return false
	}
	seats, _ := c.unloadable.read(c.root)
	return seats == ownDecision
}

// change records that what this round and the last have found is out of date.
func (c *checkpoint) change() {
	c.changed, c.rest, c.refused, c.decision = true, 0, decision{}, decision{}
}

// missing counts the wants that wait to be asked for, or to be saved.
func (c *checkpoint) missing() int { return len(c.nodes) + c.partitions.count() + len(c.chunks) }

// restart begins a round, in place of any that is running.
func (s *Store) restart(c *checkpoint) {
	s.requests.disown(c.root)
	top := want{hash: c.root, height: merkle.Height}
	c.round = round{running: true, todo: []want{top}, balance: top.weight(), refusers: math.MaxUint16}
	c.rest = restTicks
}

// doubt stops counting a checkpoint as held, and starts a new round to find what the checkpoint lacks.
func (s *Store) doubt(root checksum.Hash) {
	if c := s.checkpoint(root); c != nil && (c.whole() || root == s.save.root) {
		c.held = checksum.Hash{}
		s.restart(c)
	}
}

// recordLosses tells checkpoints of their blobs that have gone. A file that cannot be read stops
// the store instead, before its blobs can be reported as lacking or refused to a peer.
func (s *Store) recordLosses() {
	s.err = cmp.Or(s.err, s.blobs.Err())
	loss := s.blobs.TakeLoss()
	s.counters.BlobsLost += uint64(loss.Count)
	s.counters.WrongPatches = s.blobs.WrongPatches()
	if loss.Pins&archivePin != 0 {
		s.archive.doubt()
	}
	for c := range s.tracked {
		if loss.Pins&c.pin != 0 {
			c.held = checksum.Hash{}
			c.change()
		}
	}
}

// walk visits a bounded number of tree nodes, and reports whether there were any. The most urgent
// checkpoint goes first, because each corrupt blob restarts the round of every checkpoint that shares
// the blob, and the checkpoint that the replica needs must not wait for the others.
func (s *Store) walk() bool {
	for _, root := range s.roots() {
		if c := s.checkpoint(root); c != nil && len(c.todo) > 0 && !(s.saving(c) && s.blobs.Backlog(2)) {
			s.visitSome(c)
			return true
		}
	}
	return false
}

func (s *Store) visitSome(c *checkpoint) {
	batch := c.todo[:min(len(c.todo), s.blobs.Slice()>>12+4)]
	c.todo = c.todo[len(batch):]
	c.extendDecision(decisionTicks)
	defer s.settleLeaves(c)
	if s.saving(c) {
		for _, w := range batch {
			s.visitSnapshot(c, w)
		}
		return
	}
	hashes, found := make([]checksum.Hash, len(batch)), make([]bool, len(batch))
	for i, w := range batch {
		hashes[i] = w.hash
	}
	s.blobs.Read(hashes, func(i int, node []byte) { found[i] = s.visit(c, batch[i], node) })
	for i, w := range batch {
		if !found[i] {
			c.nodes, c.lacked, c.held = append(c.nodes, w), true, checksum.Hash{}
		}
	}
}

// visit settles a node, given its bytes, and goes on to the children. It reports whether the node is here.
func (s *Store) visit(c *checkpoint, w want, node []byte) bool {
	if len(node) != merkle.NodeSize || !s.settle(c, w) {
		return false
	}
	s.visitChildren(c, w, node)
	return true
}

// settle pins a blob and strikes off its want, if it is here.
func (s *Store) settle(c *checkpoint, w want) bool {
	size, found := s.blobs.Pin(w.hash, w.number, c.pin)
	if !found {
		return false
	}
	if c.balance -= w.weight(); !w.isNode() {
		c.bytes += int64(size)
	}
	return true
}

func (s *Store) visitChildren(c *checkpoint, w want, node []byte) {
	for i := range merkle.Fanout {
		child := want{hash: merkle.Child(node, i), number: w.number*merkle.Fanout + uint32(i), height: w.height - 1}
		if child.hash == (checksum.Hash{}) {
			continue
		}
		if c.balance += child.weight(); child.isNode() {
			c.todo = append(c.todo, child)
		} else {
			c.leaves = append(c.leaves, child)
		}
	}
}

// settleLeaves looks up the chunks under the nodes that have been visited, many at a time.
func (s *Store) settleLeaves(c *checkpoint) {
	leaves := c.leaves
	c.leaves = leaves[:0]
	for i, child := range leaves {
		if i%blobs.Abreast == 0 {
			s.blobs.Prefetch(min(blobs.Abreast, len(leaves)-i), func(j int) checksum.Hash { return leaves[i+j].hash })
		}
		switch {
		case s.settle(c, child):
		case s.saving(c):
			c.chunks, c.held = append(c.chunks, child), checksum.Hash{}
		default:
			c.partitions.add(child, s.seat)
			c.lacked, c.held = true, checksum.Hash{}
		}
	}
}

// endRounds concludes the rounds that have nothing left to do, and reports
// whether it began another.
func (s *Store) endRounds() (more bool) {
	for c := range s.tracked {
		if c.explored != c.root && s.walkedAll(c) {
			c.explored = c.root
			s.blobs.Recount()
		}
		c.surviving = max(c.surviving, c.bytes)
		if s.finished(c) {
			more = s.conclude(c) || more
		}
		if !c.running && c.rest <= 0 {
			s.restart(c)
			more = true
		}
	}
	return more
}

// walkedAll reports whether a round has visited every node.
func (s *Store) walkedAll(c *checkpoint) bool {
	dropped := c.balance != 0 && !c.lacked && !s.saving(c)
	return c.running && !dropped && len(c.todo)+len(c.nodes) == 0 && !c.blind && !s.requests.waitingForNodes(c.root)
}

// finished reports whether a round waits for nothing: no walk, peer, snapshot or sync.
func (s *Store) finished(c *checkpoint) bool {
	return c.running && len(c.todo)+c.missing() == 0 && !s.requests.waiting(c.root) &&
		!(s.saving(c) && len(c.unsaved) > 0) && s.blobs.Durable(c.pin)
}

func (s *Store) conclude(c *checkpoint) (more bool) {
	c.running, c.rest, c.surviving, c.gaps = false, 0, c.bytes, c.givenUp
	saved := s.saving(c)
	if saved {
		s.save.end()
		s.save.lastWritten, s.save.late = c.copied, false
	}
	switch before, twice := c.refused.read(c.root); {
	case c.changed || c.balance != 0:
	case !c.lacked:
		c.held, c.explored, c.rest = c.root, c.root, s.restOf(c)
		c.refused, c.decision = decision{}, decision{}
		if saved {
			s.afterSave()
		}
	case twice:
		c.decision = newDecision(c.root, before&c.refusers, decisionTicks)
		c.refused, c.rest = newDecision(c.root, c.refusers, 1), retryTicks
	case !s.blobs.Flushed():
		c.rest = 1
	default:
		// Before reporting that no replica has a blob, the store rebuilds its index from the disk, in
		// case the index in memory is corrupt.
		c.refused = newDecision(c.root, c.refusers, 1)
		s.blobs.Reopen()
		s.uncover()
		s.archive.doubt()
		s.err = cmp.Or(s.err, s.blobs.Err())
		for c := range s.tracked {
			c.explored = checksum.Hash{}
			s.restart(c)
		}
		return true
	}
	return false
}

// restOf returns the longest rest of a checkpoint. So its rounds take the same share of a core at any size.
func (s *Store) restOf(c *checkpoint) int {
	const maxGiB = 64
	if !c.whole() {
		return restTicks
	}
	return restTicks * int(1+min(uint64(c.surviving)>>30, maxGiB))
}

func (s *Store) tickCheckpoints() {
	for c := range s.tracked {
		c.extendDecision(c.decision.ticks - 1)
		if seats, ok := c.unloadable.read(c.root); ok {
			c.unloadable = newDecision(c.root, seats, c.unloadable.ticks-1)
		}
		c.quiet = min(max(c.quiet, 0), restTicks) + 1
		c.rest = max(min(c.rest, s.restOf(c)), 1) - 1
		if s.requests.waiting(c.root) {
			c.ignored = min(max(c.ignored, 0), maxAge) + 1
		}
		wanted := slices.Contains(s.keep.wanted, c.root)
		if wanted && !c.running && !c.whole() {
			c.rest = min(c.rest, retryTicks)
		}
		// Nothing settles the wants of a checkpoint that is only kept, and a
		// round that has long fetched nothing may be waiting for nonsense.
		if c.running && c.rest == 0 && (!wanted || c.quiet > restTicks) && !s.saving(c) && len(c.todo) == 0 {
			s.restart(c)
		}
	}
}
