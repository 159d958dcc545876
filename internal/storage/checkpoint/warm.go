package checkpoint

import (
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	// maxQueued is how many slices of chunks may wait for the store.
	maxQueued = 16
	// While the store itself reads, the background rests for a [Deference] times as long as it works. It goes by the
	// mean of about so many steps. A throttled disk is quick until its budget is spent, and then stops everybody:
	// a long rest after that wastes the budget, and none before it spends the next all at once.
	meanSteps = 32
	// While requests wait, and all that is read comes to more than cheapRate bytes a second, it rests up to maxStretch times as
	// long. A cheap disk is then seldom stopped. See journal/storage/warming-leaves-requests-their-share-of-the-disk.md.
	cheapRate, maxStretch = 38 << 20, 3
	// A rest lasts until a tick, so the background may be ahead or behind by a stint. It never owes rest for more than longestStep.
	stint, longestStep = 12 * time.Millisecond, 500 * time.Millisecond
	// calmTicks without a read show that the store has stopped reading, and is not just short of the processor.
	calmTicks = 8
	// maxMissed bounds the chunks that are looked for by hash. The store asks for any others itself.
	maxMissed = 4096
)

// warmer reads the whole of a savepoint in the background: first the map, and then the chunks.
type warmer struct {
	sweep    *blobs.Sweep
	mapRead  uint32
	sweptAll bool
	missed   []uint32     // slots whose chunks were not at their places
	pinned   uint32       // pages whose chunks have their base's pin again
	moves    []blobs.Move // that those pages lack
	misses   uint64       // the store's, at the last tick
	// step is how long one takes on average, and rested when the rest that is owed will be over.
	step, rested time.Duration
	// read is the bytes that anybody has read since the last step, and due how long a cheap disk takes over those on average.
	read      int64
	due       time.Duration
	wary      uint8 // counts down the calmTicks
	deference Deference
}

// Deference is how much of the disk's time the background leaves to others, as a multiple of its own.
type Deference uint32

// Who waits for the store's own reads.
const (
	ToNobody       Deference = 0
	ToSomeRequests Deference = 2
	// ToAllRequests is for the replay before a replica serves.
	ToAllRequests Deference = 16
)

// Tick marks the passing of 25 ms. Busy says that somebody other than the store waits for the disk.
func (t *Start) Tick(busy bool, deference Deference) {
	w := &t.warmer
	t.share(func(h *shared) {
		busy, w.misses = busy || h.misses != w.misses || h.waiting, h.misses
		w.read, h.read = w.read+h.read, 0
	})
	if w.wary = min(max(w.wary, 1), calmTicks) - 1; busy {
		w.wary = calmTicks
	}
	if w.deference = ToNobody; w.wary > 0 {
		w.deference = min(deference, ToAllRequests)
	}
}

// InSpareTime does a step of work that nobody waits for, if the disk has time for it, and reports whether it did.
func (t *Start) InSpareTime(step func()) bool {
	w, began := &t.warmer, t.clock()
	if w.rested = min(max(w.rested, began-stint), began+time.Duration(w.deference)*longestStep); w.rested > began+stint {
		return false
	}
	step()
	took := t.clock() - began
	if w.step == 0 || w.deference == ToAllRequests { // one step may read a whole file
		w.step = took
	}
	w.step = min(max(w.step+(took-w.step)/meanSteps, 0), longestStep)
	due := time.Duration(min(max(w.read, 0), cheapRate)) * time.Second / cheapRate
	w.due, w.read = min(max(w.due+(due-w.due)/meanSteps, 0), longestStep), 0
	rest := time.Duration(w.deference) * w.step
	if w.deference == ToSomeRequests {
		rest = min(max(w.due-w.step, rest), maxStretch*rest)
	}
	w.rested += took + rest
	return true
}

// Step reads about a quarter slice for the store, and reports whether there is more to do at once.
func (t *Start) Step() (more bool) {
	defer t.giveUpIfConfused()
	w, full := &t.warmer, false
	t.share(func(h *shared) {
		full, h.mapRead, h.swept = len(h.queued) >= maxQueued*t.slice, w.mapRead, w.sweptAll && len(w.missed) == 0
		full = full || h.inheriting && t.mapIsRead()
	})
	return !full && !w.sweptAll && t.InSpareTime(func() {
		if !t.mapIsRead() {
			t.readMap()
		} else {
			w.sweptAll, w.read = !w.sweep.Step(t.slice/4, t.deliver), w.read+int64(t.slice/4)
		}
	})
}

// giveUpIfConfused leaves the rest to the store, after a failed bounds check.
func (t *Start) giveUpIfConfused() {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		t.warmer.sweptAll, t.warmer.missed = true, nil
	default:
		panic(cause)
	}
}

func (t *Start) mapParts() int { return max(len(t.slots.Outline.Pages), len(t.slots.Outline.Firsts)) }

func (t *Start) mapIsRead() bool { return uint(t.warmer.mapRead) >= uint(t.mapParts()) }

func (t *Start) readMap() {
	w, outline := &t.warmer, &t.slots.Outline
	const pageAndRange = 10 << 10
	for n := min(t.slice/4/pageAndRange, pagesAtOnce); n >= 0 && !t.mapIsRead(); n, w.mapRead = n-1, w.mapRead+1 {
		if uint(w.mapRead) < uint(len(outline.Firsts)) {
			t.slots.Links(w.mapRead) // into the page cache
		}
		if uint(w.mapRead) >= uint(len(outline.Pages)) {
			continue
		}
		page := t.page(w.mapRead)
		for i := 0; page != nil && i < merkle.PageSlots; i++ {
			if slot := w.mapRead*merkle.PageSlots + uint32(i); page.Hashes[i] != (checksum.Hash{}) && !w.sweep.Add(page.Places[i], slot) {
				w.miss(slot)
			}
		}
	}
}

func (t *Start) deliver(slot uint32, chunk []byte) {
	if hash, _ := t.locate(slot); t.key.Of(chunk) == hash && merkle.WellFormed(chunk) {
		t.share(func(h *shared) { h.enqueue(slot, chunk) })
		t.warm.addChunk(chunk)
	} else {
		t.warmer.miss(slot)
	}
}

func (w *warmer) miss(slot uint32) {
	if len(w.missed) < maxMissed {
		w.missed = append(w.missed, slot)
	}
}

// Attend has the store help a Start until that is finished, and leave the disk to it. Nil ends that.
func (s *Store) Attend(t *Start) { s.start = t }

// NeedsStart reports whether some chunks of the Start's savepoint have yet to be pinned.
func (s *Store) NeedsStart() bool {
	return s.start != nil && uint(s.start.warmer.pinned) < uint(len(s.start.slots.Outline.Pages))
}

// pinStart gives the chunks of a few pages the pins that they had before the start, and reports whether there were any.
func (s *Store) pinStart() (more bool) {
	for n := 0; n < pagesAtOnce && s.NeedsStart() && (s.start.mapIsRead() || s.start.warmer.sweptAll || s.start.Finished()); n++ {
		w, pins := &s.start.warmer, s.coveringPins()
		if page := s.start.page(w.pinned); page != nil {
			s.blobs.Prefetch(merkle.PageSlots, func(i int) checksum.Hash { return page.Hashes[i] })
			for i, hash := range page.Hashes {
				s.blobs.Pin(hash, w.pinned*merkle.PageSlots+uint32(i), pins)
				if from, to := page.Places[i], s.blobs.Place(hash); from != to && from != 0 && to != 0 {
					w.moves = append(w.moves, blobs.Move{From: from, To: to})
				}
			}
		}
		if w.pinned, more = w.pinned+1, true; !s.NeedsStart() {
			s.blobs.Recount()
			s.recordMoves(w.moves)
		}
	}
	return more
}

// recordMoves tells the map of the chunks that the cleaner had moved before the start, while their file was
// still there. A later start would have to open the whole store to find one.
func (s *Store) recordMoves(moves []blobs.Move) {
	if len(moves) > 0 && s.savepoints.writer.Active() {
		s.counters.BytesWritten += uint64(s.record(&slotmap.Record{Summary: s.summary(), Moves: moves}))
	}
}

// findMissed looks by hash for some chunks that the sweep has missed. One that is corrupt is then
// known to be lost, so that it is fetched, and a later look finds it.
func (s *Store) findMissed() {
	t := s.start
	if t == nil || len(t.warmer.missed) == 0 {
		return
	}
	n := min(len(t.warmer.missed), readsAtOnce)
	slots := slices.Clone(t.warmer.missed[:n])
	t.warmer.missed = t.warmer.missed[n:]
	for _, slot := range slots {
		hash, _ := t.locate(slot)
		t.deliver(slot, s.Blob(hash))
	}
}

// Blob returns a copy of a blob, or nil if it is not here.
func (s *Store) Blob(hash checksum.Hash) (blob []byte) {
	s.source([]checksum.Hash{hash}, func(_ int, found []byte) { blob = slices.Clone(found) })
	return blob
}
