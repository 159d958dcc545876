package checkpoint

import (
	"runtime"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	// maxQueued is how many slices of chunks may wait for the store.
	maxQueued = 16
	// maxMissed bounds the chunks that are looked for by hash. The store asks for any others itself.
	maxMissed = 4096
	// The sweep reads through a gap of narrowGap to save a read, or of twice that while requests queue for the disk's
	// operations. One of those is worth 14 KB of a cheap disk, and old files are half dead.
	narrowGap = 8 << 10
	// mapPartSize is about the bytes in a page or a range of the map.
	mapPartSize = 6 << 10
)

// sweeper reads the whole of a savepoint: first the map, and then the chunks, in the order of the files.
type sweeper struct {
	*blobs.Sweep
	mapRead uint32
	// last is [Options.Last], and later the slots of its chunks.
	last  merkle.Range
	later sharedBits
}

func (t *Start) newSweeper(last merkle.Range) sweeper {
	w := sweeper{Sweep: t.reader.Sweep(len(t.slots.Outline.Pages) * merkle.PageSlots), last: last, later: t.newSlotSet()}
	w.Skip, w.Later = t.had.has, w.later.has
	return w
}

// sweep reads about so many bytes if the store has room for them, and reports whether it did.
func (t *Start) sweep(bytes int) (more bool) {
	defer t.giveUpIfConfused()
	w, held := &t.sweeper, false
	mapIsRead := uint(w.mapRead) >= uint(t.mapParts())
	if t.share(func(h *shared) {
		held = h.swept || h.finished || len(h.queued) >= maxQueued*t.slice || h.inheriting && mapIsRead
		if w.Gap = narrowGap; len(h.asked.queues[ForWrite])+len(h.asked.queues[ForRead]) > fetchedAbreast {
			w.Gap *= 2
		}
	}); held {
		return false
	}
	if !mapIsRead {
		t.readMap(bytes)
	} else if cost := w.Step(bytes, t.deliver); cost.Reads > 0 {
		// Short reads count for more, or a file with few chunks left would take all the disk's operations.
		t.spend(blobs.Cost{Reads: cost.Reads, Bytes: max(cost.Bytes, cost.Reads*2*w.Gap)})
	} else {
		t.share(func(h *shared) { h.swept = true })
	}
	return true
}

// giveUpIfConfused leaves the rest to the store, after a failed bounds check.
func (t *Start) giveUpIfConfused() {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		t.confused.Store(true)
		t.share(func(h *shared) { h.swept, h.missed = true, nil })
	default:
		panic(cause)
	}
}

func (t *Start) mapParts() int { return max(len(t.slots.Outline.Pages), len(t.slots.Outline.Firsts)) }

func (t *Start) readMap(bytes int) {
	w, outline, cost := &t.sweeper, &t.slots.Outline, blobs.Cost{Reads: 2}
	for n := bytes / 2 / mapPartSize; n >= 0 && uint(w.mapRead) < uint(t.mapParts()); n, w.mapRead = n-1, w.mapRead+1 {
		if uint(w.mapRead) < uint(len(outline.Firsts)) {
			w.markLast(t.keyRange(w.mapRead))
			cost.Bytes += mapPartSize / 2
		}
		if uint(w.mapRead) >= uint(len(outline.Pages)) {
			continue
		}
		page := t.page(w.mapRead)
		for i := 0; page != nil && i < merkle.PageSlots; i++ {
			if slot := w.mapRead*merkle.PageSlots + uint32(i); page.Hashes[i] != (checksum.Hash{}) && !w.Add(page.Places[i], slot) {
				t.miss(slot)
			}
		}
		cost.Bytes += mapPartSize
	}
	t.share(func(h *shared) { h.mapRead = w.mapRead })
	t.spend(cost)
}

// markLast notes the chunks of a range that begin among the last keys.
func (w *sweeper) markLast(r *keyRange) {
	for i := range r.starts {
		if key, slot := r.link(i); string(w.last.From) <= string(key) && string(key) < string(w.last.To) {
			w.later.set(slot)
		}
	}
}

func (t *Start) deliver(slot uint32, chunk []byte) {
	if t.intact(slot, chunk) {
		t.share(func(h *shared) { h.enqueue(slot, chunk) })
	} else {
		t.miss(slot)
	}
}

func (t *Start) miss(slot uint32) {
	t.share(func(h *shared) {
		if len(h.missed) < maxMissed {
			h.missed = append(h.missed, slot)
		}
	})
}
