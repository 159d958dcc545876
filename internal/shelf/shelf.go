// Package shelf keeps checkpoints of a store on disk, and repairs them from peers.
//
// A checkpoint is named by its root and made of pieces, the nodes and chunks of
// the store's tree. A piece is named by its hash, so checkpoints share the
// pieces that they have in common and any one copy of a piece proves itself.
// The disk holds nothing else: no manifest says what is there. A checkpoint is
// held when a walk from its root finds every piece.
//
// A Shelf has one owner, and no clock or goroutine. The owner calls Tick every
// 25 ms, calls Step after any other call and for as long as it reports more,
// and sends what Messages returns.
package shelf

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Keep and Want heed only so many roots.
const (
	MaxKept   = 16
	MaxWanted = 8
)

// foundRoots is how many checkpoints Open looks at, so that the one that matters
// is usually known by the time the log has been read. Any other is found by Seek.
const foundRoots = 4

// ErrConfused means that the shelf's own memory is damaged. Close it and open it again.
var ErrConfused = errors.New("shelf's bookkeeping is corrupt")

// Options configure a shelf. The zero value is ready for use.
type Options struct {
	// Seat is this replica's own, which is never asked for pieces.
	Seat int
	// Nonce is the first nonce. It should differ from one Open to the next.
	Nonce uint64
	// SliceSize is about how many bytes are written between syncs, and scrubbed
	// in a tick; 1 MiB by default. Files and messages are sized in proportion.
	SliceSize int
	// Workers is how many more goroutines may search damaged files at Open, and read for Load.
	Workers uint8
	// Stash, if set, is the options of a store that is yet to be loaded. What is
	// fetched then goes into memory as well.
	Stash *store.Options
}

// Report is what the shelf holds and lacks.
type Report struct {
	// Held are the roots whose every piece is durable and not known to be
	// rotten: the empty store's, and those of the kept, wanted and just made.
	// Before the first Keep they include those found by Open, newest first.
	Held []sum.Hash
	// Lacking are the wanted roots that are not held, in order of priority.
	Lacking []Lack
	// Saving is the root of the Save in progress, or zero. A root that leaves
	// Saving without being held met with damage; save it or a newer one again.
	Saving sum.Hash
	// LastSave is the bytes that the last Save had to write.
	LastSave int64
	// WriteErr is why the last write failed, if it did. It is tried again each tick.
	WriteErr error
	Counters
}

// Lack describes a wanted root that is not held.
type Lack struct {
	Root sum.Hash
	// Stuck says that all that can be fetched has been, and that every
	// reachable seat is in Refused.
	Stuck bool
	// Refused are the seats that have just said, twice, that they lack every
	// piece that is still missing.
	Refused uint16
	// Surviving is the bytes in the chunks that are here and can be proved
	// against the root. It is exact when the root is stuck.
	Surviving int64
}

// Counters are for metrics; they start at zero with each Open.
type Counters struct {
	BytesReceived, BytesServed, BytesWritten uint64
	// PiecesLost counts pieces in use that were found rotten or gone.
	PiecesLost uint64
}

// Shelf is the checkpoints in one directory.
type Shelf struct {
	seat     int
	slice    int
	checksum uint64 // of seat and slice
	pieces   pieces
	repair   repair
	upkeep   upkeep
	stash    stash

	checkpoints  [32]*checkpoint // a piece has a mark for each of them
	kept, wanted []sum.Hash
	saved        sum.Hash // the last to be saved or salvaged: kept until Keep
	salvaged     sum.Hash // has named it, or the next one begins
	snapshot     *store.Snapshot
	lastSave     int64
	// lent is kept for a peer that is fetching it, until it has not been asked for
	// in a while. There is room on the disk for only one.
	lent      sum.Hash
	lentTicks int

	counters Counters
	err      error
}

// Open finds what it can in a directory, whatever its condition; what is left
// in files that are nearly all garbage is found later. It fails only if the
// directory cannot be listed.
func Open(dir disk.Dir, options Options) (*Shelf, error) {
	s := &Shelf{seat: options.Seat, slice: 1 << 20}
	if options.SliceSize > 0 {
		s.slice = min(options.SliceSize, maxSegment/4/segmentSlices)
	}
	s.checksum = s.sum()
	s.pieces.dir, s.pieces.workers = dir, options.Workers
	s.repair.nonce, s.stash.options = options.Nonce, options.Stash
	if err := s.pieces.survey(s.slice); err != nil {
		return nil, fmt.Errorf("opening the shelf: %w", err)
	}
	// The tables vouch for files that anybody may have written to meanwhile.
	s.upkeep.hurry = len(s.pieces.segments)
	s.Seek(s.pieces.newestRoots(foundRoots)...)
	return s, nil
}

// Seek finds out at once whether checkpoints are held, and keeps them until the next Keep.
func (s *Shelf) Seek(roots ...sum.Hash) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.kept = slices.Concat(roots, slices.DeleteFunc(s.kept, func(root sum.Hash) bool { return slices.Contains(roots, root) }))
	s.kept = s.kept[:min(len(s.kept), MaxKept)]
	s.track()
	for s.walk() {
	}
	s.endRounds()
}

// Close gives up the Save in progress and closes the files.
func (s *Shelf) Close() {
	defer s.catch()
	s.err = errors.New("shelf is closed")
	s.endSave()
	s.pieces.close()
	s.stash.close()
}

// Err returns ErrConfused once the shelf has found its own memory damaged. It
// then does nothing and holds nothing but the empty store.
func (s *Shelf) Err() error { return s.err }

// Keep names the checkpoints whose pieces must stay. Until the first call all do.
func (s *Shelf) Keep(roots []sum.Hash) {
	defer s.catch()
	s.kept = append(s.kept[:0], roots[:min(len(roots), MaxKept)]...)
	s.upkeep.allowed = true
	if slices.Contains(s.kept, s.saved) && s.snapshot == nil {
		s.saved = sum.Hash{}
	}
	if slices.Contains(s.kept, s.salvaged) {
		s.salvaged = sum.Hash{}
	}
	s.track()
}

// Want names, in order of priority, the checkpoints to keep and also to repair
// or fetch from peers.
func (s *Shelf) Want(roots []sum.Hash) {
	defer s.catch()
	// What was fetched for a root that is given up will mostly serve the next.
	s.upkeep.hoarding = len(roots) == 0 &&
		(s.upkeep.hoarding || slices.ContainsFunc(s.wanted, func(root sum.Hash) bool { return !s.holds(root) }))
	// A replica that has just started wants a root before a tick has said who is there.
	s.repair.ticked = s.repair.ticked && (s.repair.reachable != 0 || len(s.wanted) > 0)
	s.wanted = append(s.wanted[:0], roots[:min(len(roots), MaxWanted)]...)
	s.track()
}

// Save begins to write the pieces of a snapshot that the shelf lacks, in place
// of any Save in progress. The shelf closes the snapshot. The checkpoint is kept
// until Keep has named it or the next Save begins.
func (s *Shelf) Save(snapshot *store.Snapshot) {
	if snapshot == nil {
		return
	}
	defer s.catch()
	s.endSave()
	s.stash.close() // there is a state in memory, and no room for two
	s.snapshot, s.saved, s.salvaged = snapshot, snapshot.Root(), sum.Hash{}
	if s.err == nil {
		s.track()
	}
	if s.err != nil || s.holds(s.saved) {
		s.endSave()
		return
	}
	s.restart(s.checkpoint(s.saved))
}

func (s *Shelf) endSave() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot = nil
	}
}

// Tick marks the passing of 25 ms. Reachable has a bit for each seat that can be
// reached now.
func (s *Shelf) Tick(reachable uint16) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.pieces.due = true
	if s.lentTicks = min(s.lentTicks, loanTicks) - 1; s.lentTicks <= 0 || s.pieces.writeErr != nil || !s.holds(s.lent) {
		s.lent, s.lentTicks = sum.Hash{}, 0
	}
	s.track()
	s.tickUpkeep()
	s.tickCheckpoints()
	s.tickRepair(reachable &^ (1 << s.seat))
}

// Step does a few milliseconds of work: it writes about a slice of a Save, or
// what has been fetched since the last step. It returns the bytes written, by
// which the owner may pace a Save, and whether there is more to do at once.
func (s *Shelf) Step() (written int, more bool) {
	if s.err != nil {
		return 0, false
	}
	defer s.catch()
	if s.checksum != s.sum() || !s.pieces.stagedAddsUp() {
		s.err = ErrConfused
		return 0, false
	}
	// A walk is two hundred short steps, and each would take as long as the rest of this.
	if c := s.fetching(); c != nil && len(c.todo) > 0 {
		s.visitSome(c)
		more = true
	} else {
		more = s.scrub()
		more = s.walk() || more
		more = s.clean() || c == nil && s.supply() || more
	}
	// Fetched pieces wait a little for company, since a sync costs more than their bytes.
	if p := &s.pieces; p.due || p.writeErr == nil && (len(p.buffer) >= s.slice || s.repair.inFlight() == 0) {
		written = p.flush(s.slice, s.repair.inBulk())
		s.counters.BytesWritten += uint64(written)
	}
	s.noteLosses()
	s.ask()
	more = s.endRounds() || more
	return written, more || written > 0
}

// Pressed reports that the Save in progress ties up too much memory to be paced.
func (s *Shelf) Pressed() bool { return s.snapshot != nil && s.snapshot.Costly() }

// Unsaved is about how many bytes the Save in progress has yet to write.
func (s *Shelf) Unsaved() int {
	defer s.catch()
	if c := s.checkpoint(s.saved); s.snapshot != nil && c != nil {
		return len(c.chunks) * store.DefaultChunkSize * 3 / 4
	}
	return 0
}

// Report is cheap enough for every tick.
func (s *Shelf) Report() (r Report) {
	r.Held = []sum.Hash{store.EmptyRoot()}
	if s.err != nil {
		return r
	}
	defer s.catch()
	r.Counters, r.WriteErr, r.LastSave = s.counters, s.pieces.writeErr, s.lastSave
	if s.snapshot != nil {
		r.Saving = s.saved
	}
	for _, root := range s.roots() {
		if s.holds(root) {
			r.Held = append(r.Held, root)
		}
	}
	for _, root := range s.wanted {
		if c := s.checkpoint(root); c != nil && !c.whole() {
			refused, ok := c.verdict.read(root)
			stuck := ok && s.repair.reachable&^refused == 0
			r.Lacking = append(r.Lacking, Lack{root, stuck, refused, c.surviving})
		}
	}
	return r
}

// Salvage makes a whole checkpoint out of what is here of another, with the
// rest recorded as lost; see store.Salvage. The new root is held after a few
// steps, and is kept until Keep has named it or the next Save or Salvage begins.
// If it meets rot that was not known it fails, since a peer may have that piece.
func (s *Shelf) Salvage(root sum.Hash) (salvaged sum.Hash, err error) {
	if s.err != nil || root == store.EmptyRoot() {
		return root, s.err
	}
	defer func() { err = errors.Join(err, s.err) }()
	defer s.catch()
	lost := s.counters.PiecesLost
	salvaged, err = store.Salvage(root, s.source, func(height int, piece []byte) {
		if hash := sum.Of(piece); s.pieces.find(hash) == nil {
			s.pieces.stage(hash, height, piece)
		}
	})
	if s.counters.PiecesLost != lost {
		return sum.Hash{}, fmt.Errorf("%w: more of %v was found rotten", store.ErrIncomplete, root)
	}
	s.salvaged = salvaged
	s.track()
	return salvaged, err
}

func (s *Shelf) source(hashes []sum.Hash, found func(int, []byte)) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.pieces.read(hashes, found)
	s.noteLosses()
}

func (s *Shelf) sum() uint64 { return sum.OfNumbers(uint64(s.slice), uint64(s.seat)) }

// catch turns a failed bounds check into ErrConfused. Nothing in a file or a
// message can cause one, only a nonsense number in memory.
func (s *Shelf) catch() {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		s.err = fmt.Errorf("%w: %w", ErrConfused, cause)
	default:
		panic(cause)
	}
}
