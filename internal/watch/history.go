package watch

import (
	"cmp"
	"slices"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv"
)

const (
	// A watcher is read for only while it has fewer pages than this to take from,
	// so a client that does not read causes no reads.
	pagesAhead = 2
	// reach is how far ahead of a read a watcher may be, and still have its keys in it.
	reach = 1 << 17
	// maxPartsBytes bounds the keys in a request.
	maxPartsBytes = 256 << 10
	// A unit of effort takes the machine about 2 ms, and a read gets one for each
	// effortInterval that the last one took. So history has about half of the machine
	// however long a round trip is, and holds writes up for about one.
	effortInterval = 5 * time.Millisecond
)

// history is the state of the broker's reading of the past. Only kept is shared,
// under the broker's mutex. None of the rest can make an event wrong.
type history struct {
	wake chan struct{}
	kept keptPages
	// turn counts the reads, and swept is where the sweep has got to.
	turn   uint
	swept  int64
	effort uint32
}

// A reading is one read of history, for all the watchers that it can serve.
type reading struct {
	epoch uint64
	// It is for the revisions from first up to, at most, until.
	first, until int64
	watchers     []*watcher
}

func (b *Broker) wantHistory() { ring(b.history.wake) }

// catchUp reads history for the watchers that are behind, one page at a time.
func (b *Broker) catchUp() {
	for b.life.Err() == nil {
		b.unseen[catchingUp].Store(0)
		if r := b.plan(); r != nil {
			began := time.Now()
			p, err := b.fetch(r)
			b.history.effort = uint32(min(1+time.Since(began).Abs()/effortInterval, kv.MaxHistoryEffort))
			b.handOut(r, p, err)
			continue
		}
		select {
		case <-b.life.Done():
		case <-b.history.wake:
		}
	}
}

// plan returns nil if nobody wants a page.
func (b *Broker) plan() *reading {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var waiting []*watcher
	for s := range b.streams {
		if len(s.behind) > 0 && s.ctx.Err() == nil {
			for w := range s.behind {
				if w.verify(); len(w.pages) < pagesAhead && w.unread() < w.live {
					waiting = append(waiting, w)
				}
			}
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	r := &reading{epoch: b.epoch, first: b.history.start(waiting), until: b.index + 1}
	for _, w := range waiting {
		if ahead := w.unread() - r.first; ahead >= reach {
			r.until = min(r.until, w.unread()) // and from there they go on together
		} else if ahead >= 0 {
			r.watchers = append(r.watchers, w)
		}
	}
	return r
}

// start chooses where to read. A sweep goes up through history and collects watchers
// as it comes to them, so any number cost about one scan. It takes turns with the
// oldest, who have least time left, and the newest, who need least.
func (h *history) start(waiting []*watcher) int64 {
	place := func(w *watcher) uint64 { return uint64(w.unread() - h.swept) }
	switch h.turn++; h.turn % 3 {
	case 1:
		place = func(w *watcher) uint64 { return uint64(w.unread()) }
	case 2:
		place = func(w *watcher) uint64 { return ^uint64(w.unread()) }
	}
	first := slices.MinFunc(waiting, func(a, b *watcher) int { return cmp.Compare(place(a), place(b)) }).unread()
	if h.turn%3 == 0 {
		h.swept = first + 1
	}
	return first
}

func (b *Broker) fetch(r *reading) (*page, error) {
	response, err := b.read(b.life, &v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, Parts: parts(r.watchers), StartRevision: r.first, PrevKv: true,
		MaxBytes: pageBytes, Effort: b.history.effort, Epoch: r.epoch,
	}}})
	if err != nil {
		return nil, err
	}
	p := newPage(response, r.first, r.until)
	if p.epoch == r.epoch && max(p.next, p.compacted) <= r.first {
		return nil, ErrDamaged // we asked for a revision that the group has not reached
	}
	return p, nil
}

// parts covers the watchers' keys, and some between them if they are very many.
func parts(watchers []*watcher) []byte {
	sorted := slices.SortedFunc(slices.Values(watchers), func(a, b *watcher) int { return cmp.Compare(a.start, b.start) })
	var bounds []string
	for _, w := range sorted {
		if last := len(bounds) - 1; last < 0 || !before([]byte(w.start), bounds[last]) {
			bounds = append(bounds, w.start, w.end)
		} else {
			bounds[last] = further(bounds[last], w.end)
		}
	}
	for step := 2; step < 2*len(bounds); step *= 2 {
		var encoded []byte
		for group := range slices.Chunk(bounds, step) {
			if encoded = kv.AppendBound(encoded, group[0]); group[len(group)-1] != unbounded {
				encoded = kv.AppendBound(encoded, group[len(group)-1])
			}
		}
		if len(encoded) <= maxPartsBytes && 2*(len(bounds)/step+1) <= kv.MaxHistoryBounds {
			return encoded
		}
	}
	return nil
}

// handOut wakes only the streams for which the page has something.
func (b *Broker) handOut(r *reading, p *page, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		b.enter(p.epoch, p.compacted)
		b.history.kept.add(p)
	}
	for _, w := range r.watchers {
		if _, behind := w.stream.behind[w]; !behind {
			continue
		}
		switch from := w.unread(); {
		case err != nil:
			w.stream.cancel(err)
		case p.epoch != b.epoch:
		case from < p.compacted:
			w.compact(p.compacted)
		case from < p.first || from >= p.next:
		case len(w.pages) == 0 && len(p.within(w)) == 0:
			w.moveTo(p.next)
		default:
			w.pages = append(w.pages, p)
			w.stream.signal()
		}
	}
}
