package nativeapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const (
	// maxInFlight bounds one stream's calls in the backend's hands. As many
	// replies again may wait to be sent; after that the stream is not read.
	maxInFlight = 1 << 14
	// Limits on the bytes of requests and replies that one stream holds. One up to
	// ownBytes is taken in any case.
	maxStreamBytes = 32 << 20
	ownBytes       = 4 << 10
	// replyOverhead is about what a waiting reply takes, apart from its response.
	replyOverhead = 128
	// A message of replies is cut at about this size.
	messageBytes = 256 << 10
	maxSeals     = 2
)

var (
	errBusy   = fmt.Errorf("%w: too much in flight", backend.ErrRefused)
	errUnread = fmt.Errorf("%w: too many replies are waiting to be read", backend.ErrUnknown)
)

// A stream takes two goroutines however many calls it carries: one reads and
// submits, and one sends whatever replies have gathered since it last sent.
type stream struct {
	service *Service
	caller  *access.Caller
	wire    pb.Keelhaul_StreamServer
	// wake tells the sender of work, and drained tells the reader of room.
	wake, drained chan struct{}
	// turnedAway is whether a call has been answered without the group since the reader last gave way.
	turnedAway atomic.Bool

	mutex sync.Mutex
	// waiting fires after notifyAfter with calls in flight and no reply.
	waiting     *time.Timer
	notifyAfter time.Duration

	inFlight int
	held     int
	outbox   []pb.Reply
	// seal came with the latest reply, and presented are the client's.
	seal      []byte
	presented [][]byte
	// seenIndex came with them.
	seenIndex atomic.Int64
	// answered is whether the outbox holds a reply that the group confirmed.
	answered bool
	// repairing is what the last such reply said of the replica.
	repairing bool
	// halfClosed is whether the client has sent its last call.
	halfClosed, closed bool
}

func (s *Service) Stream(wire pb.Keelhaul_StreamServer) error {
	caller := access.From(wire.Context())
	if err := caller.Err(); err != nil {
		return s.unavailable(err)
	}
	ctx, cancel := s.broker.WhileServing(wire.Context())
	defer cancel(nil)
	if err := context.Cause(ctx); err != nil {
		return s.unavailable(err)
	}
	if err := wire.SendHeader(s.groupHeaders()); err != nil {
		return err
	}
	st := &stream{service: s, caller: caller, wire: wire, wake: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
	st.waiting = time.NewTimer(math.MaxInt64)
	defer st.close()
	go func() {
		if err := st.read(ctx); err != nil {
			cancel(err)
		}
	}()

	var out sender
	for {
		select {
		case <-ctx.Done():
			return s.unavailable(context.Cause(ctx))
		case <-st.waiting.C:
			if err := wire.Send(&pb.Replies{}); err != nil {
				return err
			}
		case <-st.wake:
		}
		if finished, err := st.flush(ctx, &out); finished || err != nil {
			return err
		}
	}
}

// read gives way to other goroutines after an empty message, and after a call that was turned away.
// Neither waits for the group, so a stream of them would use whole time slices, and the consensus
// node would wait seconds behind thousands of such streams.
func (s *stream) read(ctx context.Context) error {
	for {
		message, err := s.wire.Recv()
		if err == io.EOF {
			s.mutex.Lock()
			s.halfClosed = true
			s.mutex.Unlock()
			signal(s.wake)
			return nil
		} else if err != nil {
			return err
		}
		s.handleControl(message)
		if len(message.Calls) == 0 {
			runtime.Gosched()
		}
		for _, call := range message.Calls {
			for ctx.Err() == nil && !s.start(call) {
				select {
				case <-s.drained:
				case <-ctx.Done():
				}
			}
			if s.turnedAway.Swap(false) {
				runtime.Gosched()
			}
		}
	}
}

// handleControl takes from a message what is not a call.
func (s *stream) handleControl(message *pb.Calls) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notifyAfter = time.Duration(message.NotifyAfterMs) * time.Millisecond
	for _, seal := range message.Seals {
		if plausible(seal) && len(s.presented) < maxSeals {
			s.presented = append(s.presented, bytes.Clone(seal))
			s.seenIndex.Store(int64(message.SeenIndex))
		}
	}
}

func (s *stream) restartWaiting() {
	if s.inFlight > 0 && s.notifyAfter > 0 {
		s.waiting.Reset(s.notifyAfter)
	} else {
		s.waiting.Stop()
	}
}

// start submits or answers a call, unless there is no room even for a refusal.
func (s *stream) start(call *pb.Call) bool {
	request, code := inspect(call.Wrapped)
	size := len(call.Wrapped)
	s.mutex.Lock()
	switch {
	case len(s.outbox) >= maxInFlight || len(s.outbox) > 0 && !s.fits(0):
		s.mutex.Unlock()
		return false
	case code != pb.Error_ERROR_NONE:
		s.post(call.Id, rejection(code, call.Wrapped), nil)
	case s.inFlight >= maxInFlight || !s.fits(size):
		s.post(call.Id, nil, errBusy)
	default:
		if s.inFlight++; s.inFlight == 1 {
			s.restartWaiting()
		}
		s.charge(size)
		s.mutex.Unlock()
		p := newPending()
		p.stream, p.id, p.size = s, call.Id, size
		s.caller.Submit(s.service.backend, request, p.done)
		return true
	}
	s.turnedAway.Store(true)
	s.mutex.Unlock()
	return true
}

// pending is a call in the backend's hands. Reusing it and its function spares
// each call an allocation.
type pending struct {
	stream *stream
	id     uint64
	size   int
	done   func(backend.Reply, error)
}

var sparePending sync.Pool

func newPending() *pending {
	if p, ok := sparePending.Get().(*pending); ok {
		return p
	}
	p := new(pending)
	p.done = p.finish
	return p
}

func (p *pending) finish(reply backend.Reply, err error) {
	s, id, size := p.stream, p.id, p.size
	p.stream = nil
	sparePending.Put(p)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inFlight--
	s.charge(-size)
	if size := len(reply.Wrapped); err == nil && (!s.fits(size) || !s.caller.HasRoom(size)) {
		reply.Wrapped, err = nil, errUnread
	}
	if err == nil && reply.Seal != nil {
		s.seal, s.answered, s.repairing = reply.Seal, true, reply.Repairing
	} else {
		s.turnedAway.Store(true)
	}
	s.post(id, reply.Wrapped, err)
}

// fits lets one request or reply, of any size, take a stream past its limit.
func (s *stream) fits(size int) bool {
	return s.held+size <= ownBytes || s.held < maxStreamBytes
}

func (s *stream) charge(size int) {
	if !s.closed {
		s.held += size
		s.caller.Hold(size)
	}
}

func (s *stream) post(id uint64, wrapped []byte, err error) {
	if s.closed {
		return
	}
	s.outbox = append(s.outbox, pb.Reply{Id: id})
	reply := &s.outbox[len(s.outbox)-1]
	fill(reply, wrapped, err)
	s.charge(sizeOf(reply))
	if len(s.outbox) == 1 {
		signal(s.wake)
	}
}

func sizeOf(reply *pb.Reply) int { return len(reply.Wrapped) + replyOverhead }

// sender is what the sending goroutine keeps between flushes.
type sender struct {
	batch   []pb.Reply
	message pb.Replies
	// seal is the last one sent.
	seal []byte
}

// flush sends the outbox, and reports whether that was the stream's last work.
func (s *stream) flush(ctx context.Context, out *sender) (finished bool, err error) {
	s.mutex.Lock()
	out.batch, s.outbox = s.outbox, out.batch[:0]
	finished = s.halfClosed && s.inFlight == 0
	if len(out.batch) > 0 {
		s.restartWaiting()
	}
	seal := s.seal
	out.message.Repairing = s.repairing
	var presented [][]byte
	if s.answered {
		// A replica that is still starting could not have judged them, and the
		// client is about to replace them with the seal that it gets now.
		presented, s.presented, s.answered = s.presented, nil, false
	}
	s.mutex.Unlock()
	if err := s.judge(ctx, presented, seal); err != nil {
		return true, s.service.unavailable(err)
	}
	if !bytes.Equal(seal, out.seal) {
		out.message.Seal, out.seal = seal, seal
	}

	s.service.markBusy(out.batch)

	size := 0
	for i := range out.batch {
		out.message.Replies = append(out.message.Replies, &out.batch[i])
		if size += sizeOf(&out.batch[i]); size < messageBytes && i < len(out.batch)-1 {
			continue
		}
		if err := s.wire.Send(&out.message); err != nil {
			return true, err
		}
		out.message.Replies, out.message.Seal = out.message.Replies[:0], nil
		s.mutex.Lock()
		s.charge(-size)
		s.mutex.Unlock()
		signal(s.drained)
		size = 0
	}
	clear(out.batch)
	return finished, nil
}

// markBusy tells overload from an outage. It is not done as each call is
// refused, which may be on a goroutine of the backend's own.
func (s *Service) markBusy(replies []pb.Reply) {
	asked, ready := false, false
	for i := range replies {
		if replies[i].Failure == pb.Failure_FAILURE_REFUSED {
			if !asked {
				asked, ready = true, s.backend.Ready() == nil
			}
			replies[i].Busy = ready
		}
	}
}

func (s *stream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.charge(-s.held)
	s.waiting.Stop()
	s.closed, s.outbox = true, nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
