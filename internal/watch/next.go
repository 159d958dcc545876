package watch

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// responseBytes ends a response at the next revision. Clients often accept
	// no more than 4 MiB.
	responseBytes = 1 << 20
	// replayBytes is about the most that one call of Next takes from pages, for all
	// the stream's watchers together.
	replayBytes = 1 << 20
	// batchWeight leaves room for the copies that are made of a batch as it is sent,
	// which cannot wait, and would otherwise cost a crowd of slow readers their connections.
	batchWeight = 4
	// roomInterval is how often a stream looks for room for a large batch.
	roomInterval = 20 * time.Millisecond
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
	for s.ctx.Err() == nil {
		taken, room := s.take()
		if !room {
			// The queue waits too, and if that lasts is left to history.
			_ = sleep(s.ctx, roomInterval+rand.N(roomInterval))
			continue
		}
		responses, whole := taken.responses()
		if !whole {
			s.cancel(ErrDamaged)
			break
		}
		if len(responses) > 0 && s.ctx.Err() == nil {
			return responses, nil
		}
		select {
		case <-s.wake:
		case <-s.ctx.Done():
		}
	}
	return nil, context.Cause(s.ctx)
}

func (s *Stream) take() (b batch, room bool) {
	s.broker.mutex.Lock()
	defer s.broker.mutex.Unlock()
	s.broker.verify()
	if s.release(); !s.caller.HasRoom(min(s.wanted, batchWeight*replayBytes)) {
		return b, false
	}
	replayed, size := s.missed()
	if s.wanted = batchWeight * (size + min(s.bulk, 2*sweepBytes)); !s.caller.Reserve(s.wanted) {
		return b, false
	}
	s.bulk, s.held, s.wanted = 0, s.wanted, 0
	for _, d := range replayed {
		if d.watcher.moveTo(d.next); len(d.changes) > 0 {
			d.watcher.spoke = true
			b.deliveries = append(b.deliveries, d)
		}
		s.signal() // there may be more
	}
	for w := range s.filled {
		if w.verify(); !w.behind() {
			w.spoke = true
			b.deliveries = append(b.deliveries, delivery{w, w.dequeue(), s.broker.index + 1})
		}
	}
	s.stale = s.stale && s.queued > 0
	b.notices, s.notices = s.notices, nil
	for _, notice := range b.notices {
		if notice.Kind != Compacted {
			<-s.unanswered
		}
	}
	b.epoch, b.index, b.reports = s.broker.epoch, s.broker.index, s.reports()
	return b, true
}

// release repays the last batch, which has been sent or given up.
func (s *Stream) release() {
	s.caller.Hold(-s.held)
	s.held = 0
}

// missed finds what the watchers can have from their pages. It moves none of them on,
// since there may be no room.
func (s *Stream) missed() (deliveries []delivery, size int) {
	for w := range s.behind {
		for w.verify(); len(w.pages) > 0 && (w.next < w.pages[0].first || w.next >= w.pages[0].next); w.verify() {
			w.pages = w.pages[1:]
			s.broker.wantHistory()
		}
		if len(w.pages) > 0 && size < replayBytes {
			d, bytes := w.pages[0].missed(w, replayBytes-size)
			deliveries, size = append(deliveries, d), size+bytes
		}
	}
	return deliveries, size
}

// reports must follow the emptying of the queues, in the same step.
func (s *Stream) reports() (reports []Response) {
	next := s.broker.index + 1
	if s.reportDue {
		s.reportDue = false
		for id, w := range s.watchers {
			if w.spec.Progress && !w.spoke && w.compacted == 0 && w.begun() && !w.behind() {
				reports = append(reports, Response{Kind: Progress, ID: id, NextRevision: next})
			}
			w.spoke = false
		}
	}
	if s.progressAsked && len(s.behind) == 0 {
		s.progressAsked = false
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

// responses runs outside the mutex. It reports whether every event was whole.
func (b batch) responses() (responses []Response, whole bool) {
	responses = b.notices
	for _, d := range b.deliveries {
		spec := &d.watcher.spec
		response, size := Response{Kind: Events, ID: spec.ID, Fragment: spec.Fragment}, 0
		for i, c := range d.changes {
			if c.sum() != c.checksum {
				return nil, false
			}
			if size >= responseBytes && c.revision() != d.changes[i-1].revision() {
				response.NextRevision = c.revision()
				responses = append(responses, response)
				response.Events, size = nil, 0
			}
			event := c.bare
			if spec.PrevKV && c.revision() > d.watcher.floor {
				event = c.full
			}
			response.Events = append(response.Events, event)
			size += event.SizeVT()
		}
		response.NextRevision = d.next
		responses = append(responses, response)
	}
	responses = append(responses, b.reports...)
	for i := len(b.notices); i < len(responses); i++ {
		responses[i].Epoch, responses[i].Index = b.epoch, b.index
	}
	return responses, true
}
