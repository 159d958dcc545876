package checkpoint

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Need is why a part is asked for. Parts are read in this order.
type Need uint8

// The needs.
const (
	// ForScan is for chunks that every entry goes on through, and that often lie side by side.
	ForScan Need = iota
	// ForWrite is for what the store will wait for, if it has not been read in time.
	ForWrite
	// ForRead is for what only one request waits for.
	ForRead
	needs
)

const (
	// fetchedAbreast is how many parts are read at once while the pace is kept. A write's wait behind those for some milliseconds of a cheap disk.
	// Those of a scan are read all at once, so that neighbors share a read.
	fetchedAbreast = 16
	// maxAsked bounds each queue. The store reads for itself what it then lacks.
	maxAsked = 1024
)

// asked is the parts that will soon be needed.
//
// Invariant: none is needed. A part that is lost is read by the sweep, or by the store.
type asked struct {
	queues [needs][]Part
	// queued is the slots that have been in a queue, and foreseen those that some replica has told all the others of.
	queued, foreseen sharedBits
}

// Ask has those parts read soon that are lacking. Any goroutine may call it.
func (t *Start) Ask(need Need, parts []Part) {
	t.share(func(h *shared) {
		a := &h.asked
		for _, part := range parts {
			queue := &a.queues[need%needs]
			repeated := a.queued.has(uint32(part)) && need != ForWrite || slices.Contains(*queue, part)
			if t.Lacks(part) && !repeated && len(*queue) < maxAsked {
				*queue, h.misses = append(*queue, part), h.misses+1
				a.queued.set(uint32(part))
			}
		}
	})
	if t.readers.wake != nil {
		t.readers.wake()
	}
}

// Backlog returns how long the disk would take over the parts that wait to be read for writes, and over all that
// wait, at one read for each. Any goroutine may call it.
func (t *Start) Backlog() (writes, all time.Duration) {
	t.share(func(h *shared) {
		each, queues := time.Second/time.Duration(max(h.reads.rate, leastReads)), &h.asked.queues
		writes = each * time.Duration(len(queues[ForWrite]))
		all = writes + each*time.Duration(len(queues[ForRead]))
	})
	return writes, all
}

// Foreseen reports whether every replica has been told to read a part. Any goroutine may call it.
func (t *Start) Foreseen(part Part) bool { return t.shared.asked.foreseen.has(uint32(part)) }

// Foresee asks for the parts that a write will need, and returns a message that has a peer do the same, or nil if they
// have all been told of. Only chunks are told of.
func (t *Start) Foresee(parts []Part) (message []byte) {
	t.Ask(ForWrite, parts)
	for _, part := range parts {
		if part&rangePart == 0 && !t.Foreseen(part) {
			if t.shared.asked.foreseen.set(uint32(part)); message == nil {
				message = []byte{foreseenKind}
			}
			message = le.AppendUint32(message, uint32(part))
		}
	}
	return message
}

// Foretells reports whether a message is one of [Start.Foresee].
func Foretells(message []byte) bool { return len(message) > 0 && message[0] == foreseenKind }

// Foretold returns the parts that such a message names.
func Foretold(message []byte) (parts []Part) {
	for rest := message[min(len(message), 1):]; len(rest) >= 4 && len(parts) < maxAsked; rest = rest[4:] {
		parts = append(parts, Part(le.Uint32(rest))&^rangePart)
	}
	return parts
}

// take returns the next parts to read.
func (a *asked) take(most int, lacks func(Part) bool) (parts []Part) {
	if parts, a.queues[ForScan] = slices.DeleteFunc(a.queues[ForScan], func(p Part) bool { return !lacks(p) }), nil; len(parts) > 0 {
		return parts
	}
	for need := ForWrite; need < needs; need++ {
		for queue := &a.queues[need]; len(*queue) > 0 && len(parts) < most; *queue = (*queue)[1:] {
			if part := (*queue)[0]; lacks(part) && !slices.Contains(parts, part) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// fetch reads so many of the parts that have been asked for, and reports whether there were any.
func (t *Start) fetch(most int) (more bool) {
	defer t.giveUpIfConfused()
	var parts []Part
	t.share(func(h *shared) { parts = h.asked.take(most, t.Lacks) })
	var slots, ranges []uint32
	for _, part := range parts {
		if number := uint32(part &^ rangePart); part&rangePart != 0 {
			t.expectLinks(number)
			ranges = append(ranges, number)
		} else {
			t.expectPage(number / merkle.PageSlots)
			slots = append(slots, number)
		}
	}
	for _, number := range ranges {
		t.keyRange(number)
	}
	t.read(t.fetching, slots, func(slot uint32, chunk []byte) {
		if t.intact(slot, chunk) {
			c := slotChunk{slot, slices.Clone(chunk)}
			t.share(func(h *shared) { h.fetched = append(h.fetched, c) })
		} else {
			t.miss(slot)
		}
		t.had.set(slot)
	})
	return len(parts) > 0
}
