package watch

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// responseBytes ends a response at the next revision. Clients often accept
	// no more than 4 MiB.
	responseBytes = 1 << 20
	// replayBytes is about the most that one call of Next takes from pages, for all
	// the stream's watchers together.
	replayBytes = 1 << 20
	// batchWeight multiplies the memory reserved for a batch, to cover the copies made while it is
	// sent. Those copies cannot wait for room, so without the reservation many slow readers would
	// be evicted.
	batchWeight = 4
	// roomInterval is how often a stream looks for room for a large batch.
	roomInterval = 20 * time.Millisecond
	// roomLooks is how often it looks before it leaves a long queue to history, which comes in smaller batches.
	roomLooks = 32
)

// A delivery is what one watcher is owed before next.
type delivery struct {
	watcher *watcher
	changes []*change
	next    int64
}

// A batch is taken from a stream in one step, at one epoch and index.
type batch struct {
	epoch      uint64
	index      int64
	notices    []Response
	deliveries []delivery
	reports    []Response
}

// Next waits for one or more responses.
func (s *Stream) Next() ([]Response, error) {
	for looks := 0; s.ctx.Err() == nil; {
		taken, room := s.take()
		if !room {
			// Events keep queueing meanwhile, and are spilled to history if the wait is long.
			if looks++; looks%roomLooks == 0 {
				s.lock()
				s.spillIfLong()
				s.broker.mutex.Unlock()
			}
			_ = sleep(s.ctx, roomInterval+rand.N(roomInterval))
			continue
		}
		responses, whole := taken.responses()
		if !whole || slices.ContainsFunc(responses, func(r Response) bool { return r.Verify(0, len(r.Events)) != nil }) {
			s.cancel(ErrDamaged)
			break
		}
		if len(responses) > 0 && s.ctx.Err() == nil {
			return responses, nil
		}
		s.overslept.Store(1)
		select {
		case <-s.wake:
		case <-s.ctx.Done():
		}
		s.overslept.Store(0)
	}
	return nil, context.Cause(s.ctx)
}

func (s *Stream) take() (b batch, room bool) {
	s.lock()
	defer s.broker.mutex.Unlock()
	return s.takeLocked()
}

func (s *Stream) takeLocked() (b batch, room bool) {
	s.broker.verify()
	_, listed := s.broker.streams[s]
	s.require(listed)
	if s.release(); !s.caller.HasRoom(min(s.wanted, batchWeight*replayBytes)) {
		return b, false
	}
	replayed, size := s.missed()
	if s.wanted = batchWeight * min(size+max(s.bulk, 0), 2*sweepBytes); !s.caller.Reserve(s.wanted) {
		return b, false
	}
	s.bulk, s.held, s.wanted = 0, s.wanted, 0
	for _, d := range replayed {
		if d.watcher.moveTo(d.next); len(d.changes) > 0 {
			d.watcher.audit()
			d.watcher.spoke = true
			for _, c := range d.changes {
				s.chargeSending(c)
			}
			b.deliveries = append(b.deliveries, d)
		}
		s.signal() // there may be more
	}
	for w := range s.filled {
		if w.verify(); !w.behind() {
			w.audit()
			w.spoke = true
			b.deliveries = append(b.deliveries, delivery{w, w.dequeue(), s.broker.index + 1})
		} else {
			s.bulk += w.queueBytes
		}
	}
	s.stale = s.stale && len(s.filled) > 0
	b.notices, s.notices = s.notices, nil
	for _, notice := range b.notices {
		if notice.Kind != Compacted {
			<-s.unanswered
		}
	}
	b.epoch, b.index, b.reports = s.broker.epoch, s.broker.index, s.reports()
	if len(b.deliveries)+len(b.reports) > 0 {
		s.tell()
	}
	return b, true
}

// spillIfLong is for a queue that may never fit, since slow readers can hold the room for as long as they like.
func (s *Stream) spillIfLong() {
	if s.broker.verify(); s.bulk > replayBytes {
		s.spill(s.broker.index + 1)
	}
}

// release releases the memory charged for the last batch, which has been sent or abandoned.
func (s *Stream) release() {
	s.caller.Hold(-s.held)
	s.held = 0
}

// missed collects the events that watchers that are behind can take from their pages. It does not
// advance the watchers, since there may be no room to send the events.
func (s *Stream) missed() (deliveries []delivery, size int) {
	for w := range s.behind {
		// A stream with something to deliver is signalled again, so the rest get their turn.
		if size >= replayBytes || !s.mayWork() {
			break
		}
		s.charge(1)
		for w.verify(); len(w.pages) > 0 && (w.next < w.pages[0].first || w.next >= w.pages[0].next); w.verify() {
			w.pages = w.pages[1:]
			s.broker.wantHistory()
		}
		if len(w.pages) > 0 {
			d, bytes := w.pages[0].missed(w, replayBytes-size)
			deliveries, size = append(deliveries, d), size+bytes
		}
	}
	return deliveries, size
}

// reports returns the progress responses that are due. It must run after the queues are emptied,
// without releasing the mutex in between.
func (s *Stream) reports() (reports []Response) {
	next := s.broker.index + 1
	if s.reportDue {
		s.reportDue = false
		s.audit()
		for _, w := range s.watchers {
			if w.reportOwed, w.spoke = w.spec.Progress && (s.beats || !w.spoke), false; w.reportOwed {
				s.toReport[w] = struct{}{}
			}
			if s.beats && w.reportOwed && w.compacted == 0 && (w.behind() || w.parked()) {
				reports = append(reports, Response{Kind: Events, ID: w.spec.ID, NextRevision: w.next})
			}
		}
	}
	for w := range s.toReport {
		delete(s.toReport, w)
		// One that is behind is listed again when it has caught up.
		if w.reportOwed && !w.spoke && w.compacted == 0 && w.begun() && !w.behind() && !w.parked() {
			w.audit()
			w.reportOwed = false
			reports = append(reports, Response{Kind: Progress, ID: w.spec.ID, NextRevision: next})
		}
	}
	if s.progressAsked && len(s.behind) == 0 && len(s.parked) == 0 && s.mayWork() {
		s.progressAsked = false
		s.charge(auditWork * len(s.watchers))
		s.audit()
		for _, w := range s.watchers {
			if !w.begun() {
				return reports
			}
		}
		if len(s.watchers) > 0 {
			reports = append(reports, Response{Kind: Progress, ID: NoID, NextRevision: next})
		}
	}
	return reports
}

// responses turns a batch into responses. It reports whether every event is of a key that its watcher asked for.
// Their checksums are left to Verify.
func (b batch) responses() (responses []Response, whole bool) {
	responses = b.notices
	for _, d := range b.deliveries {
		spec := &d.watcher.spec
		response, size := Response{Kind: Events, ID: spec.ID, Fragment: spec.Fragment}, 0
		for i, c := range d.changes {
			if !d.watcher.holds(c.key()) {
				return nil, false
			}
			if size >= responseBytes && c.revision() != d.changes[i-1].revision() {
				response.NextRevision = c.revision()
				responses = append(responses, response)
				response.Events, size = nil, 0
			}
			event := c.bare
			if spec.PrevKV && (spec.EveryPrevKV || c.revision() > d.watcher.floor) {
				event = c.full
			}
			response.Events, response.changes = append(response.Events, event), d.changes[i-len(response.Events):i+1]
			size += event.SizeVT()
		}
		response.NextRevision = d.next
		responses = append(responses, response)
	}
	responses = append(responses, b.reports...)
	for i := len(b.notices); i < len(responses); i++ {
		responses[i].Epoch, responses[i].Index = b.epoch, b.index
		responses[i].checksum = responses[i].sum()
	}
	return responses, true
}
