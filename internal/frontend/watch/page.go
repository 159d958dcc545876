package watch

import (
	"bytes"
	"slices"
	"sort"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const (
	pageBytes    = 2 << 20
	maxKeptBytes = 32 << 20
	// pagePolls is how many polls a page is kept for a slow reader.
	pagePolls = 50
)

// A page is the changes in the revisions from first up to next, to the keys of the
// watchers for whom it was read. If compacted is set, first could not be read.
// The broker's mutex guards it once it has been handed out.
type page struct {
	epoch       uint64
	first, next int64
	checksum    uint64 // of those two, and the length of byKey
	compacted   int64
	// compactedKeys, if set, limits that to a range: its events were too large to send.
	compactedKeys *v1.KeyRange
	changes       []*change
	byKey         []slot // the changes, in order of their keys
	size, polls   int
	work          int // what the read cost the state machine
}

// A slot is a place in a page's changes. Its checksum ties that, and the change's label, to the slot's
// own position. So a search that meets only sound slots has the right result.
type slot struct {
	place    int32
	checksum uint32
}

func slotSum(position int, place int32, label uint64) uint32 {
	return uint32(checksum.OfNumbers(uint64(position), uint64(place), label))
}

func (p *page) sum() uint64 { return checksumOf(p.first, p.next) + uint64(len(p.byKey)) }

// finish makes a page ready for use, once it has all its changes before next.
func (p *page) finish(next int64) error {
	events := make([]*v1.Event, len(p.changes))
	for i, c := range p.changes {
		if !c.intact() {
			return ErrDamaged
		}
		events[i], p.byKey, p.size = c.full, append(p.byKey, slot{place: int32(i)}), p.size+c.size
	}
	if lookBehindRevisions(events) {
		for _, c := range p.changes {
			c.checksum = c.sum()
		}
	}
	slices.SortFunc(p.byKey, func(a, b slot) int { return bytes.Compare(p.changes[a.place].key(), p.changes[b.place].key()) })
	for i, s := range p.byKey {
		p.byKey[i].checksum = slotSum(i, s.place, p.changes[s.place].label)
	}
	p.next = next
	p.checksum = p.sum()
	return nil
}

// keys returns the narrowest range that holds the keys of the page's changes.
func (p *page) keys() *v1.KeyRange {
	byKey := func(a, b *change) int { return bytes.Compare(a.key(), b.key()) }
	return &v1.KeyRange{Start: slices.MinFunc(p.changes, byKey).key(), End: append(slices.MaxFunc(p.changes, byKey).key(), 0)}
}

// covers reports whether a watcher has all the keys of a range.
func (w *watcher) covers(keys *v1.KeyRange) bool {
	return w.start <= string(keys.Start) && (w.end == unbounded || string(keys.End) <= w.end)
}

// at returns the change at a position of byKey, and its place. If either is damaged, it ends the stream.
func (p *page) at(position int, s *Stream) (*change, int32) {
	slot := p.byKey[position]
	place := int32(uint32(slot.place) % uint32(len(p.changes)))
	s.require(slot.checksum == slotSum(position, place, p.changes[place].labelSum()))
	return p.changes[place], place
}

// within returns the positions of byKey that are in the watcher's range.
func (p *page) within(w *watcher) (start, end int) {
	key := func(i int) []byte {
		c, _ := p.at(i, w.stream)
		return c.key()
	}
	start = sort.Search(len(p.byKey), func(i int) bool { return string(key(i)) >= w.start })
	end = sort.Search(len(p.byKey), func(i int) bool { return !before(key(i), w.end) })
	return start, max(start, end)
}

func (p *page) concerns(w *watcher) bool {
	start, end := p.within(w)
	return start < end
}

// missed returns the events in the page that the watcher has not had yet. It stops at the end of
// the revision that fills room.
func (p *page) missed(w *watcher, room int) (d delivery, size int) {
	var places []int32
	start, end := p.within(w)
	w.stream.charge(readWork + end - start)
	for position := start; position < end; position++ {
		if c, place := p.at(position, w.stream); c.revision() >= w.next && c.revision() < w.live && w.wants(c.full) {
			places = append(places, place)
		}
	}
	slices.Sort(places)
	d = delivery{watcher: w, next: min(p.next, w.live)}
	for i, place := range places {
		c := p.changes[place]
		if size >= room && i > 0 && c.revision() != d.changes[i-1].revision() {
			d.next = c.revision()
			break
		}
		d.changes, size = append(d.changes, c), size+c.size
	}
	return d, size
}

// keptPages holds the pages that watchers have yet to consume, oldest first, and bounds their
// memory. A dropped page is zeroed, so it covers no revisions and is read again if needed.
type keptPages []*page

func (k *keptPages) add(p *page) {
	if len(p.changes) == 0 {
		return
	}
	for *k = append(*k, p); k.size() > maxKeptBytes; {
		k.dropOldest()
	}
}

// size leaves out the largest page. Otherwise the page after a large revision would displace it.
func (k keptPages) size() int {
	total, largest := 0, 0
	for _, p := range k {
		total, largest = total+p.size, max(largest, p.size)
	}
	return total - largest
}

// age is called once a poll.
func (k *keptPages) age() {
	for _, p := range *k {
		p.polls++
	}
	for len(*k) > 0 && (*k)[0].polls > pagePolls {
		k.dropOldest()
	}
}

func (k *keptPages) dropOldest() {
	*(*k)[0] = page{}
	*k = slices.Delete(*k, 0, 1)
}
