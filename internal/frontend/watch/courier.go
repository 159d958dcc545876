package watch

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A stream from OpenFor has no goroutine to call Next. The courier, one goroutine, takes the responses of all such
// streams, and leaves each one parcel at a time. So whoever sends them never waits for the broker's mutex.
//
// Invariant: a stream that has been signalled, and has no parcel, is on the courier's round.
// Restored: each poll summons the courier for the restless streams that have anything to take.
type courier struct {
	wake chan struct{}
	// mutex guards round. The broker's may be held already.
	mutex sync.Mutex
	round roster[Stream]
}

// A Waker sends a stream's parcels. Its methods must not block.
type Waker interface {
	// Wake is called when the stream has a parcel, or has ended.
	Wake()
	// AwaitsClient reports whether the client is the reason why a parcel may not move.
	AwaitsClient() bool
}

// streamBytes is about what a stream takes, with its contexts.
const streamBytes = 3 << 10

// OpenFor is Open for a caller that must not wait. It uses Parcel, Delivered, Err and End in place of Next and Close.
// OpenFor itself, and the requests, may still wait.
func (b *Broker) OpenFor(ctx context.Context, waker Waker) *Stream {
	s := b.open(ctx, waker)
	s.caller.Occupy(streamBytes)
	context.AfterFunc(s.ctx, func() {
		waker.Wake()
		s.Close()
		s.Delivered()
		s.caller.Occupy(-streamBytes)
	})
	return s
}

// Err returns why the stream has ended, or nil. Nothing more may be sent then.
func (s *Stream) Err() error {
	if s.ctx.Err() == nil {
		return nil
	}
	return context.Cause(s.ctx)
}

// End ends a stream from OpenFor, and frees its watches soon.
func (s *Stream) End(cause error) { s.cancel(cause) }

// Parcel returns what is to be sent, or nil. It is the same one until Delivered.
func (s *Stream) Parcel() *Parcel { return s.parcel.Load() }

// Delivered frees the parcel, and makes way for the next.
func (s *Stream) Delivered() {
	if p := s.parcel.Swap(nil); p != nil {
		s.caller.Hold(-p.held)
	}
	if s.due.Load() {
		s.summon()
	}
}

func (s *Stream) summon() {
	c := &s.broker.courier
	c.mutex.Lock()
	c.round.add(s, &s.stop)
	c.mutex.Unlock()
	ring(c.wake)
}

func (b *Broker) deliver() {
	// cramped has the streams for whose parcels there was no room.
	var cramped roster[Stream]
	var retry <-chan time.Time
	for {
		var round roster[Stream]
		select {
		case <-b.life.Done():
			return
		case <-retry:
			round, cramped, retry = cramped, nil, nil
			rand.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		case <-b.courier.wake:
			b.courier.mutex.Lock()
			round, b.courier.round = b.courier.round, nil
			b.courier.mutex.Unlock()
		}
		// It takes the mutex once for the round, or a feed that keeps it busy would leave time for only one stream each.
		b.mutex.Lock()
		b.unseen[delivering].Store(0)
		for _, s := range round {
			if !s.pack() {
				cramped.add(s, &s.crampedAt)
			}
		}
		if b.mutex.Unlock(); len(cramped) > 0 && retry == nil {
			retry = time.After(roomInterval + rand.N(roomInterval))
		}
	}
}

// pack leaves the stream a parcel, if it has none and is owed anything. It reports false if there is no room for that.
func (s *Stream) pack() (room bool) {
	if s.parcel.Load() != nil || s.ctx.Err() != nil {
		return true
	}
	s.due.Store(false)
	taken, room := s.takeLocked()
	if !room {
		if s.looks++; s.looks%roomLooks == 0 {
			s.spillIfLong()
		}
		return false
	}
	s.looks = 0
	responses, whole := taken.responses()
	if s.require(whole); len(responses) == 0 || s.ctx.Err() != nil {
		s.release()
		return true
	}
	p := &Parcel{Responses: responses, held: s.held}
	s.held, p.checksum = 0, p.sum()
	s.parcel.Store(p)
	s.waker.Wake()
	return true
}

// A Parcel is some responses, and how much of them has been sent. The sender must [Response.Verify] each.
//
// Invariant: it matches its checksum, and moves unless the client is not reading.
// Restored: Rest fails, which ends the stream. After stillPolls without a move, the connection is ended.
type Parcel struct {
	// Responses may be put in another order before the first is sent.
	Responses []Response
	// So many responses have been sent, and so many events of the next.
	sent, events int
	held         int
	checksum     uint64
	// unmoved counts the polls since some of it was sent, or the client was awaited.
	unmoved atomic.Uint32
}

func (p *Parcel) sum() uint64 {
	return checksum.OfNumbers(uint64(len(p.Responses)), uint64(p.sent), uint64(p.events))
}

// Size is about how many bytes the parcel has.
func (p *Parcel) Size() int { return p.held/batchWeight + changeOverhead*len(p.Responses) }

// Rest returns the next response, or nil, and the first of its events that has not been sent.
func (p *Parcel) Rest() (_ *Response, first int, _ error) {
	switch {
	case p.checksum != p.sum():
		return nil, 0, ErrDamaged
	case p.sent == len(p.Responses):
		return nil, 0, nil
	}
	return &p.Responses[p.sent], p.events, nil
}

// Begun reports whether anything has been sent.
func (p *Parcel) Begun() bool { return p.sent+p.events > 0 }

// Sent records that the next response has been sent up to an event. It leaves a damaged parcel damaged.
func (p *Parcel) Sent(end int) {
	if r, _, _ := p.Rest(); r != nil {
		if p.events = end; end == len(r.Events) {
			p.sent, p.events = p.sent+1, 0
		}
		p.checksum = p.sum()
		p.unmoved.Store(0)
	}
}
