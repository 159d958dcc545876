package checkpoint

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	// During a replay the opening rests for replayShare times as long as its last step took, which may have searched a whole file.
	// A rest lasts until a tick, so it may be ahead or behind by a stint. It never owes rest for more than longestStep.
	replayShare, stint, longestStep = 16, 12 * time.Millisecond, 500 * time.Millisecond
	// calmTicks without a read show that the store has stopped reading, and is not just short of the processor.
	calmTicks = 8
)

// warmer is the part of a [Start] that belongs to the owner of the checkpoints.
type warmer struct {
	pinned uint32       // pages whose chunks have their base's pin again
	moves  []blobs.Move // that those pages lack
	misses uint64       // at the last tick
	wary   uint8        // counts down the calmTicks
	// opening is set while an [Opening] goes on, and turn counts the steps.
	opening bool
	turn    uint8
	// rested is when the rest that the opening owes will be over.
	rested time.Duration
}

// Duty is what the disk is needed for, besides the sweep.
type Duty uint32

// The duties.
const (
	// NoDuty lets the sweep go as fast as it can.
	NoDuty Duty = iota
	// Replaying is the store's own reads, for which all requests wait.
	Replaying
	// Serving is the chunks that requests ask for, and an [Opening].
	Serving
)

// Tick marks the passing of 25 ms. A duty to the store or to requests holds only while they do read. Busy says
// that somebody else waits for the disk.
func (t *Start) Tick(busy bool, duty Duty) {
	w := &t.warmer
	t.share(func(h *shared) {
		if w.wary = min(max(w.wary, 1), calmTicks) - 1; busy || h.misses != w.misses || h.waiting {
			w.wary = calmTicks
		}
		if w.misses, h.duty = h.misses, duty; w.wary == 0 && !w.opening {
			h.duty = NoDuty
		}
	})
}

// InSpareTime does a step of the opening unless a replay needs the disk, and reports whether it did.
func (t *Start) InSpareTime(step func()) bool {
	var share time.Duration
	t.share(func(h *shared) {
		if h.duty == Replaying && t.warmer.wary > 0 {
			share = replayShare
		}
	})
	w, began := &t.warmer, t.clock()
	if w.rested = min(max(w.rested, began-stint), began+share*longestStep); w.rested > began+stint {
		return false
	}
	step()
	w.rested += (1 + share) * (t.clock() - began)
	return true
}

// Step reads some chunks that have been asked for, and about a quarter slice of the others, and reports whether
// there is more to do at once. If there are Workers, it leaves all that to two goroutines.
func (t *Start) Step() (more bool) {
	if t.readers.begin != nil {
		t.readers.begin()
		return false
	}
	more = t.fetch(fetchedAbreast)
	if t.warmer.turn++; t.warmer.opening && t.warmer.turn%8 != 0 { // nothing is saved before that ends
		return more
	}
	return t.sweep(t.slice/4) || more
}

// pagesAreAtHand reports whether the sweep has read the map, or never will.
func (t *Start) pagesAreAtHand() (are bool) {
	t.share(func(h *shared) { are = uint(h.mapRead) >= uint(t.mapParts()) || h.swept || h.finished })
	return are
}

// Attend has the store help a Start until that is finished, and leave the disk to it. Nil ends that.
func (s *Store) Attend(t *Start) { s.start = t }

// NeedsStart reports whether some chunks of the Start's savepoint have yet to be pinned.
func (s *Store) NeedsStart() bool {
	return s.start != nil && uint(s.start.warmer.pinned) < uint(len(s.start.slots.Outline.Pages))
}

// pinStart gives the chunks of a few pages the pins that they had before the start, and reports whether there were any.
func (s *Store) pinStart() (more bool) {
	for n := 0; n < pagesAtOnce && s.NeedsStart() && s.start.pagesAreAtHand(); n++ {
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
	if t == nil {
		return
	}
	var slots []uint32
	t.share(func(h *shared) { slots = slices.Clone(h.missed[:min(len(h.missed), readsAtOnce)]) })
	for _, slot := range slots {
		hash, _ := t.locate(slot)
		t.deliver(slot, s.Blob(hash))
	}
	t.share(func(h *shared) { h.missed = h.missed[min(len(slots), len(h.missed)):] })
}

// Blob returns a copy of a blob, or nil if it is not here.
func (s *Store) Blob(hash checksum.Hash) (blob []byte) {
	s.source([]checksum.Hash{hash}, func(_ int, found []byte) { blob = slices.Clone(found) })
	return blob
}
