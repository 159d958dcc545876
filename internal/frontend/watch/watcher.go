package watch

import (
	"cmp"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A watcher is the server's side of one watch. The broker's mutex guards it.
type watcher struct {
	stream *Stream
	spec   Spec
	// The watched keys are [start, end).
	start, end string
	// identity is the checksum of those, floor and compacted.
	identity uint64
	registry *registry
	place    uint64 // belongs to the registry

	// Every revision before next has been delivered. The revisions in [next, live) must be read
	// from history, and the revisions from live to the broker's index are in queue.
	next, live int64
	checksum   uint64 // of those two
	queue      []*change
	queueSum   uint64
	queueBytes int
	// pages holds the history that has been read for this watcher. The pages are consecutive from
	// next, unless one was dropped.
	pages []*page
	// large is a revision that was found too large for the first reader. It decides only who reads.
	large int64
	// intake decides only when it is first read for.
	intake uint
	// floor is the oldest revision retained when the watch began. As in etcd,
	// its events come without previous values.
	floor int64
	// compacted is not zero once the watcher has left the registry.
	compacted int64
	// spoke is set if the watcher had events since progress was last due.
	spoke bool
	// reportOwed is set from when progress is due until it is reported.
	reportOwed bool
}

func (spec *Spec) bounds() (start, end string) {
	switch start, end = string(spec.Key), string(spec.RangeEnd); end {
	case "":
		end = start + "\x00"
	case "\x00":
		end = unbounded
	}
	return start, end
}

func newWatcher(s *Stream, spec Spec) *watcher {
	w := &watcher{stream: s, spec: spec}
	w.start, w.end = spec.bounds()
	w.owe(cmp.Or(spec.StartRevision, s.broker.index+1), s.broker.index+1)
	return w
}

func (w *watcher) wants(event *v1.Event) bool {
	if event.Type == v1.EventType_EVENT_TYPE_DELETE {
		return !w.spec.NoDelete
	}
	return !w.spec.NoPut
}

func (w *watcher) holds(key []byte) bool { return string(key) >= w.start && before(key, w.end) }

func (w *watcher) behind() bool { return w.next < w.live }

// unread returns the first revision that has not been read from history yet.
func (w *watcher) unread() int64 {
	if len(w.pages) == 0 {
		return w.next
	}
	return max(w.next, w.pages[len(w.pages)-1].next)
}

func (w *watcher) awaitsLarge() bool { return w.unread() == w.large }

// moveTo records that nothing before a revision is owed from history.
func (w *watcher) moveTo(next int64) {
	if w.owe(min(next, w.live), w.live); !w.behind() {
		w.pages = nil
		if delete(w.stream.behind, w); w.reportOwed {
			w.stream.toReport[w] = struct{}{}
		}
		w.stream.signal()
	}
}

// begun is false while the start revision is in the future. A progress report would then make a
// client resume from before its start.
func (w *watcher) begun() bool { return w.spec.StartRevision-1 <= w.stream.broker.index }

func (w *watcher) enqueue(c *change) {
	if w.queue = append(w.queue, c); len(w.queue) == 1 {
		w.stream.filled[w] = struct{}{}
		w.stream.signal()
	}
	w.queueSum = checksum.OfNumbers(w.queueSum, c.label)
	w.stream.chargeSending(c)
	w.queueBytes += c.size
	w.stream.bulk += c.size
	w.stream.queued++
	w.stream.broker.queued++
}

func (w *watcher) dequeue() []*change {
	queue, sum := w.queue, uint64(0)
	for _, c := range queue {
		sum = checksum.OfNumbers(sum, c.label)
	}
	// spill goes by the first revision.
	w.stream.require(sum == w.queueSum && (len(queue) == 0 || queue[0].label == queue[0].labelSum()))
	w.queue, w.queueSum, w.queueBytes = nil, 0, 0
	delete(w.stream.filled, w)
	w.stream.queued -= len(queue)
	w.stream.broker.queued -= len(queue)
	return queue
}

// spill drops the watcher's queue, so that its undelivered revisions before live are read from
// history.
func (w *watcher) spill(live int64) {
	if w.compacted != 0 || w.parked() {
		return
	}
	next := w.next
	switch queue := w.dequeue(); {
	case w.behind():
	case len(queue) > 0:
		next = queue[0].revision()
	default:
		next = max(next, w.stream.broker.index+1)
	}
	w.oweHistory(next, live)
}

// oweHistory has the revisions from next up to live read for the watcher.
func (w *watcher) oweHistory(next, live int64) {
	if w.owe(next, live); w.behind() {
		w.fallBehind()
	}
}

// compact ends the watch. As in etcd, its ID stays taken until it is cancelled.
func (w *watcher) compact(revision int64) {
	if w.compacted == 0 {
		w.stream.require(w.identity == w.sum())
		w.retire()
		w.compacted = revision
		w.identity = w.sum()
		w.stream.notify(Response{Kind: Compacted, ID: w.spec.ID, CompactRevision: revision})
	}
}

func (w *watcher) enlist() {
	if w.spec.Progress {
		w.stream.reporting++
	}
	w.register()
}

func (w *watcher) register() {
	s := w.stream
	s.broker.watchers.add(w)
	s.broker.listening.Store(true)
	if w.behind() {
		w.fallBehind()
	}
}

func (w *watcher) fallBehind() {
	w.stream.behind[w] = struct{}{}
	w.stream.stir()
	w.stream.broker.wantHistory()
}

func (w *watcher) retire() {
	s := w.stream
	if !w.parked() {
		w.registry.remove(w)
	}
	if w.spec.Progress {
		s.reporting--
	}
	delete(s.behind, w)
	delete(s.parked, w)
	delete(s.toReport, w)
	w.pages = nil
	w.dequeue()
}
