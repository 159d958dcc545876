package watch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// History is read for a watcher only while it has fewer than pagesAhead pages waiting, so a
	// client that does not read causes no reads.
	pagesAhead = 2
	// reach is how many revisions ahead of a read's start a watcher may be, and still have its keys
	// included in the read.
	reach = 1 << 17
	// maxPartsBytes bounds the keys in a request.
	maxPartsBytes = 256 << 10
	// A gateway's link may need a second for longPartsBytes. So it first names a few wide ranges in place of so many keys, in
	// roughPartsBytes. It names them all once that has brought as many bytes of events.
	longPartsBytes, roughPartsBytes = 16 << 10, 512
	// manyEvents cost the state machine as much as to pass over 16,000 others.
	manyEvents = 256
	// A read that keeps failing holds up all others. After stalledAfter its watchers' streams are
	// ended, so that their clients can resume on another replica.
	stalledAfter = 15 * time.Second
	// sweepPause is about how often a large lease that has ended gets a slice of its events.
	sweepPause = 25 * time.Millisecond
)

// A reader is the state of a goroutine that reads past revisions. There are two. A large revision takes
// seconds, so the first leaves it to the second, and goes on for the watchers of other keys.
//
// Corruption of these fields cannot make an event wrong.
type reader struct {
	// goroutine is catchingUp or readingLarge.
	goroutine int
	wake      chan struct{}
	// turn counts the reads, and swept is where the sweep has got to.
	turn   uint
	swept  int64
	effort effort
	// exact is set from a read with many events until no watcher waits: see [reading.narrow].
	exact bool
}

// A reading is one read of history, for all the watchers that it can serve.
type reading struct {
	epoch uint64
	// It is for the revisions from first up to, at most, until.
	first, until int64
	// starters are those of the watchers that need the first revision.
	watchers, starters []*watcher
	// rough is set if its last request named only a few wide ranges.
	rough bool
}

func (r *reading) prevKV() bool {
	return slices.ContainsFunc(r.watchers, func(w *watcher) bool { return w.spec.PrevKV })
}

// narrow keeps the watchers that are furthest behind, and no more than a request can name. Otherwise it would name ranges with
// others' keys between theirs, and an event costs far more than a second pass over history.
func (r *reading) narrow() {
	slices.SortStableFunc(r.watchers, func(a, b *watcher) int { return cmp.Compare(a.unread(), b.unread()) })
	named, room := map[[2]string]bool{}, maxPartsBytes
	r.watchers = slices.DeleteFunc(r.watchers, func(w *watcher) bool {
		keys := [2]string{w.start, w.end}
		if size := len(w.start) + len(w.end) + 2*binary.MaxVarintLen64; !named[keys] && (size <= room || len(named) == 0) {
			named[keys], room = true, room-size
		}
		return !named[keys]
	})
	r.starters = slices.DeleteFunc(r.starters, func(w *watcher) bool { return !named[[2]string{w.start, w.end}] })
}

// blame handles a read whose first revision had too many bytes of events in a range of keys. It
// returns the watchers that asked for all of those events, which must end, and the rest, sorted so
// that similar watchers are adjacent. For the rest, the read may have been too large only because
// of other watchers' keys or previous values.
func (r *reading) blame(keys *v1.KeyRange) (ended, rest []*watcher) {
	prevKV := r.prevKV()
	var withValues []*watcher
	for _, w := range slices.SortedFunc(slices.Values(r.starters), byStart) {
		switch {
		case len(r.watchers) == 1 || w.covers(keys) && w.spec.PrevKV == prevKV:
			ended = append(ended, w)
		case w.spec.PrevKV:
			withValues = append(withValues, w)
		default:
			rest = append(rest, w)
		}
	}
	return ended, append(rest, withValues...)
}

func byStart(a, b *watcher) int { return cmp.Compare(a.start, b.start) }

func (b *Broker) wantHistory() { ring(b.reader.wake) }

// catchUp reads history for the watchers that are behind, one page at a time.
func (b *Broker) catchUp(h *reader) {
	for b.life.Err() == nil {
		b.unseen[h.goroutine].Store(0)
		if r := b.plan(h); r != nil {
			b.serve(h, r)
			continue
		}
		select {
		case <-b.life.Done():
		case <-h.wake:
		}
	}
}

// serve reads a page. If the page is too large, serve splits the watchers in two and reads for each
// half at once. It does not wait for the next plan, because a client could add a new costly watch
// to every plan.
func (b *Broker) serve(h *reader, r *reading) {
	p, err := b.fetch(h, r)
	if err == nil && p.epoch != r.epoch {
		// The watchers that go on in the new epoch get another reading.
		_ = b.barrier(b.life, b.backend, b.mutex.Lock, func(*standing) {})
		return
	}
	h.exact = h.exact || err == nil && len(p.changes) > manyEvents
	rest := b.handOut(r, p, err)
	for half := range slices.Chunk(rest, max((len(rest)+1)/2, 1)) {
		b.unseen[h.goroutine].Store(0)
		b.mutex.Lock()
		half = slices.DeleteFunc(half, func(w *watcher) bool { return !w.stream.mayReadHistory() })
		if b.mutex.Unlock(); len(half) > 0 {
			b.serve(h, &reading{epoch: r.epoch, first: r.first, until: r.until, watchers: half, starters: half})
		}
	}
}

// plan chooses the next read of history, or returns nil if no watcher needs a page.
func (b *Broker) plan(h *reader) *reading {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if h.goroutine == readingLarge && !b.anyLarge {
		return nil
	}
	var waiting []*watcher
	b.anyLarge = false
	b.intake.letIn(time.Now())
	for _, s := range b.restless {
		if len(s.behind) > 0 && s.mayReadHistory() {
			for w := range s.behind {
				b.anyLarge = b.anyLarge || w.awaitsLarge()
				if w.verify(); len(w.pages) < pagesAhead && w.unread() < w.live && !b.intake.holds(w) && w.awaitsLarge() == (h.goroutine == readingLarge) {
					waiting = append(waiting, w)
				}
			}
		}
	}
	if len(waiting) == 0 {
		h.exact = false
		return nil
	}
	r := &reading{epoch: b.epoch, first: h.start(waiting), until: b.index + 1}
	for _, w := range waiting {
		if ahead := w.unread() - r.first; ahead >= reach {
			r.until = min(r.until, w.unread()) // and from there they go on together
		} else if ahead >= 0 {
			if r.watchers = append(r.watchers, w); ahead == 0 {
				r.starters = append(r.starters, w)
			}
		}
	}
	if h.exact {
		r.narrow()
	}
	return r
}

// start chooses the first revision of the next read, by three rules in rotation. The first sweeps
// upwards through history and collects watchers as it reaches them, so any number of watchers cost
// about one scan. The second serves the watcher furthest behind, which has least time before
// compaction. The third serves the watcher least behind, which needs least work.
func (h *reader) start(waiting []*watcher) int64 {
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

var errUnwanted = errors.New("no watcher waits for the read")

// fetch reads a page. A large revision comes in pieces, between which the state machine serves
// others. It is put together here, since a client can resume only between revisions.
func (b *Broker) fetch(h *reader, r *reading) (*page, error) {
	p := &page{first: r.first}
	for step, size := int64(0), 0; ; {
		b.unseen[h.goroutine].Store(0)
		response, intact, err := b.readPiece(h, r, step)
		if err != nil {
			return nil, err
		}
		p.epoch, p.work = response.GetHeader().GetEpoch(), p.work+int(response.HistoryWork)
		if response.Error == v1.Error_ERROR_COMPACTED {
			return &page{epoch: p.epoch, work: p.work, compacted: max(response.CompactRevision, 1), compactedKeys: response.CompactedKeys}, nil
		}
		piece := response.GetHistory()
		for _, event := range piece.GetEvents() {
			if event.GetKv().GetModRevision() < r.until {
				p.changes, size = append(p.changes, newChange(event)), size+kvapi.EventBytes(event)
			}
		}
		h.exact = h.exact || r.rough && size >= longPartsBytes/2
		switch {
		case !intact(): // the check comes second, so that no damage gets a fresh checksum
			return nil, ErrDamaged
		case r.rough && (piece.GetNextStep() > 0 || len(piece.GetUnswept()) > 0): // a large revision, which may concern nobody
			h.exact = true
			return nil, errUnwanted
		case len(piece.GetUnswept()) > 0:
			if err := b.awaitSweep(h, r, piece.Unswept); err != nil {
				return nil, err
			}
		case size > pageBytes && piece.GetNextStep() > step && h.goroutine != readingLarge:
			if err := b.leaveLarge(r, p); err != nil {
				return nil, err
			}
			p, step, size = &page{first: p.first}, piece.NextStep, 0
		case size > kvapi.MaxRevisionBytes:
			return &page{epoch: p.epoch, work: p.work, compacted: r.first + 1, compactedKeys: p.keys()}, nil
		case piece.GetNextStep() > step:
			step = piece.NextStep
		case min(piece.GetNextRevision(), r.until) <= r.first || p.first != r.first:
			return nil, ErrDamaged // we asked for a revision that the group has not reached
		default:
			return p, p.finish(min(piece.NextRevision, r.until))
		}
	}
}

// readPiece makes one read, and learns from it how much the next may do.
func (b *Broker) readPiece(h *reader, r *reading, step int64) (_ *v1.Response, intact func() bool, _ error) {
	var asked time.Time
	began := time.Now()
	response, intact, err := b.read(b.life, b.backend, func() (*v1.Request, error) {
		if time.Since(began) > stalledAfter {
			return nil, ErrStalled
		} else if !asked.IsZero() {
			h.effort.failed(time.Since(asked) - pollInterval)
		}
		if rest := h.effort.rest(); rest > 0 && sleep(b.life, rest) != nil {
			return nil, ErrNotServing
		}
		defer func() { asked = time.Now() }()
		return b.request(h, r, step)
	})
	// The time that events take to cross a gateway's link says nothing of the state machine.
	if err == nil && (len(response.GetHistory().GetEvents()) == 0 || !backend.Crosses(b.backend)) {
		h.effort.adjust(time.Since(asked).Abs(), len(r.watchers), func() {
			status, _ := askStatus()
			_, _, _ = b.ask(b.life, b.backend, status) // only its time matters
		})
	}
	return response, intact, err
}

// awaitSweep is for a revision that ends a large lease, and does not have its events for some keys yet.
// Only the watchers of those keys wait for them, with the other reader.
func (b *Broker) awaitSweep(h *reader, r *reading, keys [][]byte) error {
	if h.goroutine != readingLarge {
		lacking := &page{first: r.first}
		for _, key := range keys {
			lacking.changes = append(lacking.changes, newChange(&v1.Event{Kv: &v1.KeyValue{Key: key}}))
		}
		if err := b.leaveLarge(r, lacking); err != nil {
			return err
		}
	}
	time.Sleep(sweepPause)
	return nil
}

// leaveLarge is given the beginning of a large revision. It takes the watchers that this concerns
// out of the reading, and leaves them to the other reader. The rest have no use for the beginning,
// so their reading can go on without it.
func (b *Broker) leaveLarge(r *reading, beginning *page) error {
	if err := beginning.finish(r.first + 1); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chargeHistory(r.starters, beginning.work)
	watchers := r.watchers
	r.watchers, r.starters = nil, nil
	for _, w := range watchers {
		if w.stream.charge(readWork); beginning.concerns(w) {
			w.large, b.anyLarge = r.first, true
		} else if r.watchers = append(r.watchers, w); w.unread() == r.first {
			r.starters = append(r.starters, w)
		}
	}
	if ring(b.largeReader.wake); len(r.starters) == 0 {
		return errUnwanted
	}
	return nil
}

// request returns errUnwanted once a reading's watchers have all gone.
func (b *Broker) request(h *reader, r *reading, step int64) (*v1.Request, error) {
	b.mutex.Lock()
	wanted := slices.ContainsFunc(r.watchers, func(w *watcher) bool {
		_, behind := w.stream.behind[w]
		return behind && w.stream.ctx.Err() == nil
	})
	if b.mutex.Unlock(); !wanted {
		return nil, errUnwanted
	}
	named, most := parts(r.watchers, maxPartsBytes), int64(pageBytes)
	if r.rough = b.remote != nil && !h.exact && step == 0 && len(named) > longPartsBytes; r.rough {
		named, most = parts(r.watchers, roughPartsBytes), longPartsBytes
	}
	return &v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, Parts: named, StartRevision: r.first, InPieces: true, StartStep: step,
		PrevKv: r.prevKV(), MaxBytes: most, Effort: h.effort.units, Epoch: r.epoch,
	}}}, nil
}

// parts encodes key ranges that cover the watchers' keys. If they would take more than some bytes, it merges
// neighbours.
func parts(watchers []*watcher, most int) []byte {
	sorted := slices.Clone(watchers)
	slices.SortFunc(sorted, byStart)
	bounds := make([]string, 0, 2*len(sorted))
	for _, w := range sorted {
		if last := len(bounds) - 1; last < 0 || !before([]byte(w.start), bounds[last]) {
			bounds = append(bounds, w.start, w.end)
		} else {
			bounds[last] = further(bounds[last], w.end)
		}
	}
	var encoded []byte
	for step := 2; step < 2*len(bounds); step *= 2 {
		if 2*(len(bounds)/step+1) > kvapi.MaxHistoryBounds {
			continue
		}
		encoded = encoded[:0]
		for group := range slices.Chunk(bounds, step) {
			if encoded = kvapi.AppendBound(encoded, group[0]); group[len(group)-1] != unbounded {
				encoded = kvapi.AppendBound(encoded, group[len(group)-1])
			}
			if len(encoded) > most {
				break
			}
		}
		if len(encoded) <= most {
			return encoded
		}
	}
	return nil
}

// handOut gives a page to the watchers, and wakes only the streams for which it has events. It
// returns the watchers that need a smaller read.
func (b *Broker) handOut(r *reading, p *page, err error) (rest []*watcher) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == errUnwanted {
		return nil
	}
	if err == nil {
		b.kept.add(p)
		if b.chargeHistory(r.starters, p.work); p.compactedKeys != nil {
			r.watchers, rest = r.blame(p.compactedKeys)
		}
	}
	for _, w := range r.watchers {
		if _, behind := w.stream.behind[w]; !behind {
			continue
		}
		w.stream.charge(readWork)
		switch from := w.unread(); {
		case err != nil:
			w.stream.cancel(err)
		case p.epoch != b.epoch:
		case from < p.compacted:
			w.compact(p.compacted)
		case from < p.first || from >= p.next:
		case len(w.pages) == 0 && !p.concerns(w):
			w.moveTo(p.next)
		default:
			w.pages = append(w.pages, p)
			w.stream.signal()
		}
	}
	return rest
}
