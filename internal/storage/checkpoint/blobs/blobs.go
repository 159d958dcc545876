// Package blobs stores the blobs of checkpoints in segment files, each blob named by its hash. It
// knows nothing of trees or peers.
//
// The owner stages blobs with Add and writes them with Flush. It pins the blobs that are in use,
// and learns from TakeLoss when a pinned blob is lost. Every read verifies the hash. The owner
// calls Scrub to reread all files continually, and Clean to reclaim the space of unpinned blobs.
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

// Pins has a bit for each checkpoint that uses a blob. They are not counts, since a
// wrong count stays wrong, while a pin comes back with the next walk of its checkpoint.
type Pins uint32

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

	segments []*segment // in order of number
	index    index
	active   uint32 // the segment to append to, or none

	staged   []entry // their offsets are in buffer
	buffer   []byte
	due      bool // a tick has passed since the last flush
	writeErr error

	readErr  error
	unread   unread
	lost     Loss
	scrubber scrubber
	cleaner  cleaner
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

func openSet(dir disk.Dir, key checksum.Key, slice int, workers uint8, partly bool) (*Set, error) {
	p := &Set{dir: dir, key: key, slice: min(slice, maxSegment/4/segmentSlices), workers: workers, unread: unread{allowed: partly}}
	p.checksum = checksum.OfNumbers(uint64(p.slice))
	if err := p.survey(true); err != nil {
		return nil, err
	}
	// A segment's table does not show whether its blobs were damaged while the files were closed, so
	// the first scrub of each segment is hurried.
	p.scrubber.hurry = len(p.segments)
	return p, nil
}

// Reopen forgets all that is known, pins too, and reads it from the disk. Nothing may be staged.
// Afterwards the damaged blobs that parity can restore are staged.
func (p *Set) Reopen() {
	p.readErr = cmp.Or(p.readErr, p.survey(false))
	p.Mend()
}

// Err is why a file could not be read, if one could not. Its blobs may be intact, but the Set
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
	if err := p.unread.list(names, failures, shelfErr); err != nil {
		p.Close()
		return err
	}
	count := 0
	for _, g := range p.segments {
		count += len(g.entries)
	}
	p.index = newIndex(count)
	for _, g := range p.segments {
		p.prefetchEntries(g.entries)
		for i, e := range g.entries {
			p.index.set(e.hash, place{g.number, uint32(i)})
		}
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
	if g.size, _ = file.Size(); g.readTable(&p.key) {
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
	p.segments, p.active = nil, none
	for _, g := range segments {
		_ = g.file.Close() // all that counts was synced
	}
}

// Key returns the key under which blobs are hashed.
func (p *Set) Key() *checksum.Key { return &p.key }

// Slice returns the unit of work, in bytes.
func (p *Set) Slice() int { return p.slice }

// Sound checks the memory whose damage no read would show. A staged blob that is
// forgotten looks to its checkpoint like one that was written.
func (p *Set) Sound() bool {
	end := int64(0)
	if n := len(p.staged); n > 0 {
		end = p.staged[n-1].end()
	}
	return end == int64(len(p.buffer)) && p.checksum == checksum.OfNumbers(uint64(p.slice))
}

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

// Where returns the file and the offset of a blob that has been flushed.
func (p *Set) Where(hash checksum.Hash) (file string, offset int) {
	if e, number := p.locate(hash); e != nil && number != none {
		return segmentName(number), int(e.offset) + frameSize
	}
	return "", 0
}

// Newest yields the flushed blobs of one height, from the last that was written.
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

// Pin adds pins to a blob, if it is here, and returns its length.
func (p *Set) Pin(hash checksum.Hash, pins Pins) (size int, found bool) {
	e := p.find(hash)
	if e == nil {
		return 0, false
	}
	e.pins |= pins
	return e.size(), true
}

// Unpin takes these pins from every blob.
func (p *Set) Unpin(pins Pins) {
	for i := range p.staged {
		p.staged[i].pins &^= pins
	}
	for _, g := range p.segments {
		for i := range g.entries {
			g.entries[i].pins &^= pins
		}
	}
	p.Recount()
}

// Prefetch says that so many hashes will soon be looked up, so that their cache misses overlap.
func (p *Set) Prefetch(count int, hash func(i int) checksum.Hash) { p.index.prefetch(count, hash) }

func (p *Set) prefetchEntries(entries []entry) {
	p.index.prefetch(len(entries), func(i int) checksum.Hash { return entries[i].hash })
}

// find returns a blob's entry, good until the next stage, flush or read, or nil.
func (p *Set) find(hash checksum.Hash) *entry {
	e, _ := p.locate(hash)
	return e
}

func (p *Set) locate(hash checksum.Hash) (e *entry, segment uint32) {
	at, ok := p.index.get(hash)
	if !ok {
		return nil, none
	}
	entries := p.staged
	if g := p.segment(at.segment); g != nil {
		entries = g.entries
	}
	if int(at.entry) >= len(entries) || entries[at.entry].hash != hash {
		return nil, none
	}
	return &entries[at.entry], at.segment
}

// search returns where a segment is in the list, or where it would be.
func (p *Set) search(number uint32) (int, bool) {
	return slices.BinarySearchFunc(p.segments, number, func(g *segment, n uint32) int { return cmp.Compare(g.number, n) })
}

func (p *Set) segment(number uint32) *segment {
	if i, ok := p.search(number); ok {
		return p.segments[i]
	}
	return nil
}

// forget closes a segment and takes it out of the index. Its file stays.
func (p *Set) forget(g *segment) {
	p.prefetchEntries(g.entries)
	for _, e := range g.entries {
		if at, _ := p.index.get(e.hash); at.segment == g.number {
			p.index.remove(e.hash)
		}
	}
	if p.active == g.number {
		p.active = none
	}
	p.segments = slices.DeleteFunc(p.segments, func(other *segment) bool { return other == g })
	_ = g.file.Close()
}
