package checkpoint

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Start is the last savepoint on a disk, from which a merkle store can serve before it has been read.
//
// The store's owner calls Resume and Feed, and through the store reads whatever is needed at once. Anybody may
// Ask for chunks that will be needed soon. The owner of the checkpoints calls Step, which reads those, and all the rest.
//
// Invariant: none is needed. The store proves all that it is given, and if it is given nothing for
// long it asks for the rest itself. Then it is either warm or has failed.
type Start struct {
	slotmap.Summary
	slots  *slotmap.Map
	reader *blobs.Reader
	key    checksum.Key
	slice  int
	clock  func() time.Duration
	ranges keyRanges
	// had is the slots that the store has or is about to be given, and those that were asked for in vain.
	had sharedBits
	// rewound is set if the store inherits nearly all its chunks.
	rewound bool
	// confused is set once a reader has found its memory damaged.
	confused atomic.Bool

	// These are the store's owner's.
	byHash   func(checksum.Hash) []byte
	progress func()
	fed      uint32 // the pages and ranges that the store has been given
	unfed    int    // ticks since it was given anything
	spare    []byte // for the next queued
	descent  *blobs.Descent
	fedAt    time.Duration

	// These are the checkpoints' owner's.
	warmer  warmer
	readers readers

	sweeper sweeper
	// fetching is for the chunks that have been asked for.
	fetching *blobs.Descent

	mu     sync.Mutex
	shared shared
}

// shared is what several goroutines use.
type shared struct {
	pages []*slotmap.Page
	// mapRead counts the pages and the ranges that Step has read, and chunks waits for Feed.
	mapRead uint32
	chunks  []slotChunk
	queued  []byte // their bytes
	misses  uint64
	waited  time.Duration
	waiting bool
	// fetched has been asked for, and waits for TakeFetched.
	fetched []slotChunk
	asked   asked
	missed  []uint32 // slots whose chunks were not at their places
	// reads and bytes are the paces of the disk, and duty what they are kept for.
	reads, bytes pace
	duty         Duty
	// counted is how much of [disk.BytesRead] has been spent.
	counted int64
	// inheriting is set while the store may yet find chunks in an old store's memory.
	inheriting bool
	// swept is set when the sweep has nothing more to read, and finished when the store needs nothing more.
	swept, finished bool
}

type slotChunk struct {
	slot  uint32
	chunk []byte
}

// FindStart returns the last savepoint in a directory, or nil if there is any doubt about it.
func FindStart(dir disk.Dir, options Options) *Start {
	m := slotmap.Open(dir, options.Key)
	if m == nil {
		return nil
	}
	var reader *blobs.Reader
	if m.Base != (checksum.Hash{}) {
		reader = blobs.OpenReader(dir, options.Key, m.Files)
	}
	if reader == nil {
		m.Close()
		return nil
	}
	t := &Start{Summary: m.Summary, slots: m, reader: reader, key: options.Key, slice: options.slice(), clock: options.clock()}
	t.ranges.read, t.had = make([]*keyRange, len(m.Outline.Firsts)), t.newSlotSet()
	t.shared.pages, t.shared.asked = make([]*slotmap.Page, len(m.Outline.Pages)), asked{queued: t.newSlotSet(), foreseen: t.newSlotSet()}
	t.descent, t.fetching, t.sweeper = reader.Descent(), reader.Descent(), t.newSweeper(options.Last)
	if options.Workers > 0 {
		t.readers = t.newReaders()
	}
	return t
}

// Rewind goes back to the last savepoint that the store has been given and can record, for an owner whose
// state has gone wrong. It returns nil if there is any doubt about that. The resumed store should inherit the old one.
func (s *Store) Rewind(dir disk.Dir, options Options) *Start {
	if s.err != nil {
		return nil
	}
	defer s.catch()
	s.endPending()
	t := FindStart(dir, options)
	if t == nil {
		return nil
	}
	if t.Root != s.savepoints.recorded.Root {
		t.Close()
		return nil
	}
	// Its chunks still have their pins, and so few will be read that no key need count as cold.
	t.warmer.pinned, t.rewound, t.shared.inheriting = uint32(len(t.slots.Outline.Pages)), true, true
	s.Attend(t)
	return t
}

// Resume returns the savepoint's store, all of it cold. A chunk that is not at its place is asked of
// byHash. Progress is called after each chunk that the store has had to wait for.
func (t *Start) Resume(options merkle.Options, byHash func(checksum.Hash) []byte, progress func()) (*merkle.Store, error) {
	t.byHash, t.progress = byHash, progress
	return merkle.Cold(options, &t.slots.Outline, pager{t})
}

func (t *Start) share(use func(*shared)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	use(&t.shared)
}

const (
	// feedPatience is for how many ticks the store waits for the sweep, before it reads the rest itself.
	feedPatience = 400
	// These bound what the store is given, or reads, in a few milliseconds.
	pagesAtOnce, readsAtOnce = 16, 16
)

// Starves reports whether Feed is overdue. An owner that is far behind with its log has few ticks. The sweep must go on
// all the same, since a disk that reads each chunk by itself may never catch up.
func (t *Start) Starves() bool { return (t.clock() - t.fedAt).Abs() > pacePeriod }

// Feed gives the store what has been read for it, at a tick. Once the store is warm or has failed, the Start is finished.
func (t *Start) Feed(store *merkle.Store) {
	defer func() { t.fedAt = t.clock() }()
	var now shared
	t.share(func(h *shared) { now, h.chunks, h.queued = *h, nil, t.spare[:0] })
	t.unfed, t.spare = min(max(t.unfed, 0), feedPatience)+1, now.queued
	t.feedMap(store, now.mapRead)
	t.TakeFetched(store)
	for _, c := range now.chunks {
		store.Offer(c.slot, c.chunk)
		t.unfed = 0
	}
	if now.swept && len(now.missed) == 0 || t.unfed > feedPatience {
		store.Warm(readsAtOnce)
	}
	if !store.IsCold() || store.Err() != nil {
		t.Finish()
	}
}

// TakeFetched gives the store the chunks that have been asked for and read. Call it before whatever may need them.
func (t *Start) TakeFetched(store *merkle.Store) {
	var fetched []slotChunk
	t.share(func(h *shared) { fetched, h.fetched = h.fetched, nil })
	for _, c := range fetched {
		store.Offer(c.slot, c.chunk)
	}
}

func (t *Start) feedMap(store *merkle.Store, read uint32) {
	for n := 0; n < pagesAtOnce && t.fed < read; n++ {
		store.WarmMap(t.fed)
		t.fed, t.unfed = t.fed+1, 0
	}
	if uint(t.fed) >= uint(t.mapParts()) {
		t.share(func(h *shared) { h.inheriting = false })
	}
}

// Waited returns how long the store has waited for the disk since the last call.
func (t *Start) Waited() (waited time.Duration) {
	t.share(func(h *shared) { waited, h.waited = h.waited, 0 })
	return waited
}

// Finish says that no store needs anything more. Any goroutine may call it.
func (t *Start) Finish() { t.share(func(h *shared) { h.finished = true }) }

// Finished reports whether Finish has been called. The Start may then be closed.
func (t *Start) Finished() (finished bool) {
	t.share(func(h *shared) { finished = h.finished })
	return finished
}

// Close ends the reading, and closes the files.
func (t *Start) Close() {
	if t.readers.stop != nil {
		t.readers.stop()
	}
	t.slots.Close()
	t.reader.Close()
}

// page returns a page, which it reads only once, or nil.
func (t *Start) page(number uint32) (page *slotmap.Page) {
	if t.share(func(h *shared) { page = h.pages[number] }); page == nil {
		page = t.slots.Page(number)
		t.share(func(h *shared) { h.pages[number] = page })
	}
	return page
}

// locate returns what the savepoint has in a slot.
func (t *Start) locate(slot uint32) (checksum.Hash, blobs.Place) {
	if page := t.page(slot / merkle.PageSlots); page != nil {
		return page.Hashes[slot%merkle.PageSlots], page.Places[slot%merkle.PageSlots]
	}
	return checksum.Hash{}, 0
}

func (t *Start) expectPage(number uint32) {
	var known bool
	if t.share(func(h *shared) { known = h.pages[number] != nil }); !known {
		t.slots.ExpectPage(number)
		t.spend(blobs.Cost{Reads: 1, Bytes: mapPartSize})
	}
}

// read reads some chunks abreast. Found gets each unchecked, or nil, and may not keep it.
func (t *Start) read(descent *blobs.Descent, slots []uint32, found func(slot uint32, chunk []byte)) {
	for _, slot := range slots {
		_, at := t.locate(slot)
		descent.Add(at, slot)
	}
	t.spend(descent.Read(found))
}

// intact reports whether a chunk is the one that the savepoint has in a slot.
func (t *Start) intact(slot uint32, chunk []byte) bool {
	hash, _ := t.locate(slot)
	return t.key.Of(chunk) == hash && merkle.WellFormed(chunk)
}

// pager is a Start as a [merkle.Pager].
type pager struct{ *Start }

func (p pager) beginWait() (now time.Duration) {
	p.share(func(h *shared) { h.waiting = true })
	return p.clock()
}

func (p pager) endWait(began time.Duration) {
	p.share(func(h *shared) { h.waited, h.waiting = h.waited+p.clock()-began, false })
}

func (p pager) Page(number uint32) *merkle.Page {
	defer p.endWait(p.beginWait())
	if page := p.page(number); page != nil {
		return &page.Hashes
	}
	return nil
}

func (p pager) Links(number uint32) ([]byte, bool) {
	defer p.endWait(p.beginWait())
	if r := p.keyRange(number); r.checksum == checksum.OfBytes(r.links) {
		return r.links, true
	}
	return p.slots.Links(number)
}

func (p pager) ExpectLinks(number uint32) { p.expectLinks(number) }
func (p pager) ExpectPage(number uint32)  { p.expectPage(number) }
func (p pager) Warmed(slot uint32)        { p.had.set(slot) }

func (p pager) Chunks(slots []uint32, found func(slot uint32, chunk []byte)) {
	defer p.endWait(p.beginWait())
	p.read(p.descent, slots, func(slot uint32, chunk []byte) {
		if p.noteMiss(); merkle.WellFormed(chunk) {
			found(slot, chunk)
		}
	})
}

func (p pager) Chunk(slot uint32, hash checksum.Hash) []byte {
	defer p.endWait(p.beginWait())
	_, at := p.locate(slot)
	chunk := p.reader.Read(at, hash)
	if chunk == nil {
		chunk = p.byHash(hash)
	}
	p.spend(blobs.Cost{Reads: 1, Bytes: len(chunk)})
	p.noteMiss()
	return chunk
}

func (p pager) noteMiss() {
	p.share(func(h *shared) { h.misses++ })
	p.progress()
}

func (h *shared) enqueue(slot uint32, chunk []byte) {
	h.queued = append(h.queued, chunk...)
	h.chunks = append(h.chunks, slotChunk{slot, h.queued[len(h.queued)-len(chunk):]})
}
