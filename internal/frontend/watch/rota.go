package watch

import (
	"math"
	"slices"
	"time"
)

// An idle stream costs a poll nothing. A poll visits only the restless streams, which have something queued, owed or
// due, and one slot of the rota, which has every stream.
//
// Invariant: each stream that is not at rest is listed as restless, and each is in its slot.
// Restored: its turn in the rota, within 5 s, audits a stream and lists it. The census, as often, puts it in its slot.

// rotaSlots is how often, in polls, a stream is audited, so that damage cannot leave it silent.
const rotaSlots = uint(progressInterval / pollInterval)

// A rota has a slot for each poll interval, by the clock.
type rota struct {
	slots [rotaSlots]map[*Stream]struct{}
	// Intervals count from origin, and served is the last that has had its turn.
	origin time.Time
	served int64
}

func (r *rota) intervalAt(t time.Time) int64 { return int64(t.Sub(r.origin) / pollInterval) }

func slotOf(interval int64) uint { return uint(uint64(interval) % uint64(rotaSlots)) }

func (r *rota) add(s *Stream) {
	slot := &r.slots[s.slot%rotaSlots]
	if *slot == nil {
		*slot = map[*Stream]struct{}{}
	}
	(*slot)[s] = struct{}{}
}

func (r *rota) remove(s *Stream) { delete(r.slots[s.slot%rotaSlots], s) }

// turn visits the streams of the slots that have come up since the last call.
func (r *rota) turn(now time.Time, visit func(*Stream)) {
	if age := now.Sub(r.origin); age < 0 || age > math.MaxInt64/2 {
		r.origin = now
	}
	last := r.intervalAt(now)
	for r.served = min(max(r.served, last-int64(rotaSlots)), last); r.served < last; {
		r.served++
		slot := r.slots[slotOf(r.served)]
		for s := range slot {
			if visit(s); s.closed {
				delete(slot, s)
			}
		}
	}
}

// reportFrom sets when progress is next due, and gives the stream its turn just before.
func (s *Stream) reportFrom(at time.Time) {
	if _, open := s.broker.streams[s]; open {
		s.broker.rota.remove(s)
		s.reportAt, s.slot = at, slotOf(s.broker.rota.intervalAt(at))
		s.broker.rota.add(s)
	}
}

// reportIsDue also holds if the time of the report is impossible.
func (s *Stream) reportIsDue(by time.Time) bool {
	wait := s.reportAt.Sub(by)
	return s.reporting > 0 && (wait <= 0 || wait > 2*progressInterval)
}

// A roster lists things once each. A thing keeps its place in the list, and not a flag, so no value of that can keep it out.
type roster[T any] []*T

func (r *roster[T]) add(thing *T, place *uint) {
	if *place >= uint(len(*r)) || (*r)[*place] != thing {
		*place, *r = uint(len(*r)), append(*r, thing)
	}
}

// keep drops the things for which it is given no place.
func (r *roster[T]) keep(placeOf func(*T) *uint) {
	kept := uint(0)
	*r = slices.DeleteFunc(*r, func(thing *T) bool {
		place := placeOf(thing)
		if place != nil {
			*place, kept = kept, kept+1
		}
		return place == nil
	})
}

// stir has the polls visit a stream, until it is at rest.
func (s *Stream) stir() { s.broker.restless.add(s, &s.place) }

// settle forgets the streams that have come to rest, or been closed.
func (b *Broker) settle(now time.Time) {
	b.restless.keep(func(s *Stream) *uint {
		owed := len(s.filled)+len(s.behind)+len(s.parked)+len(s.wake)+len(s.notices) > 0 || s.due.Load() || s.parcel.Load() != nil
		if s.closed || !owed && s.debt == 0 && !s.deferred && !s.reportIsDue(now.Add(pollInterval)) {
			return nil
		}
		return &s.place
	})
}
