package watch

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

const (
	pageBytes      = 512 << 10
	maxCachedBytes = 32 << 20
	// pagePolls is how many polls a page stays cached.
	pagePolls = 50
)

// A page is every change, to any key, in the revisions from first up to next.
// If compacted is set, first could not be read and there is nothing else.
type page struct {
	epoch       uint64
	first, next int64
	compacted   int64
	changes     []*change
	byKey       []int32 // places in changes, in order of their keys
	size, polls int
}

// history caches pages. They are not filtered by key, so that a wave of
// thousands of resuming watches costs the state machine one scan.
type history struct {
	read func(context.Context, *v1.Request) (*v1.Response, error)
	// turn admits one read at a time; those who wait often find their page cached.
	turn chan struct{}

	mutex sync.Mutex
	pages []*page // oldest first
	size  int
}

func newHistory(read func(context.Context, *v1.Request) (*v1.Response, error)) *history {
	return &history{read: read, turn: make(chan struct{}, 1)}
}

// page returns a page that begins at or before the revision.
func (h *history) page(ctx context.Context, epoch uint64, revision int64) (*page, error) {
	if p := h.cached(epoch, revision); p != nil {
		return p, nil
	}
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if p := h.cached(epoch, revision); p != nil {
		return p, nil
	}
	response, err := h.read(ctx, &v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: revision, PrevKv: true, MaxBytes: pageBytes, Epoch: epoch,
	}}})
	if err != nil {
		return nil, err
	}
	p := newPage(response, revision)
	if p.compacted == 0 {
		if p.next <= revision {
			// We asked for a revision that the group has not reached.
			return nil, ErrDamaged
		}
		h.keep(p)
	}
	return p, nil
}

func newPage(response *v1.Response, first int64) *page {
	p := &page{epoch: response.GetHeader().GetEpoch(), first: first, size: response.SizeVT()}
	if response.Error == v1.Error_ERROR_COMPACTED {
		p.compacted = max(response.CompactRevision, 1)
		return p
	}
	p.next = response.GetHistory().GetNextRevision()
	lookBehindRevisions(response.GetHistory().GetEvents())
	for i, event := range response.GetHistory().GetEvents() {
		p.changes = append(p.changes, newChange(event))
		p.byKey = append(p.byKey, int32(i))
		p.size += changeOverhead
	}
	slices.SortFunc(p.byKey, func(a, b int32) int { return bytes.Compare(p.changes[a].key(), p.changes[b].key()) })
	return p
}

// changeOverhead is about what the decoded form of an event adds to its bytes.
const changeOverhead = 400

// missed returns, in order, the changes that the watcher has left to history.
func (p *page) missed(w *watcher) []*change {
	start := sort.Search(len(p.byKey), func(i int) bool { return string(p.changes[p.byKey[i]].key()) >= w.start })
	var places []int32
	for _, place := range p.byKey[start:] {
		c := p.changes[place]
		if !before(c.key(), w.end) {
			break
		}
		if c.revision() >= w.next && c.revision() < w.live && w.wants(c.full) {
			places = append(places, place)
		}
	}
	slices.Sort(places)
	changes := make([]*change, len(places))
	for i, place := range places {
		changes[i] = p.changes[place]
	}
	return changes
}

func (h *history) cached(epoch uint64, revision int64) *page {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, p := range slices.Backward(h.pages) {
		if p.epoch == epoch && p.first <= revision && revision < p.next {
			return p
		}
	}
	return nil
}

func (h *history) keep(p *page) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pages = append(h.pages, p)
	for h.size += p.size; h.size > maxCachedBytes && len(h.pages) > 1; {
		h.dropOldest()
	}
}

// age is called once a poll.
func (h *history) age() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, p := range h.pages {
		p.polls++
	}
	for len(h.pages) > 0 && h.pages[0].polls > pagePolls {
		h.dropOldest()
	}
}

// forget drops pages that may be damaged.
func (h *history) forget() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pages, h.size = nil, 0
}

func (h *history) dropOldest() {
	h.size -= h.pages[0].size
	h.pages = slices.Delete(h.pages, 0, 1)
}
