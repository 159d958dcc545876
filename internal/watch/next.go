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
	// maxReplayed bounds what one call of Next takes from a page, for all the
	// stream's watchers together.
	maxReplayed = 1 << 14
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

// Next waits for one or more responses. History is read only here, so a stream
// whose client does not read costs nothing but its bounded queue.
func (s *Stream) Next() ([]Response, error) {
	for s.ctx.Err() == nil {
		var p *page
		epoch, oldest, behind := s.oldestOwed()
		if behind {
			var err error
			if p, err = s.hub.history.page(s.ctx, epoch, oldest); err != nil {
				return nil, err
			}
		}
		taken, room := s.take(p)
		if !room {
			// The queue waits too, and if that lasts is left to history.
			_ = sleep(s.ctx, roomInterval+rand.N(roomInterval))
			continue
		}
		responses, whole := taken.responses()
		if !whole {
			s.hub.history.forget()
			s.cancel(ErrDamaged)
			break
		}
		if len(responses) > 0 && s.ctx.Err() == nil {
			return responses, nil
		}
		if !behind {
			select {
			case <-s.wake:
			case <-s.ctx.Done():
			}
		}
	}
	return nil, context.Cause(s.ctx)
}

func (s *Stream) oldestOwed() (epoch uint64, oldest int64, behind bool) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.release()
	for w := range s.behind {
		if !behind || w.next < oldest {
			oldest, behind = w.next, true
		}
	}
	return s.hub.epoch, oldest, behind
}

func (s *Stream) take(p *page) (b batch, room bool) {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	size := min(s.bulk, 2*sweepBytes)
	if p != nil {
		size += p.size
	}
	if size *= batchWeight; !s.caller.Reserve(size) {
		return b, false
	}
	if s.bulk, s.held = 0, s.held+size; p != nil {
		h.enter(p.epoch, p.compacted)
		if p.epoch == h.epoch {
			b.deliveries = s.replay(p)
		}
	}
	for w := range s.filled {
		if !w.behind() {
			w.spoke = true
			b.deliveries = append(b.deliveries, delivery{w, w.dequeue(), h.index + 1})
		}
	}
	s.stale = s.stale && s.queued > 0
	b.notices, s.notices = s.notices, nil
	for _, notice := range b.notices {
		if notice.Kind != Compacted {
			<-s.unanswered
		}
	}
	b.epoch, b.index, b.reports = h.epoch, h.index, s.reports()
	return b, true
}

// release repays the last batch, which has been sent or given up.
func (s *Stream) release() {
	s.caller.Hold(-s.held)
	s.held = 0
}

// replay moves on every watcher whose place is in the page.
func (s *Stream) replay(p *page) (deliveries []delivery) {
	replayed := 0
	for w := range s.behind {
		if w.next < p.compacted {
			w.compact(p.compacted)
			continue
		}
		if w.next < p.first || w.next >= p.next || replayed > maxReplayed {
			continue
		}
		changes := p.missed(w)
		if w.next = min(p.next, w.live); !w.behind() {
			delete(s.behind, w)
		}
		if len(changes) > 0 {
			w.spoke = true
			replayed += len(changes)
			deliveries = append(deliveries, delivery{w, changes, w.next})
		}
	}
	return deliveries
}

// reports must follow the emptying of the queues, in the same step.
func (s *Stream) reports() (reports []Response) {
	next := s.hub.index + 1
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
