package core

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// log is the entries that a replica knows of. They are named by hash and never
// overwritten, so there is no truncation to get wrong: the mark names a head,
// and a log is whatever leads to it.
//
// Invariant: the chain is an unbroken run of complete records that starts from a
// checkpoint on the shelf, which the mark names, and every entry is authentic.
// Restored: what the disk loses is moved to the strays at once. The audit
// checks every item within eight seconds, and restarts from disk if one fails.
type log struct {
	anchor Checkpoint
	chain  []*item
	// length repeats the chain's. One that is cut short would pass for a disk that has lost its end.
	length int
	// nothing is the tip of an empty chain.
	nothing Entry
	// strays are not on the chain: they wait for their batches, a predecessor or
	// a checkpoint. They are in order of position, then hash.
	strays []*item
	// unwritten is the complete records that the disk does not have yet.
	unwritten []*item
	// discarded is those that it may give up, and trimmed the anchor below which it has.
	discarded []Point
	trimmed   Checkpoint
	// audited counts down through the strays, then the chain.
	audited uint64

	// changed is set when the strays need another look, which finds the rest.
	// So does a batch that has arrived. But that leaves what is known to be missing
	// as it is, or clients could put off a reset for as long as they kept writing.
	changed, arrived bool
	// highest is the best stray, gaps are those that something is missing for,
	// and wants the checkpoints that would make some of them usable.
	highest Entry
	gaps    []*item
	wants   []Checkpoint
}

// item is an entry, and what this replica has of its record.
type item struct {
	// Bodies is nil until all have arrived, and again once they are stored and
	// not needed soon.
	Record
	stored bool
	// age, wait and refused track the fetching of the record, or of its predecessor.
	age, wait ticks
	refused   Seats
}

func (l *item) cached() bool   { return len(l.Bodies) == len(l.Batches) }
func (l *item) complete() bool { return l.stored || l.cached() }

func (l *item) size() (size int) {
	for i := range l.Bodies {
		size += len(l.Bodies[i].Data)
	}
	return size + entryWeight
}

// entryWeight is roughly what an entry costs without its batches.
const entryWeight = 512

func (g *log) tip() *Entry {
	if len(g.chain) == 0 {
		g.nothing = Entry{} // in case it has rotted
		return &g.nothing
	}
	return &g.chain[len(g.chain)-1].Entry
}

// at returns the chain's item at a position, or nil.
func (g *log) at(position uint64) *item {
	if i := position - g.anchor.Position - 1; i < uint64(len(g.chain)) {
		return g.chain[i]
	}
	return nil
}

// has reports whether an entry is on the chain, or is its anchor.
func (g *log) has(position uint64, hash sum.Hash) bool {
	if l := g.at(position); l != nil {
		return l.Hash == hash
	}
	return position == g.anchor.Position && hash == g.anchor.Entry
}

// follows reports whether some entry known comes straight after a checkpoint. A
// base that its own log does not run through would break the chain.
func (g *log) follows(c Checkpoint) bool {
	if l := g.at(c.Position + 1); l != nil && l.Prev == c.Entry {
		return true
	}
	for i, _ := g.stray(c.Position+1, sum.Hash{}); i < len(g.strays) && g.strays[i].Position == c.Position+1; i++ {
		if g.strays[i].Prev == c.Entry {
			return true
		}
	}
	return false
}

// rivals reports whether the chain and a head diverge within one ballot. A
// leader signs one entry for each position, so that shows corruption, and
// length says nothing about which of the two was acknowledged.
func (g *log) rivals(head Point) bool {
	l := g.at(head.Position)
	return l != nil && head.Ballot == g.tip().Certificate.Ballot && l.Hash != head.Hash
}

// covers reports whether the chain has all that could have been committed with
// the acknowledgement of a replica whose head this is.
func (g *log) covers(head Point) bool { return !head.above(g.tip().Point()) && !g.rivals(head) }

// whole reports whether the log has no holes: it covers the replica's own mark.
func (r *Replica) whole() bool {
	head := &r.disk.mark.Head
	return !head.above(r.log.tip()) && !r.log.rivals(head.Point())
}

// best returns the highest entry that this replica knows of.
func (g *log) best() *Entry {
	if tip := g.tip(); !g.highest.above(tip) {
		return tip
	}
	return &g.highest
}

func compareItem(l *item, to Point) int {
	if c := cmp.Compare(l.Position, to.Position); c != 0 {
		return c
	}
	return bytes.Compare(l.Hash[:], to.Hash[:])
}

// stray returns where an entry is among the strays, or would go.
func (g *log) stray(position uint64, hash sum.Hash) (int, bool) {
	return slices.BinarySearchFunc(g.strays, Point{Position: position, Hash: hash}, compareItem)
}

// find returns an entry's item wherever it is, or nil.
func (g *log) find(position uint64, hash sum.Hash) *item {
	if l := g.at(position); l != nil && l.Hash == hash {
		return l
	}
	if i, ok := g.stray(position, hash); ok {
		return g.strays[i]
	}
	return nil
}

// parent is like stray for the predecessor of a stray, which is nearly always next to it.
func (g *log) parent(i int) (int, bool) {
	l := g.strays[i]
	if i > 0 && g.strays[i-1].Hash == l.Prev && g.strays[i-1].Position == l.Position-1 {
		return i - 1, true
	}
	return g.stray(l.Position-1, l.Prev)
}

func (g *log) sortStrays() {
	slices.SortFunc(g.strays, func(a, b *item) int { return compareItem(a, b.Point()) })
	g.strays = slices.CompactFunc(g.strays, func(a, b *item) bool { return a.Hash == b.Hash })
	g.changed = true
}

// cut turns the chain from an index on into strays.
func (g *log) cut(from int) {
	g.strays = append(g.strays, g.chain[from:]...)
	g.length -= len(g.chain) - from
	g.chain = slices.Delete(g.chain, from, len(g.chain))
	if from == 0 {
		g.anchor = Checkpoint{}
	}
	g.sortStrays()
}

// trim moves the anchor up the chain.
func (g *log) trim(anchor Checkpoint) {
	if n := anchor.Position - g.anchor.Position; n < uint64(len(g.chain)) {
		clear(g.chain[:n])
		g.chain, g.length = g.chain[n:], g.length-int(n)
	} else {
		g.chain, g.length = nil, 0
	}
	g.anchor = anchor
}

// discard has the disk give up a stray that is being forgotten.
func (g *log) discard(l *item) {
	if l.stored {
		g.discarded = append(g.discarded, l.Point())
	}
}

// writesAllAbove reports whether the next write leaves the chain on disk from a position
// up. Otherwise its mark would acknowledge a record that was never there.
func (g *log) writesAllAbove(position uint64) bool {
	missing := 0
	for i := len(g.chain) - 1; i >= 0 && g.chain[i].Position > position; i-- {
		if !g.chain[i].stored {
			missing++
		}
	}
	for _, l := range g.unwritten {
		if !l.stored && l.Position > position && g.at(l.Position) == l {
			missing--
		}
	}
	return missing <= 0
}

// changes returns what the disk is to be told next. Only a whole log is trimmed.
func (g *log) changes(whole bool) (write Write) {
	for _, l := range g.unwritten {
		write.Records = append(write.Records, l.Record)
	}
	for _, p := range g.discarded {
		if g.find(p.Position, p.Hash) == nil { // it may have been taken up again
			write.Drop = append(write.Drop, p.Hash)
		}
	}
	g.discarded = nil
	if whole && g.anchor != g.trimmed {
		write.Trim, g.trimmed = g.anchor.Position+1, g.anchor
	}
	return write
}

// makeRoom drops the strays that the best log known does not need, and reports
// whether there were any. Without it, a replica that fell far behind could never
// learn of a checkpoint that its peers still have.
func (g *log) makeRoom(e *Entry) bool {
	before := len(g.strays)
	if best := g.best(); best.Point().above(e.Point()) {
		e = best
	}
	from, to := e.Base.Position, e.Position
	g.strays = slices.DeleteFunc(g.strays, func(l *item) bool {
		unneeded := l.Position <= from || l.Position > to
		if unneeded {
			g.discard(l)
		}
		return unneeded
	})
	g.changed = true
	return len(g.strays) < before
}
