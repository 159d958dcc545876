package shelf

import (
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/shelf/pieces"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	restTicks  = 1200 // between the rounds of a checkpoint that needs nothing
	retryTicks = 8    // between the rounds of one that is stuck
	// verdictTicks is how long refusals count, unless they are repeated. A peer says
	// nothing while it salvages, and that can take five seconds.
	verdictTicks = 280
)

// A checkpoint is looked after in rounds. A round walks the tree from the root
// and pins each piece that is here. It gets each missing one from the snapshot
// or from a peer, or hears every reachable peer refuse it. Then:
//
//	nothing was missing, or the snapshot had it    held
//	a piece was fetched, or one was lost           another round at once
//	all that was missing was refused, twice over   stuck; another round soon
//
// Invariant: held and stuck are true of the disk and the peers.
// Restored: a round assumes nothing that an earlier one found, and rounds go on for ever.
type checkpoint struct {
	root sum.Hash
	pin  pieces.Pins
	round

	held      sum.Hash // the root again, which no flipped bit can make it
	explored  bool     // every piece of it that is here has the pin
	surviving int64    // bytes in its chunks that are here
	refused   verdict  // of the last round, if it got nothing
	verdict   verdict  // of the last two
	rest      int      // ticks until the next round
	quiet     int      // ticks since a piece was fetched or it was first wanted
}

type round struct {
	running bool
	todo    []want // nodes to visit, level by level

	// What is missing, and is not being asked for now.
	nodes   []want
	shares  shares // chunks that nobody has been asked for
	chunks  []want // to be asked for once more, or to be saved
	unsaved []want // nodes of the snapshot whose children have been visited

	// balance has each want added when it is made and taken away when it is
	// settled, so a round whose lists were damaged ends with no conclusion.
	balance uint64

	bytes    int64  // in the chunks that are here
	copied   int64  // from the snapshot
	blind    bool   // a node could not be had
	lacked   bool   // some piece was not here
	changed  bool   // some piece came or went
	refusers uint16 // the seats that have refused every piece that was given up
}

// want is a piece that a checkpoint needs. Its number and height are as in a store.Snapshot.
type want struct {
	hash    sum.Hash
	number  uint32
	height  uint8
	refused uint16 // the seats that lack it
}

func (w want) isNode() bool { return w.height > 0 }

// weight is what a want adds to a round's balance.
func (w want) weight() uint64 {
	return sum.OfNumbers(le.Uint64(w.hash[:]), le.Uint64(w.hash[8:]), uint64(w.height))
}

// verdict is a set of seats that refused. It has a checksum because a group may reset on it.
type verdict struct {
	seats    uint16
	ticks    int // for which it still counts
	checksum uint64
}

func newVerdict(root sum.Hash, seats uint16, ticks int) verdict {
	return verdict{seats, ticks, sum.OfNumbers(le.Uint64(root[:]), uint64(seats), uint64(ticks))}
}

func (v verdict) read(root sum.Hash) (seats uint16, counts bool) {
	if v.ticks <= 0 || v != newVerdict(root, v.seats, v.ticks) {
		return 0, false
	}
	return v.seats, true
}

// extendVerdict has the verdict, if there is one, count for so many ticks more. It is kept
// alive while the round that will replace it gets on: with half of 2 GB missing that takes seconds.
func (c *checkpoint) extendVerdict(ticks int) {
	if seats, ok := c.verdict.read(c.root); ok {
		c.verdict = newVerdict(c.root, seats, ticks)
	}
}

func (c *checkpoint) whole() bool { return c.held == c.root }

// change notes that what this round and the last have found is out of date.
func (c *checkpoint) change() {
	c.changed, c.rest, c.refused, c.verdict = true, 0, verdict{}, verdict{}
}

// missing counts the wants that wait to be asked for, or to be saved.
func (c *checkpoint) missing() int { return len(c.nodes) + c.shares.count() + len(c.chunks) }

// restart begins a round, in place of any that is running.
func (s *Shelf) restart(c *checkpoint) {
	s.asks.disown(c.root)
	top := want{hash: c.root, height: store.Height}
	c.round = round{running: true, todo: []want{top}, balance: top.weight(), refusers: math.MaxUint16}
	c.rest = restTicks
}

// doubt makes a checkpoint show afresh that it is held.
func (s *Shelf) doubt(root sum.Hash) {
	if c := s.checkpoint(root); c != nil && (c.whole() || root == s.save.root) {
		c.held = sum.Hash{}
		s.restart(c)
	}
}

// noteLosses tells checkpoints of their pieces that have gone.
func (s *Shelf) noteLosses() {
	loss := s.pieces.TakeLoss()
	s.counters.PiecesLost += uint64(loss.Count)
	for c := range s.tracked {
		if loss.Pins&c.pin != 0 {
			c.held = sum.Hash{}
			c.change()
		}
	}
}

// walk visits a slice's worth of nodes, and reports whether there were any. The
// checkpoints take turns in order of need: each piece of rot sends them all round
// again, and the one that is waited for must not queue.
func (s *Shelf) walk() bool {
	for _, root := range s.roots() {
		if c := s.checkpoint(root); c != nil && len(c.todo) > 0 && !(s.saving(c) && s.pieces.Backlog(2)) {
			s.visitSome(c)
			return true
		}
	}
	return false
}

func (s *Shelf) visitSome(c *checkpoint) {
	batch := c.todo[:min(len(c.todo), s.pieces.Slice()>>12+4)]
	c.todo = c.todo[len(batch):]
	c.extendVerdict(verdictTicks)
	if s.saving(c) {
		for _, w := range batch {
			s.visitSnapshot(c, w)
		}
		return
	}
	hashes, found := make([]sum.Hash, len(batch)), make([]bool, len(batch))
	for i, w := range batch {
		hashes[i] = w.hash
	}
	s.pieces.Read(hashes, func(i int, node []byte) { found[i] = s.visit(c, batch[i], node) })
	for i, w := range batch {
		if !found[i] {
			c.nodes, c.lacked, c.held = append(c.nodes, w), true, sum.Hash{}
		}
	}
}

// visit settles a node, given its bytes, and goes on to the children. It reports whether the node is here.
func (s *Shelf) visit(c *checkpoint, w want, node []byte) bool {
	if len(node) != store.NodeSize || !s.settle(c, w) {
		return false
	}
	s.visitChildren(c, w, node)
	return true
}

// settle pins a piece and strikes off its want, if it is here.
func (s *Shelf) settle(c *checkpoint, w want) bool {
	size, found := s.pieces.Pin(w.hash, c.pin)
	if !found {
		return false
	}
	if c.balance -= w.weight(); !w.isNode() {
		c.bytes += int64(size)
	}
	return true
}

func (s *Shelf) visitChildren(c *checkpoint, w want, node []byte) {
	s.pieces.Prefetch(store.Fanout, func(i int) sum.Hash { return store.Child(node, i) })
	for i := range store.Fanout {
		child := want{hash: store.Child(node, i), number: w.number*store.Fanout + uint32(i), height: w.height - 1}
		if child.hash == (sum.Hash{}) {
			continue
		}
		c.balance += child.weight()
		switch {
		case child.isNode():
			c.todo = append(c.todo, child)
		case s.settle(c, child):
		case s.saving(c):
			c.chunks, c.held = append(c.chunks, child), sum.Hash{}
		default:
			c.shares.add(child, s.seat)
			c.lacked, c.held = true, sum.Hash{}
		}
	}
}

// endRounds concludes the rounds that have nothing left to do, and reports
// whether it began another.
func (s *Shelf) endRounds() (more bool) {
	for c := range s.tracked {
		if !c.explored && s.walkedAll(c) {
			c.explored = true
			s.pieces.Recount()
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
func (s *Shelf) walkedAll(c *checkpoint) bool {
	return c.running && len(c.todo)+len(c.nodes) == 0 && !c.blind && !s.asks.waitingForNodes(c.root)
}

// finished reports whether a round waits for nothing: no walk, peer, snapshot or sync.
func (s *Shelf) finished(c *checkpoint) bool {
	return c.running && len(c.todo)+c.missing() == 0 && !s.asks.waiting(c.root) &&
		!(s.saving(c) && len(c.unsaved) > 0) && s.pieces.Durable(c.pin)
}

func (s *Shelf) conclude(c *checkpoint) (more bool) {
	c.running, c.rest, c.surviving = false, 0, c.bytes
	saved := s.saving(c)
	if saved {
		s.save.end()
		s.save.lastWritten = c.copied
	}
	switch before, twice := c.refused.read(c.root); {
	case c.changed || c.balance != 0:
	case !c.lacked:
		c.held, c.explored, c.rest = c.root, true, restTicks
		c.refused, c.verdict = verdict{}, verdict{}
		if saved {
			s.afterSave()
		}
	case twice:
		c.verdict = newVerdict(c.root, before&c.refusers, verdictTicks)
		c.refused, c.rest = newVerdict(c.root, c.refusers, 1), retryTicks
	case !s.pieces.Flushed():
		c.rest = 1
	default:
		// Before it says that a piece is nowhere, the shelf doubts its own memory.
		c.refused = newVerdict(c.root, c.refusers, 1)
		if s.pieces.Reopen() == nil {
			for c := range s.tracked {
				c.explored = false
				s.restart(c)
			}
		}
		return true
	}
	return false
}

func (s *Shelf) tickCheckpoints() {
	for c := range s.tracked {
		c.extendVerdict(c.verdict.ticks - 1)
		c.quiet = min(max(c.quiet, 0), restTicks) + 1
		c.rest = max(min(c.rest, restTicks), 1) - 1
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
