// Package shelf keeps checkpoints of a store on disk, and repairs them from peers.
//
// A checkpoint is named by its root and made of pieces, the nodes and chunks of
// the store's tree. A piece is named by its hash, so checkpoints share the
// pieces that they have in common and any one copy of a piece proves itself.
// The disk holds nothing else: no manifest says what is there. A checkpoint is
// held when a walk from its root finds every piece.
//
//	keep.go         which checkpoints are looked after
//	checkpoint.go   the rounds that find out what one lacks
//	save.go         getting that from a snapshot
//	fetch.go        or from peers, at the pace that window.go sets; serve.go is their side
//	shares.go       how many who are refilled from a few fetch from each other
//	load.go         making a store of one, or salvaging what is left of it
//	pieces/         the files
//
// A Shelf has one owner and no clock. The owner calls Tick every 25 ms, calls Step
// after any other call and for as long as it reports more, and sends what Messages
// returns. Only Open and Load start goroutines, and only if there are Workers.
package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/shelf/pieces"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// ErrConfused means that the shelf's own memory is damaged. Close it and open it again.
var ErrConfused = errors.New("shelf's bookkeeping is corrupt")

// Options configure a shelf. The zero value is ready for use.
type Options struct {
	// Seat is this replica's own, which is never asked for pieces.
	Seat int
	// Nonce is the first nonce. It should differ from one Open to the next.
	Nonce uint64
	// SliceSize is the unit of work: about how many bytes are written between syncs, and
	// scrubbed in a tick. Files and messages are sized in proportion. Default 1 MiB.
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

// Counters start at zero with each Open.
type Counters struct {
	BytesReceived, BytesServed, BytesWritten uint64
	// PiecesLost counts pieces in use that were found rotten or gone.
	PiecesLost uint64
}

// Shelf is the checkpoints in one directory.
type Shelf struct {
	seat     int
	checksum uint64 // of seat
	pieces   *pieces.Set

	keep        keep
	checkpoints [32]*checkpoint // a piece has a pin for each of them
	save        save
	asks        asks
	outbox      []Message
	stash       stash
	loading     int // ticks for which a Load, which checks the same pieces, goes before the scrubber
	serving     int // the same, for a peer's refill

	counters Counters
	err      error
}

// Open finds what it can in a directory, whatever its condition. It fails only
// if the directory cannot be listed.
func Open(dir disk.Dir, options Options) (*Shelf, error) {
	set, err := pieces.Open(dir, cmp.Or(max(options.SliceSize, 0), 1<<20), options.Workers)
	if err != nil {
		return nil, fmt.Errorf("opening the shelf: %w", err)
	}
	s := &Shelf{seat: options.Seat, checksum: sum.OfNumbers(uint64(options.Seat)), pieces: set}
	s.asks.nonce, s.stash.options = options.Nonce, options.Stash

	// The checkpoint that matters is usually among these, and so is known by the time
	// that the log has been read. Any other is found by Seek.
	const mostFound = 4
	var found []sum.Hash
	for root := range set.Newest(store.Height) {
		if len(found) < mostFound && !slices.Contains(found, root) {
			found = append(found, root)
		}
	}
	s.Seek(found...)
	return s, nil
}

// Close gives up the Save in progress and closes the files.
func (s *Shelf) Close() {
	defer s.catch()
	s.err = errors.New("shelf is closed")
	s.save.end()
	s.pieces.Close()
	s.stash.close()
}

// Err returns ErrConfused once the shelf has found its own memory damaged. It
// then does nothing and holds nothing but the empty store.
func (s *Shelf) Err() error { return s.err }

// Tick marks the passing of 25 ms. Reachable has a bit for each seat that can be
// reached now.
func (s *Shelf) Tick(reachable uint16) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.tickLoan()
	s.track()
	s.serving = max(min(s.serving, retryTicks), 1) - 1
	s.loading = max(min(s.loading, loadTicks), 1) - 1
	s.pieces.Tick(s.keep.told && !s.lacksWanted(), s.diskIsBusy() || s.serving > 0)
	s.noteLosses()
	s.tickCheckpoints()
	s.tickFetch(reachable &^ (1 << s.seat))
}

func (s *Shelf) diskIsBusy() bool { return s.asks.inflow() == pieces.Flood || s.loading > 0 }

// Step does a few milliseconds of work: it writes about a slice of a Save, or
// what has been fetched since the last step. It returns the bytes written, by
// which the owner may pace a Save, and whether there is more to do at once.
func (s *Shelf) Step() (written int, more bool) {
	if s.err != nil {
		return 0, false
	}
	defer s.catch()
	if s.checksum != sum.OfNumbers(uint64(s.seat)) || !s.pieces.Sound() {
		s.err = ErrConfused
		return 0, false
	}
	// The replica waits for a fetch. Its walk is two hundred short steps, and each
	// would take as long as the rest of this.
	if c := s.fetching(); c != nil && len(c.todo) > 0 {
		s.visitSome(c)
		more = true
	} else {
		more = s.pieces.Scrub()
		more = s.walk() || more
		more = s.clean() || c == nil && s.saveSome() || more
	}
	written = s.pieces.Flush(s.asks.inflow())
	s.counters.BytesWritten += uint64(written)
	s.noteLosses()
	s.fetchSome()
	more = s.endRounds() || more
	return written, more || written > 0
}

// Report is cheap enough for every tick.
func (s *Shelf) Report() (r Report) {
	r.Held = []sum.Hash{store.EmptyRoot()}
	if s.err != nil {
		return r
	}
	defer s.catch()
	r.Counters, r.WriteErr, r.LastSave = s.counters, s.pieces.WriteErr(), s.save.lastWritten
	if s.save.snapshot != nil {
		r.Saving = s.save.root
	}
	for _, root := range s.roots() {
		if s.holds(root) {
			r.Held = append(r.Held, root)
		}
	}
	for _, root := range s.keep.wanted {
		if c := s.checkpoint(root); c != nil && !c.whole() {
			refused, ok := c.verdict.read(root)
			stuck := ok && s.asks.reachable&^refused == 0
			r.Lacking = append(r.Lacking, Lack{root, stuck, refused, c.surviving})
		}
	}
	return r
}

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
