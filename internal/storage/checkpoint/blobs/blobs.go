// Package blobs stores the blobs of checkpoints in segment files, each blob named by its hash. It
// knows nothing of trees or peers.
//
// The owner stages blobs with Add and writes them with Flush. It pins the blobs that are in use,
// and learns from TakeLoss when a pinned blob is lost. Every read verifies the hash. The owner
// calls Scrub to reread all files continually, and Clean to reclaim the space of unpinned blobs.
//
// A chunk that comes by AddChange may be stored as a patch on an earlier one. Only the space shows it.
//
// A [Set] has one owner and no clock. It starts goroutines only if it is given workers, and they
// are done when the call that started them returns.
package blobs

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const maxWorkers = 7

// Set is the blobs in one directory.
//
// Invariant: the entries and the index describe the files.
// Restored: they are believed only as far as the bytes that they lead to have
// the right hash; when those do not, the segment is scanned again.
type Set struct {
	dir      disk.Dir
	key      checksum.Key
	slice    int
	checksum uint64 // of slice
	workers  uint8

	segments []*segment       // in order of number
	listed   uint64           // the sum of their numbers
	guesses  *[1 << 12]uint16 // by number, where a segment was last found among them
	index    index
	active   [streams]uint32 // the segments to append to, or none

	staged   []staged // their offsets are in buffer
	buffer   []byte
	spared   int  // bytes of the buffer that patches will save
	due      bool // a tick has passed since the last flush
	writeErr error
	outgoing batch
	packing  []byte
	// lists has the memory in which each stream's last segment gathered its patches, for the next.
	lists [streams][]patch

	patching     [3][]byte
	bodies       []byte // of the proposals
	wrongPatches uint64

	readErr  error
	unread   unread
	lost     Loss
	scrubber scrubber
	cleaner  cleaner
	left     left
	rebuilt  []rebuilt // whose moves the owner has yet to be told of
	cursor   cursor
	scratch  []byte

	preserved []uint32 // the segments that the cleaner leaves alone, in order
}

// Open finds what it can in a directory, whatever its condition; what is left in files
// that are nearly all garbage is found later. It fails only if the directory or a file cannot be read.
//
// A slice is the unit of work: about how many bytes are written between syncs, and
// scrubbed in a tick. Workers is how many more goroutines may read.
func Open(dir disk.Dir, key checksum.Key, slice int, workers uint8) (*Set, error) {
	return openSet(dir, key, slice, workers, false)
}

// OpenWhatCanBeRead is like Open, but goes on without the files that cannot be read; see [Set.Unread].
func OpenWhatCanBeRead(dir disk.Dir, key checksum.Key, slice int, workers uint8) (*Set, error) {
	return openSet(dir, key, slice, workers, true)
}

func newSet(dir disk.Dir, key checksum.Key, slice int, workers uint8, partly bool) *Set {
	p := &Set{dir: dir, key: key, slice: min(slice, maxSegment/4/segmentSlices), workers: workers, guesses: new([1 << 12]uint16), unread: unread{allowed: partly}}
	p.checksum = checksum.OfNumbers(uint64(p.slice))
	return p
}

func openSet(dir disk.Dir, key checksum.Key, slice int, workers uint8, partly bool) (*Set, error) {
	p := newSet(dir, key, slice, workers, partly)
	if err := p.survey(true); err != nil {
		return nil, err
	}
	p.hurryScrub()
	return p, nil
}

// hurryScrub hurries the first scrub of each segment. Its table does not show whether its blobs were
// damaged while the files were closed.
func (p *Set) hurryScrub() { p.scrubber.hurry = len(p.segments) }

// Reopen forgets all that is known, pins too, and reads it from the disk. Nothing may be staged.
// Afterwards the damaged blobs that parity can restore are staged.
func (p *Set) Reopen() {
	p.readErr = cmp.Or(p.readErr, p.survey(false))
	p.Mend()
}

// Err is why a file could not be read, or says that memory is damaged. The blobs may be intact, but the Set
// no longer knows of them, so it must be closed and opened again.
func (p *Set) Err() error { return p.readErr }

// survey builds the entries and the index. If it may sample, it leaves unscanned
// the files in which samples show no frame.
func (p *Set) survey(sample bool) error {
	_, shelfErr := p.takeBack()
	names, err := p.dir.List()
	if err != nil {
		return err
	}
	p.Close()
	opened, failures := p.openAll(names, sample)
	p.segments = slices.DeleteFunc(opened, func(g *segment) bool { return g == nil })
	p.listed = p.sumOfNumbers()
	if err := p.unread.list(names, failures, shelfErr); err != nil {
		p.Close()
		return err
	}
	for x := p.beginIndex(); x.step(p); {
	}
	return nil
}

// openAll returns a segment, an error or neither for each name.
func (p *Set) openAll(names []string, sample bool) ([]*segment, []error) {
	opened, shares := make([]*segment, len(names)), 1+int(min(p.workers, maxWorkers))
	failures := make([]error, len(names))
	share := func(first int) {
		var buffer []byte
		for i := first; i < len(names); i += shares {
			if number, ok := segmentNumber(names[i]); ok {
				opened[i], failures[i] = p.open(number, sample, &buffer)
			}
			if failures[i] != nil && !p.unread.allowed {
				return
			}
		}
	}
	var workers sync.WaitGroup
	for first := 1; first < shares; first++ {
		workers.Go(func() { share(first) })
	}
	share(0)
	workers.Wait()
	return opened, failures
}

func (p *Set) open(number uint32, sample bool, buffer *[]byte) (*segment, error) {
	file, err := p.dir.Open(segmentName(number))
	if err != nil {
		return nil, unlessMissing(err)
	}
	g := &segment{number: number, file: file, version: file.Version()}
	g.size, _ = file.Size()
	if g.loadTable(&p.key) {
		return g, nil
	}
	// Cached garbage is quick to search, and is best cut away before the kernel writes it out.
	cached, _ := disk.Cached(file, g.size/3)
	if g.unscanned = sample && !cached && g.looksLikeGarbage(&p.key, max(p.slice/128, 512)); !g.unscanned {
		err = g.scan(&p.key, buffer)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return g, nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Close closes the files. What is staged is not written.
func (p *Set) Close() {
	segments := p.segments
	p.segments, p.listed, p.active, p.cleaner = nil, 0, [streams]uint32{}, cleaner{recount: true}
	for _, g := range segments {
		_ = g.file.Close() // all that counts was synced
	}
}

// Key returns the key under which blobs are hashed.
func (p *Set) Key() *checksum.Key { return &p.key }

// Slice returns the unit of work, in bytes.
func (p *Set) Slice() int { return p.slice }

// Cap returns a bound on the number of blobs.
func (p *Set) Cap() int { return len(p.index.rows) }

// Has reports whether a blob is here, as far as is known without reading it.
func (p *Set) Has(hash checksum.Hash) bool { return p.find(hash) != nil }

// Size returns the length of a blob, if it is here.
func (p *Set) Size(hash checksum.Hash) (size int, found bool) {
	if e := p.find(hash); e != nil {
		return e.size(), true
	}
	return 0, false
}

// Where returns the file and the offset of a blob that has been flushed, or of the last byte of its patch.
func (p *Set) Where(hash checksum.Hash) (file string, offset int) {
	switch q := p.lookUp(hash); {
	case q.segment == none:
		return "", 0
	case q.patch != nil:
		return segmentName(q.segment), int(q.offset) + q.patch.header().span() - 1
	default:
		return segmentName(q.segment), int(q.offset) + frameSize
	}
}

// Newest yields the flushed whole blobs of one height, from the last that was written.
func (p *Set) Newest(height int) iter.Seq[checksum.Hash] {
	return func(yield func(checksum.Hash) bool) {
		for _, g := range slices.Backward(p.segments) {
			for _, e := range slices.Backward(g.entries) {
				if e.height() == height && !yield(e.hash) {
					return
				}
			}
		}
	}
}

// Pin adds pins to a blob, if it is here, and returns its length. The slot of a chunk is a hint for [Set.Aged].
func (p *Set) Pin(hash checksum.Hash, slot uint32, pins Pins) (size int, found bool) {
	c := p.follow(hash)
	if c.hold(pins, 0); !c.complete() {
		return 0, false
	}
	for _, q := range c.pieces() {
		q.slot = slot
	}
	return c.head().size(), true
}

// Unpin takes these pins from every blob.
func (p *Set) Unpin(pins Pins) {
	p.left.take(pins, 0)
	for i := range p.staged {
		p.staged[i].unpin(pins)
	}
	for _, g := range p.segments {
		for e := range g.all {
			e.unpin(pins)
		}
	}
	p.Recount()
}

func (p *Set) prefetchEntries(entries []entry) {
	p.index.prefetch(len(entries), func(i int) checksum.Hash { return entries[i].hash })
}

// find returns a blob's entry, good until the next stage, flush or read, or nil.
func (p *Set) find(hash checksum.Hash) *entry {
	if c := p.follow(hash); c.complete() {
		return c.head().entry
	}
	return nil
}

// search returns where a segment is in the list, or where it would be.
func (p *Set) search(number uint32) (int, bool) {
	return slices.BinarySearchFunc(p.segments, number, func(g *segment, n uint32) int { return cmp.Compare(g.number, n) })
}

func (p *Set) segment(number uint32) *segment {
	if number == none {
		return nil
	}
	guess := &p.guesses[number%uint32(len(p.guesses))]
	if i := int(*guess); i < len(p.segments) && p.segments[i].number == number {
		return p.segments[i]
	}
	if i, ok := p.search(number); ok {
		*guess = uint16(i)
		return p.segments[i]
	}
	return nil
}

func (p *Set) insert(i int, g *segment) {
	p.segments, p.listed = slices.Insert(p.segments, i, g), p.listed+uint64(g.number)
}

// forget closes a segment and takes it out of the index. Its file stays.
func (p *Set) forget(g *segment) {
	for i, count := 0, len(g.entries)+len(g.patches); i < count; i++ {
		p.prefetchRows(i, count, func(j int) checksum.Hash { return g.entry(j).hash })
		e := g.entry(i)
		if at, _ := p.index.get(e.hash); at.segment == g.number {
			p.index.remove(e.hash)
		}
	}
	p.deactivate(g)
	p.segments = slices.DeleteFunc(p.segments, func(other *segment) bool { return other == g })
	p.listed -= uint64(g.number)
	_ = g.file.Close()
}
