package shelf

import (
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	auditTicks   = 1200 // between the rounds of a checkpoint that needs nothing
	retryTicks   = 8    // between the rounds of one that is stuck
	verdictTicks = 40   // for which refusals count
	loanTicks    = 120  // for which a checkpoint is kept after a peer last asked for it
)

// A checkpoint is looked after in rounds. A round walks the tree from the root
// and marks each piece that is here. It gets each missing one from the snapshot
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
	mark uint32
	round

	held      sum.Hash // the root again, which no flipped bit can make it
	explored  bool     // every piece of it that is here has the mark
	surviving int64
	refused   verdict // of the last round, if it got nothing
	verdict   verdict // of the last two
	rest      int     // ticks until the next round
	quiet     int     // ticks since a piece was fetched or it was first wanted
}

type round struct {
	running bool
	todo    []want // nodes to visit, level by level
	nodes   []want // missing, and not being asked for
	chunks  []want // to be saved, or asked for once more
	shares  shares // not asked for yet
	unsaved []want // nodes of the snapshot whose children have been visited
	// balance has each want added when it is made and taken away when it is
	// settled, so a round whose lists were damaged ends with no conclusion.
	balance uint64

	bytes    int64
	copied   int64 // from the snapshot
	blind    bool  // a node could not be had
	lacked   bool
	changed  bool
	refusers uint16
}

// want is a piece that a checkpoint needs.
type want struct {
	hash    sum.Hash
	number  uint32
	height  uint8
	refused uint16
}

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

func (v verdict) read(root sum.Hash) (uint16, bool) {
	if v.ticks <= 0 || v != newVerdict(root, v.seats, v.ticks) {
		return 0, false
	}
	return v.seats, true
}

// renewVerdict keeps a verdict alive while the round that will replace it gets
// on. With half of 2 GB missing a round takes seconds.
func (c *checkpoint) renewVerdict() {
	if seats, ok := c.verdict.read(c.root); ok {
		c.verdict = newVerdict(c.root, seats, verdictTicks)
	}
}

func (c *checkpoint) whole() bool { return c.held == c.root }

// change notes that what this round and the last have found is out of date.
func (c *checkpoint) change() {
	c.changed, c.rest, c.refused, c.verdict = true, 0, verdict{}, verdict{}
}

func (s *Shelf) checkpoint(root sum.Hash) *checkpoint {
	for _, c := range s.checkpoints {
		if c != nil && c.root == root {
			return c
		}
	}
	return nil
}

func (s *Shelf) holds(root sum.Hash) bool {
	c := s.checkpoint(root)
	return root == store.EmptyRoot() || c != nil && c.whole()
}

func (s *Shelf) saving(c *checkpoint) bool { return s.snapshot != nil && s.saved == c.root }

// fetching returns a wanted checkpoint whose repair is getting on, if there is one.
// The replica waits for that, and a Save can wait too.
func (s *Shelf) fetching() *checkpoint {
	for _, root := range s.wanted {
		c := s.checkpoint(root)
		if c == nil || c.whole() || s.saving(c) {
			continue
		}
		if _, refused := c.refused.read(root); !refused && (len(c.todo) > 0 || c.changed && c.quiet < retryTicks) {
			return c
		}
	}
	return nil
}

// roots lists what must be looked after.
func (s *Shelf) roots() (roots []sum.Hash) {
	for _, root := range slices.Concat([]sum.Hash{s.saved, s.salvaged}, s.wanted, s.kept, []sum.Hash{s.lent}) {
		if root != (sum.Hash{}) && root != store.EmptyRoot() && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// track gives each root a checkpoint, and takes the marks of others away.
func (s *Shelf) track() {
	roots := s.roots()
	for i, c := range s.checkpoints {
		if c == nil {
			continue
		}
		if j := slices.Index(roots, c.root); j >= 0 && c.mark == 1<<i {
			roots = slices.Delete(roots, j, j+1)
			continue
		}
		s.repair.forget(c.root)
		s.checkpoints[i] = nil
		s.pieces.unmark(1 << i)
		s.upkeep.replan = true
	}
	for _, root := range roots {
		i := slices.Index(s.checkpoints[:], nil)
		s.checkpoints[i] = &checkpoint{root: root, mark: 1 << i}
		s.restart(s.checkpoints[i])
	}
	if s.snapshot != nil && s.snapshot.Root() != s.saved {
		s.AbandonSave()
	}
}

func (s *Shelf) restart(c *checkpoint) {
	s.repair.forget(c.root)
	top := want{hash: c.root, height: store.Height}
	c.round = round{running: true, todo: []want{top}, balance: top.weight(), refusers: math.MaxUint16}
	c.rest = auditTicks
}

// AbandonSave gives up the Save in progress. What it has written stays.
func (s *Shelf) AbandonSave() {
	defer s.catch()
	if s.snapshot != nil {
		s.endSave()
		s.doubt(s.saved)
	}
}

// doubt makes a checkpoint show afresh that it is held.
func (s *Shelf) doubt(root sum.Hash) {
	defer s.catch()
	if c := s.checkpoint(root); c != nil && (c.whole() || root == s.saved) {
		c.held = sum.Hash{}
		s.restart(c)
	}
}

// noteLosses tells checkpoints of their pieces that have gone.
func (s *Shelf) noteLosses() {
	var marks uint32
	for _, e := range s.pieces.lost {
		marks |= e.marks
	}
	s.counters.PiecesLost += uint64(len(s.pieces.lost))
	s.pieces.lost = nil
	for _, c := range s.checkpoints {
		if c != nil && marks&c.mark != 0 {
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
		if c := s.checkpoint(root); c != nil && len(c.todo) > 0 && !(s.saving(c) && s.pieces.backlog(2*s.slice)) {
			s.visitSome(c)
			return true
		}
	}
	return false
}

func (s *Shelf) visitSome(c *checkpoint) {
	batch := c.todo[:min(len(c.todo), s.slice>>12+4)]
	c.todo = c.todo[len(batch):]
	c.renewVerdict()
	if s.saving(c) {
		for _, w := range batch {
			s.exploreSnapshot(c, w)
		}
		return
	}
	hashes, found := make([]sum.Hash, len(batch)), make([]bool, len(batch))
	for i, w := range batch {
		hashes[i] = w.hash
	}
	s.pieces.read(hashes, func(i int, node []byte) { found[i] = s.visit(c, batch[i], node) })
	for i, w := range batch {
		if !found[i] {
			c.nodes, c.lacked, c.held = append(c.nodes, w), true, sum.Hash{}
		}
	}
}

// visit settles a want if its piece is here. For a node it needs the bytes, and
// goes on to the children.
func (s *Shelf) visit(c *checkpoint, w want, node []byte) bool {
	if w.height > 0 && len(node) != store.NodeSize || !s.settle(c, w) {
		return false
	}
	if w.height > 0 {
		s.visitChildren(c, w, node)
	}
	return true
}

func (s *Shelf) settle(c *checkpoint, w want) bool {
	e := s.pieces.find(w.hash)
	if e == nil {
		return false
	}
	e.marks |= c.mark
	if c.balance -= w.weight(); w.height == 0 {
		c.bytes += int64(e.size())
	}
	return true
}

func (s *Shelf) visitChildren(c *checkpoint, w want, node []byte) {
	s.pieces.index.warm(store.Fanout, func(i int) sum.Hash { return store.Child(node, i) })
	for i := range store.Fanout {
		child := want{hash: store.Child(node, i), number: w.number*store.Fanout + uint32(i), height: w.height - 1}
		if child.hash == (sum.Hash{}) {
			continue
		}
		c.balance += child.weight()
		switch {
		case child.height > 0:
			c.todo = append(c.todo, child)
		case s.settle(c, child):
		case s.saving(c):
			c.chunks, c.held = append(c.chunks, child), sum.Hash{}
		default:
			c.shares.add(child)
			c.lacked, c.held = true, sum.Hash{}
		}
	}
}

// exploreSnapshot visits a node of the Save, and leaves the writing of it to
// supply. If the snapshot is damaged here the round fails, but the rest is still
// worth writing: a peer can then fill the gap.
func (s *Shelf) exploreSnapshot(c *checkpoint, w want) {
	node, err := s.snapshot.AppendPiece(s.pieces.scratch[:0], int(w.height), w.number, w.hash)
	s.pieces.scratch = node
	switch {
	case s.visit(c, w, node):
	case err == nil && len(node) == store.NodeSize:
		c.unsaved = append(c.unsaved, w)
		s.visitChildren(c, w, node)
	default:
		c.blind, c.lacked = true, true
		c.change()
	}
}

// supply stages a slice of the pieces that the Save lacks. Chunks come in order
// of slot, so the store can have the memory of those before them back.
//
// Each seat writes the nodes at another point among them. A node is worth all
// that lies under it, so a fault that takes the same file from every disk must
// not take every copy of one.
func (s *Shelf) supply() bool {
	c := s.checkpoint(s.saved)
	if s.snapshot == nil || len(c.todo) > 0 || len(c.chunks)+len(c.unsaved) == 0 || s.pieces.backlog(s.slice) {
		return false
	}
	const places = 9
	c.chunks, c.unsaved = slices.Insert(c.chunks, len(c.chunks)*(s.seat*4%places)/(places-1), c.unsaved...), nil
	for len(c.chunks) > 0 && !s.pieces.backlog(s.slice) {
		w := c.chunks[0]
		c.chunks = c.chunks[1:]
		if c.copied += int64(s.copyPiece(w)); !s.settle(c, w) {
			c.lacked = true
			c.change()
		}
		if w.height == 0 {
			s.snapshot.Release(w.number + 1)
		}
	}
	return true
}

// copyPiece stages a piece if the snapshot has it, and the shelf does not.
func (s *Shelf) copyPiece(w want) (copied int) {
	piece, err := s.snapshot.AppendPiece(s.pieces.scratch[:0], int(w.height), w.number, w.hash)
	if s.pieces.scratch = piece; err != nil || s.pieces.find(w.hash) != nil {
		return 0
	}
	s.pieces.stage(w.hash, int(w.height), piece)
	return len(piece)
}

// endRounds concludes the rounds that have nothing left to do, and reports
// whether it began another.
func (s *Shelf) endRounds() (more bool) {
	for _, c := range s.checkpoints {
		if c == nil {
			continue
		}
		if c.running && len(c.todo) == 0 && !s.repair.asking(c.root, true) && len(c.nodes) == 0 && !c.blind && !c.explored {
			c.explored, s.upkeep.replan = true, true
		}
		c.surviving = max(c.surviving, c.bytes)
		if c.running && len(c.todo)+len(c.nodes)+len(c.chunks)+c.shares.count() == 0 && !(s.saving(c) && len(c.unsaved) > 0) && !s.repair.asking(c.root, false) &&
			!slices.ContainsFunc(s.pieces.staged, func(e entry) bool { return e.marks&c.mark != 0 }) {
			more = s.conclude(c) || more
		}
		if !c.running && c.rest <= 0 {
			s.restart(c)
			more = true
		}
	}
	return more
}

func (s *Shelf) conclude(c *checkpoint) (more bool) {
	c.running, c.rest, c.surviving = false, 0, c.bytes
	saved := s.saving(c)
	if saved {
		s.endSave()
		s.lastSave = c.copied
	}
	switch before, twice := c.refused.read(c.root); {
	case c.changed || c.balance != 0:
	case !c.lacked:
		c.held, c.explored, c.rest = c.root, true, auditTicks
		c.refused, c.verdict = verdict{}, verdict{}
		if saved {
			s.afterSave()
		}
	case twice:
		c.verdict = newVerdict(c.root, before&c.refusers, verdictTicks)
		c.refused, c.rest = newVerdict(c.root, c.refusers, 1), retryTicks
	case len(s.pieces.staged) > 0:
		c.rest = 1
	default:
		// Before it says that a piece is nowhere, the shelf doubts its own memory.
		c.refused = newVerdict(c.root, c.refusers, 1)
		s.resurvey()
		return true
	}
	return false
}

// afterSave lets other checkpoints use what the Save mended. And with a newer
// state safe, pieces that might be under a missing node need not be hoarded.
func (s *Shelf) afterSave() {
	s.upkeep.hoarding, s.upkeep.replan = false, true
	for _, c := range s.checkpoints {
		if c != nil && !c.whole() && !s.repair.asking(c.root, false) {
			c.explored = c.explored || len(c.todo) == 0
			s.restart(c)
		}
	}
}

func (s *Shelf) resurvey() {
	if s.pieces.survey(0) != nil {
		return
	}
	for _, c := range s.checkpoints {
		if c != nil {
			c.explored = false
			s.restart(c)
		}
	}
}

func (s *Shelf) tickCheckpoints() {
	for _, c := range s.checkpoints {
		if c == nil {
			continue
		}
		if seats, ok := c.verdict.read(c.root); ok {
			c.verdict = newVerdict(c.root, seats, c.verdict.ticks-1)
		}
		c.quiet = min(max(c.quiet, 0), auditTicks) + 1
		c.rest = max(min(c.rest, auditTicks), 1) - 1
		wanted := slices.Contains(s.wanted, c.root)
		if wanted && !c.running && !c.whole() {
			c.rest = min(c.rest, retryTicks)
		}
		// Nothing settles the wants of a checkpoint that is only kept, and a
		// round that has long fetched nothing may be waiting for nonsense.
		if c.running && c.rest == 0 && (!wanted || c.quiet > auditTicks) && !s.saving(c) && len(c.todo) == 0 {
			s.restart(c)
		}
	}
}

// backlog reports whether so many bytes wait to be written.
func (p *pieces) backlog(size int) bool { return len(p.buffer) >= size }

func (p *pieces) unmark(mark uint32) {
	for i := range p.staged {
		p.staged[i].marks &^= mark
	}
	for _, g := range p.segments {
		for i := range g.entries {
			g.entries[i].marks &^= mark
		}
	}
}
