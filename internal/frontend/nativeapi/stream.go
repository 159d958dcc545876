package nativeapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

const (
	// maxInFlight bounds one stream's calls in the backend's hands. As many
	// replies again may wait to be sent; after that the stream is not read.
	maxInFlight = 1 << 14
	// Limits on the bytes of requests and replies that one stream holds. One up to
	// ownBytes is taken in any case.
	maxStreamBytes = 32 << 20
	ownBytes       = 4 << 10
	// replyOverhead is about what a call or a reply takes while it waits, apart from what is wrapped in it.
	replyOverhead = 128
	// A message of replies is cut at about this size.
	messageBytes = 256 << 10
	maxSeals     = 2
	// stepCalls is the most calls that a stream starts before it lets the loop serve others.
	stepCalls = 1 << 10
	// For so long after a refusal, calls are judged before their rights are. A refusal is then cheaper, and an answer dearer.
	wary = 5 * time.Second
)

var errUnread = fmt.Errorf("%w: too many replies are waiting to be read", backend.ErrUnknown)

// A stream is the handler of a call of Stream. It starts calls as they come, and at each step sends
// whatever replies have gathered.
type stream struct {
	service *Service
	call    *rpc.Call
	// serving ends with the stream, an outage or a revocation. It is nil before the first step.
	serving context.Context
	stop    context.CancelCauseFunc
	sender  backend.Sender

	// in is the latest message, whose calls from next on have not been started. inCost is its charge.
	in           pb.Calls
	next, inCost int
	arrived      time.Time
	// waiting sets overdue after notifyAfter with calls in flight and no reply.
	waiting     *time.Timer
	notifyAfter time.Duration
	overdue     atomic.Bool
	// At a gateway, meanwhile sets lookDue at intervals while calls are in flight. It is running if looking is set.
	meanwhile *time.Timer
	looking   bool
	lookDue   atomic.Bool
	// presented are the client's seals, and seenIndex came with them.
	presented [][]byte
	seenIndex int64
	// judging is set while those are being judged, and no reply may leave.
	judging atomic.Bool
	// batch has the replies that are being sent, from sent on. lastSeal is the last seal that was.
	batch    []pb.Reply
	sent     int
	out      pb.Replies
	lastSeal []byte
	// manifest is that whose voters the client has been told.
	manifest int
	// succession is what the headers said.
	succession uint32

	// The backend's goroutines share the rest.
	mutex          sync.Mutex
	inFlight, held int
	outbox         []pb.Reply
	// writes has those that are in flight, at a gateway.
	writes map[uint64]*write
	// seal came with the latest reply, and repairing is what that said of the replica.
	seal      []byte
	repairing bool
	// answered is whether the outbox holds a reply that the group confirmed.
	answered, closed bool
}

// Handlers implements [rpc.Quick].
func (s *Service) Handlers() map[string]func(*rpc.Call) rpc.Handler {
	return map[string]func(*rpc.Call) rpc.Handler{
		pb.Keelhaul_Stream_FullMethodName: func(call *rpc.Call) rpc.Handler { return &stream{service: s, call: call} },
		pb.Keelhaul_Watch_FullMethodName:  s.openWatch,
	}
}

// open sends the headers, unless the replica cannot serve.
func (s *stream) open() {
	s.serving, s.stop = s.service.broker.WhileServing(s.call.Context())
	s.sender = s.service.senderOf(s.call.Context())
	context.AfterFunc(s.serving, s.call.Wake)
	if err := s.call.Caller().Err(); err != nil {
		s.stop(err)
	} else if s.serving.Err() == nil {
		s.succession = s.service.Succession()
		headers := s.service.siteHeaders(s.succession)
		headers.Set("keelhaul-members", s.service.Addresses())
		s.call.SendHeader(headers)
	}
}

// Receive needs no check that a message is intact, since each call in it has a checksum of its client's.
func (s *stream) Receive(m rpc.Message) bool {
	if s.serving == nil || s.serving.Err() != nil || s.next < len(s.in.Calls) {
		return false
	}
	s.call.Hold(-s.inCost)
	s.in, s.next, s.arrived = pb.Calls{Calls: s.in.Calls[:0]}, 0, s.call.Arrived()
	if err := DecodeList(m.Keep().Bytes, &s.in); err != nil {
		s.close()
		s.call.Finish(rpc.Undecodable(err))
		return true
	}
	s.inCost = len(m.Bytes) + replyOverhead*len(s.in.Calls)
	s.call.Hold(s.inCost)
	s.notifyAfter = time.Duration(s.in.NotifyAfterMs) * time.Millisecond
	for _, seal := range s.in.Seals {
		if plausible(seal) && len(s.presented) < maxSeals {
			s.presented, s.seenIndex = append(s.presented, bytes.Clone(seal)), int64(s.in.SeenIndex)
		}
	}
	s.giveUp(s.in.GivenUp)
	s.in.Seals, s.in.GivenUp = nil, nil
	s.startCalls()
	return true
}

func (s *stream) Step() {
	if s.serving == nil {
		s.open()
	}
	if err := context.Cause(s.serving); err != nil {
		s.close()
		s.call.Finish(s.service.unavailable(err))
		return
	}
	s.flush()
	s.startCalls()
	if s.overdue.Swap(false) && !s.call.Backlogged() {
		s.call.Send(&pb.Replies{}, nil)
	}
	s.showLife()
	if end := s.call.Ended(); end != nil && s.idle() {
		if s.close(); end == io.EOF {
			s.call.Finish(nil)
		} else {
			s.call.Finish(s.service.unavailable(end))
		}
	} else if s.succession != s.service.Succession() && s.idle() { // Only a new stream has new headers.
		s.close()
		s.call.Finish(s.service.unavailable(errMoved))
	}
}

// showLife tells the client while a call of its is crossing a gateway's link.
func (s *stream) showLife() {
	if _, distant := s.service.backend.(backend.Distant); !distant {
		return
	}
	if s.lookDue.Swap(false) {
		if s.looking = false; s.call.Caller().Crossing() && !s.call.Backlogged() {
			s.call.Send(&pb.Replies{Crossing: true}, nil)
		}
	}
	if s.looking || s.idle() {
		return
	}
	if s.looking = true; s.meanwhile != nil {
		s.meanwhile.Reset(access.MeanwhileInterval)
		return
	}
	s.meanwhile = time.AfterFunc(access.MeanwhileInterval, func() {
		s.lookDue.Store(true)
		s.call.Wake()
	})
}

func (s *stream) idle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inFlight+len(s.outbox)+len(s.batch)+len(s.in.Calls) == 0
}

func (s *stream) startCalls() {
	for last := min(s.next+stepCalls, len(s.in.Calls)); s.next < last; s.next++ {
		if !s.start(s.in.Calls[s.next]) {
			return // until a flush makes room
		}
	}
	if s.next < len(s.in.Calls) {
		s.call.Wake()
		return
	}
	s.call.Hold(-s.inCost)
	s.in, s.next, s.inCost = pb.Calls{Calls: reuse(s.in.Calls)}, 0, 0
}

// reuse empties a list, and keeps its array unless a burst has made that large.
func reuse[T any](list []T) []T {
	if cap(list) > 64 {
		return nil
	}
	clear(list)
	return list[:0]
}

func (s *stream) restartWaiting() {
	switch wanted := s.inFlight > 0 && s.notifyAfter > 0; {
	case wanted && s.waiting == nil:
		s.waiting = time.AfterFunc(s.notifyAfter, func() {
			s.overdue.Store(true)
			s.call.Wake()
		})
	case wanted:
		s.waiting.Reset(s.notifyAfter)
	case s.waiting != nil:
		s.waiting.Stop()
	}
	s.overdue.Store(false)
}

// start submits or answers a call, unless there is no room even for a refusal.
func (s *stream) start(call *pb.Call) bool {
	request, code := Inspect(call.Wrapped)
	size := len(call.Wrapped)
	var overload error
	if at := s.service.refused.Load(); at != nil && s.arrived.Sub(*at).Abs() < wary {
		overload = s.call.Caller().Precheck(s.service.backend, request.Renewal, s.arrived)
	}
	s.mutex.Lock()
	switch {
	case len(s.outbox) >= maxInFlight || len(s.outbox) > 0 && !s.fits(0):
		s.mutex.Unlock()
		return false
	case code != pb.Error_ERROR_NONE:
		s.post(call.Id, rejection(code, call.Wrapped), nil)
	case overload != nil:
		s.post(call.Id, nil, overload)
	case s.inFlight >= maxInFlight || !s.fits(size):
		s.post(call.Id, nil, backend.ErrInFlight)
	default:
		if s.inFlight++; s.inFlight == 1 {
			s.restartWaiting()
		}
		s.charge(size)
		request.Sender = s.senderOf(call.Id, &request)
		s.mutex.Unlock()
		p := newPending()
		p.stream, p.id, p.size, request.Arrived = s, call.Id, size, s.arrived
		s.call.Caller().Submit(s.service.backend, request, p.done)
		return true
	}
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
	if delete(s.writes, id); len(s.writes) == 0 { // A map never shrinks, and most streams are idle.
		s.writes = nil
	}
	s.inFlight--
	s.charge(-size)
	if size := len(reply.Wrapped); err == nil && (!s.fits(size) || !s.call.Caller().HasRoom(size)) {
		reply.Wrapped, err = nil, errUnread
	}
	if err == nil && reply.Seal != nil {
		s.seal, s.answered, s.repairing = reply.Seal, true, reply.Repairing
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
		s.call.Hold(size)
	}
}

func (s *stream) post(id uint64, wrapped []byte, err error) {
	if s.closed {
		return
	}
	s.outbox = append(s.outbox, pb.Reply{Id: id})
	reply := &s.outbox[len(s.outbox)-1]
	fill(s.call.Caller(), reply, wrapped, err)
	s.charge(sizeOf(reply))
	s.call.Wake()
}

func sizeOf(reply *pb.Reply) int { return len(reply.Wrapped) + replyOverhead }

// flush sends replies until there are no more, or they must wait.
func (s *stream) flush() {
	for (len(s.batch) > 0 || s.takeOutbox()) && !s.judging.Load() && s.serving.Err() == nil && !s.call.Backlogged() {
		size := 0
		for ; s.sent < len(s.batch) && size < messageBytes; s.sent++ {
			s.out.Replies = append(s.out.Replies, &s.batch[s.sent])
			size += sizeOf(&s.batch[s.sent])
		}
		s.mutex.Lock()
		s.charge(-size)
		s.mutex.Unlock()
		s.call.Send(&s.out, nil)
		for _, reply := range s.out.Replies {
			reply.Wrapped = nil // it is no longer charged for
		}
		if s.out.Replies, s.out.Seal, s.out.Voters = reuse(s.out.Replies), nil, nil; s.sent == len(s.batch) {
			s.batch, s.sent = reuse(s.batch), 0
		}
	}
}

// takeOutbox begins a batch, and reports whether there were any replies.
func (s *stream) takeOutbox() bool {
	s.mutex.Lock()
	if len(s.outbox) == 0 {
		s.mutex.Unlock()
		return false
	}
	s.batch, s.outbox = s.outbox, s.batch
	s.restartWaiting()
	seal, answered := s.seal, s.answered
	s.out.Repairing, s.answered = s.repairing, false
	s.mutex.Unlock()
	// A replica that is still starting could not have judged the client's seals, and the
	// client is about to replace them with the one that it gets now.
	if presented, index := s.presented, s.seenIndex; answered && len(presented) > 0 {
		s.presented = nil
		s.judging.Store(true)
		go func() {
			if err := s.service.Judge(s.serving, presented, index, seal); err != nil {
				s.stop(err)
			}
			s.judging.Store(false)
			s.call.Wake()
		}()
	}
	if !bytes.Equal(seal, s.lastSeal) {
		s.out.Seal, s.lastSeal = seal, seal
	}
	if answered {
		s.out.Voters = newVoters(s.service.backend, &s.manifest)
	}
	s.service.markBusy(s.batch)
	return true
}

// markBusy adds the advice for each refusal. It is not done as each call is refused,
// which may be on a goroutine of the backend's own.
func (s *Service) markBusy(replies []pb.Reply) {
	asked, fit := false, false
	for i := range replies {
		if replies[i].Failure == pb.Failure_FAILURE_REFUSED {
			if !asked {
				asked, fit = true, backend.Fit(s.backend)
				s.refused.Store(new(time.Now()))
			}
			if retry := replies[i].Refusal.Retry(); fit {
				replies[i].Busy, replies[i].Overloaded = retry != pb.RetryElsewhere, retry == pb.RetryLater
			}
		}
	}
}

// close must come before the call is finished, which releases all that is held.
func (s *stream) close() {
	s.stop(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed, s.outbox, s.batch = true, nil, nil; s.waiting != nil {
		s.waiting.Stop()
	}
}
