// Package checkpoint keeps checkpoints of a merkle store on disk, and repairs them from peers.
//
// A checkpoint is named by its root hash and made of blobs: the nodes and chunks of the hash tree.
// A blob is named by its hash, so checkpoints share the blobs that they have in common, and any
// copy of a blob can be verified by itself. The disk holds no manifest. A
// checkpoint is held when a walk from its root finds every blob. Missing blobs are copied from a
// snapshot (Save) or fetched from peers. Load turns a held checkpoint into a merkle store, and
// Salvage makes a checkpoint of what is left of a damaged one.
//
// Beside the blobs lies a map of the last [Savepoint]. It is only a hint, by which a [Start] serves before it has read them.
//
// A [Store] has one owner, and no clock. The owner calls Tick every 25 ms, calls
// Step after any other call and for as long as Step reports more work, and sends what Messages
// returns. Only Open, Load and a Start start goroutines, and only if there are Workers.
package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// ErrConfused means that the Store's own memory is damaged. Close it and open it again.
var ErrConfused = corrupt.MemoryError("the checkpoint store's bookkeeping is corrupt")

// Options configure a store. Only Key is required.
type Options struct {
	// Key is the merkle store's key, under which blobs are hashed.
	Key checksum.Key
	// Seat is this replica's own, which is never asked for blobs.
	Seat int
	// Nonce is the first nonce. It should differ from one Open to the next.
	Nonce uint64
	// SliceSize is the unit of work: about how many bytes are written between syncs, and
	// scrubbed in a tick. Files and messages are sized in proportion. Default 1 MiB.
	SliceSize int
	// Workers is how many more goroutines may search damaged files at Open, and read for Load. With any, a [Start] reads in two of its own.
	Workers uint8
	// Last is a range of keys that few requests need. A [Start] sweeps last the files that have little else.
	Last merkle.Range
	// PreloadCache, if set, is the options of a merkle store that is yet to be loaded. What is
	// fetched then goes into memory as well.
	PreloadCache *merkle.Options
	// Partly lets the store go on without the files that cannot be read; see Report.Unread.
	Partly bool
	// Preserve keeps the files that Open finds, whatever Keep says, for an owner that cannot name every root.
	Preserve bool
	// Clock, if set, is a monotonic clock by which a [Start] times its waits for the disk.
	Clock func() time.Duration
}

// Report is what the store holds and lacks.
type Report struct {
	// Held are the roots whose every blob is durable and not known to be
	// corrupt or unloadable: the empty store's, and those of the kept, wanted and just made.
	// Before the first Keep they include those found by Open, newest first.
	Held []checksum.Hash
	// Remains are the same roots, whole or not, unless no chunk of theirs can be found.
	Remains []checksum.Hash
	// Lacking are the wanted roots that are not held, in order of priority.
	Lacking []Lack
	// Saving is the root of the Save in progress, or zero. A root that leaves
	// Saving without being held met with damage; save it or a newer one again.
	Saving checksum.Hash
	// Progress changes whenever a Save gets on with its walk, or anything is written.
	Progress uint64
	// LastSave is the bytes that the last Save had to write.
	LastSave int64
	// WriteErr is why the last write failed, if it did. It is tried again each tick.
	WriteErr error
	// Unread is the error of a file that the store goes on without. Its blobs count as missing, and
	// are fetched. But the file is tried again, so no blob is known to be lost, and none is salvaged.
	Unread error
	Counters
}

// Lack describes a wanted root that is not held.
type Lack struct {
	Root checksum.Hash
	// Stuck says that all that can be fetched has been, and that every
	// reachable seat is in Refused.
	Stuck bool
	// Refused are the seats that have just said, twice, that they lack every
	// blob that is still missing.
	Refused uint16
	// Surviving is the bytes in the chunks that are here and can be proved
	// against the root. It is exact when the root is stuck.
	Surviving int64
	// Gaps is how many chunks may be missing, when the root is stuck. It is zero if they are here, but do not fit together.
	Gaps int64
	// Ignored says that its requests have long brought nothing. Unlike Stuck, that proves nothing.
	Ignored bool
}

// Counters start at zero with each Open.
type Counters struct {
	BytesReceived, BytesServed, BytesWritten uint64
	// BlobsLost counts blobs in use that were found corrupt or gone.
	BlobsLost uint64
	// WrongPatches counts patches that did not make their chunk. Without a fault there are none.
	WrongPatches uint64
}

// Store is the checkpoints in one directory.
type Store struct {
	seat     int
	checksum uint64 // of seat
	blobs    *blobs.Set

	keep         keep
	checkpoints  [maxTracked]*checkpoint // a blob has a pin for each of them
	archive      archive
	save         save
	savepoints   savepoints
	start        *Start // while it is read
	requests     requests
	outbox       []Message
	preloadCache preloadCache
	lent         lent
	loading      int // ticks for which a Load, which checks the same blobs, goes before the scrubber
	serving      int // the same, for a peer's refill

	counters Counters
	err      error
}

// Open finds what it can in a directory, whatever its condition. It fails only
// if the directory or a file cannot be read.
func Open(dir disk.Dir, options Options) (*Store, error) {
	open := blobs.Open
	if options.Partly {
		open = blobs.OpenWhatCanBeRead
	}
	set, err := open(dir, options.Key, options.slice(), options.Workers)
	if err != nil {
		return nil, fmt.Errorf("opening the checkpoint store: %w", err)
	}
	s := newStore(dir, options, set)
	s.Seek(s.newest()...)
	return s, nil
}

func (o *Options) slice() int { return cmp.Or(max(o.SliceSize, 0), 1<<20) }

func (o *Options) clock() func() time.Duration {
	if o.Clock == nil {
		return func() time.Duration { return 0 }
	}
	return o.Clock
}

func newStore(dir disk.Dir, options Options, set *blobs.Set) *Store {
	if options.Preserve {
		set.Preserve()
	}
	s := &Store{seat: options.Seat, checksum: checksum.OfNumbers(uint64(options.Seat)), blobs: set}
	s.requests.nonce, s.preloadCache.options = options.Nonce, options.PreloadCache
	s.savepoints.writer = slotmap.NewWriter(dir, options.Key, set.Slice())
	return s
}

// newest returns the last few roots that were written. The checkpoint that matters is usually among
// them, and so is known by the time that the log has been read. Any other is found by Seek.
func (s *Store) newest() (found []checksum.Hash) {
	const maxFound = 4
	for root := range s.blobs.Newest(merkle.Height) {
		if len(found) < maxFound && !slices.Contains(found, root) {
			found = append(found, root)
		}
	}
	return found
}

// WrittenUnder reports whether a directory is seen to have blobs under this key, and so of this group. It changes nothing.
func WrittenUnder(key *checksum.Key, dir disk.Dir) bool {
	return blobs.WrittenUnder(key, disk.ReadOnly(dir))
}

// Framed reports whether a directory is seen to have blobs of any group, and not mere garbage. It changes nothing.
func Framed(dir disk.Dir) bool { return blobs.Framed(disk.ReadOnly(dir)) }

// Close gives up the Save in progress and closes the files.
func (s *Store) Close() {
	defer s.catch()
	s.err = errors.New("the checkpoint store is closed")
	s.save.end()
	s.lent.end()
	s.blobs.Close()
	s.savepoints.writer.Close()
	s.preloadCache.close()
}

// Err returns ErrConfused once the store has found its own memory damaged, or the error
// of a file that it cannot read. It then does nothing and holds nothing.
func (s *Store) Err() error { return s.err }

// Tick marks the passing of 25 ms. Reachable has a bit for each seat that can be
// reached now.
func (s *Store) Tick(reachable uint16) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.tickPeerPins()
	s.lent.tick()
	s.archive.tick()
	s.track()
	s.serving = max(min(s.serving, retryTicks), 1) - 1
	s.loading = max(min(s.loading, loadTicks), 1) - 1
	s.blobs.Tick(s.keep.told && !s.lacksWanted(), s.diskIsBusy() || s.serving > 0)
	s.findMissed()
	s.recordLosses()
	s.tickCheckpoints()
	s.tickFetch(reachable &^ (1 << s.seat))
}

// LookOver finds at once the files that have gone or changed, which ticks would find one after another.
func (s *Store) LookOver() {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.blobs.PatrolAll()
	s.recordLosses()
}

func (s *Store) emptyRoot() checksum.Hash { return merkle.EmptyRoot(s.blobs.Key()) }

func (s *Store) diskIsBusy() bool {
	return s.requests.inflow() == blobs.Flood || s.loading > 0 || s.start != nil
}

// Step does a few milliseconds of work: it writes about a slice of a Save, or
// what has been fetched since the last step. It returns the bytes written, and
// whether there is more to do at once.
func (s *Store) Step() (written int, more bool) {
	if s.err != nil {
		return 0, false
	}
	defer s.catch()
	if s.checksum != checksum.OfNumbers(uint64(s.seat)) || !s.blobs.Sound() || !s.keepIsSound() {
		s.err = ErrConfused
		return 0, false
	}
	s.lent.bound()
	// The replica waits for a fetch. Its walk is two hundred short steps, and each
	// would take as long as the rest of this.
	if c := s.fetching(); c != nil && len(c.todo) > 0 {
		s.visitSome(c)
		more = true
	} else {
		more = s.start == nil && s.blobs.Scrub() // the sweep checks the same chunks, and needs the disk
		more = s.walk() || s.start == nil && s.walkArchive() || more
		more = s.pinStart() || more
		more = s.clean() || c == nil && s.saveSome() || more
		more = s.stageChanges() || more
	}
	written = s.blobs.Flush(s.requests.inflow())
	s.counters.BytesWritten += uint64(written)
	s.recordLosses()
	s.fetchSome()
	more = s.endRounds() || more
	mapped, pinning := s.keepMap()
	s.counters.BytesWritten += uint64(mapped)
	return written + mapped, more || pinning || written+mapped > 0
}

// Report is cheap enough for every tick.
func (s *Store) Report() (r Report) {
	if s.err != nil {
		return r
	}
	defer s.catch()
	if !s.keepIsSound() {
		return r
	}
	r.Held = []checksum.Hash{s.emptyRoot()}
	r.Counters, r.WriteErr, r.LastSave = s.counters, s.blobs.WriteErr(), s.save.lastWritten
	r.Progress = s.save.visited + s.counters.BytesWritten
	if r.Unread = s.blobs.Unread(); s.save.snapshot != nil {
		r.Saving = s.save.root
	}
	for _, root := range s.roots() {
		if s.holds(root) && !s.checkpoint(root).lost() {
			r.Held = append(r.Held, root)
		}
		if bytes, counted := s.Size(root); bytes > 0 || !counted && s.blobs.Has(root) {
			r.Remains = append(r.Remains, root)
		}
	}
	for _, root := range s.keep.wanted {
		if c := s.checkpoint(root); c.lost() {
			// Every peer's copy has the same bytes, so there is no need to ask.
			r.Lacking = append(r.Lacking, Lack{root, true, s.requests.reachable, c.surviving, 0, false})
		} else if c != nil && !c.whole() {
			refused, ok := c.decision.read(root)
			stuck := ok && s.requests.reachable&^refused == 0
			r.Lacking = append(r.Lacking, Lack{root, stuck, refused, c.surviving, c.gaps, s.silences(c) > 0})
		}
	}
	return r
}

// catch turns a failed bounds check into ErrConfused. Nothing in a file or a
// message can cause one, only a nonsense number in memory.
func (s *Store) catch() {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		s.err = fmt.Errorf("%w: %w", ErrConfused, cause)
	default:
		panic(cause)
	}
}
