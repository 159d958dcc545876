package dock

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// maxCalls is more than a gateway's own batcher admits.
	maxCalls = 1 << 15
	// A link is not read while maxOutboxBytes of outcomes wait to be sent.
	maxOutboxBytes = 32 << 20
	// callBytes is about what a call or an outcome takes, apart from what is wrapped in it.
	callBytes = 256
	// A message of outcomes is cut at about this size.
	messageBytes = 256 << 10
	// A read is not answered while so many bytes of replies wait in the lane, for its client or for all. A link that held
	// all the replica's room for replies would be ended.
	maxOwnSlicedBytes, maxSlicedBytes = 32 << 20, 96 << 20
	// smallReplyBytes is more than a status takes.
	smallReplyBytes = 256
)

var errUnread = fmt.Errorf("%w: too many replies are waiting to be read", backend.ErrUnknown)

// calls are a link's requests, and the outcomes that it has yet to send. The backend's goroutines share them.
type calls struct {
	link *link
	// sliced has the calls whose replies are in the lane. Those take slicedBytes, of which ownBytes has each client's.
	sliced      map[uint64]ended
	slicedBytes int
	ownBytes    map[string]int
	// sealSent is the last seal that was sent.
	sealSent []byte
	ranker   ranker

	mutex    sync.Mutex
	inFlight map[uint64]*call
	outbox   []ended
	bytes    int
	closed   bool
}

// A call is one request in the backend's hands.
type call struct {
	calls   *calls
	id      uint64
	wrapped []byte
	client  backend.Client
	// urgent marks a renewal, or a request of the gateway's own. A short reply to it waits for no turn.
	urgent, readOnly bool
	// By the link's clock, a write must start before stale, and before permitted. Later words raise that.
	echo, stale time.Duration
	permitted   atomic.Int64
	withdrawn   atomic.Bool
}

// ended is a call with its reply, or the lack of one.
type ended struct {
	*call
	reply, seal []byte
	err         error
}

func (e ended) long() bool { return len(e.reply) > lane.Long }

// size is what it adds to a message.
func (e ended) size() int {
	if e.long() {
		return callBytes
	}
	return callBytes + len(e.reply)
}

// cost is what has been charged for it.
func (e ended) cost() int { return callBytes + len(e.wrapped) + len(e.reply) }

// Presence implements [backend.Sender]. Only the gateway sees the client, so a write starts only under its permit, however long
// a network or a pause has held either. Once that has lapsed, the client may have written again by another path.
func (c *call) Presence() backend.Presence {
	presence := c.calls.link.call.Presence() // first, since the news of a withdrawal comes that way
	if presence == backend.Gone {
		return presence
	}
	if own := c.permission(); own != backend.Waiting {
		return own
	}
	return presence
}

func (c *call) permission() backend.Presence {
	switch now := c.calls.link.clock(time.Now()); {
	case now >= c.stale || now < c.echo || c.withdrawn.Load():
		return backend.Gone
	case now >= time.Duration(c.permitted.Load()):
		return backend.Unheard
	}
	return backend.Waiting
}

// permitOf is the end of a message's permit. One whose echo lies in the future permits nothing.
func (s *calls) permitOf(in *pb.Upward) int64 {
	if in.Echo > uint64(s.link.clock(time.Now()).Milliseconds()) {
		return 0
	}
	return int64(time.Duration(in.Echo+uint64(in.Permit)) * time.Millisecond)
}

// obey takes the gateway's word on its earlier writes, and starts its new requests.
func (s *calls) obey(in *pb.Upward) error {
	permit := s.permitOf(in)
	s.mutex.Lock()
	for _, id := range in.Withdrawn {
		if c := s.inFlight[id]; c != nil {
			c.withdrawn.Store(true)
		}
	}
	for _, id := range in.Awaited {
		if c := s.inFlight[id]; c != nil {
			c.permitted.Store(permit)
		}
	}
	s.mutex.Unlock()
	for _, envelope := range in.Envelopes {
		if envelope.Sliced {
			var whole bool
			if envelope.Wrapped, whole = s.link.lane.Claim(envelope.Id); !whole || len(envelope.Wrapped) > lane.MaxRequestBytes {
				return errSlices
			}
		}
		s.start(envelope, in.Echo, permit)
	}
	return nil
}

func (s *calls) start(envelope *pb.Envelope, echo uint64, permit int64) {
	owner := kvapi.Owner(envelope.Owner)
	c := &call{calls: s, id: envelope.Id, wrapped: envelope.Wrapped, client: backend.Client{Name: envelope.Name}, echo: time.Duration(echo) * time.Millisecond}
	c.stale = c.echo + min(time.Duration(envelope.Life)*time.Millisecond, batcher.ReplyTimeout)
	if address, ok := netip.AddrFromSlice(envelope.Source); ok {
		c.client.Source = netip.PrefixFrom(address, min(address.BitLen(), 64))
	}
	request, code := classify(envelope, owner)
	c.readOnly = request.ReadOnly
	if c.urgent = request.Renewal || envelope.Name == ownClient; request.Renewal { // which undoes nothing
		permit = int64(c.stale)
	}
	switch c.permitted.Store(permit); {
	case !s.admit(c):
		c.finish(backend.Reply{}, backend.ErrInFlight)
	case code != pb.Error_ERROR_NONE:
		c.finish(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: code}, c.wrapped)}, nil)
	default:
		request.Wrapped, request.Owner, request.Client, request.Proof = c.wrapped, owner, &c.client, envelope.Proof
		request.Waited = max(batcher.ReplyTimeout-time.Duration(envelope.Left)*time.Millisecond, 0)
		gateway, limited := s.link.call.Caller().Client()
		s.ranker.rank(&request, envelope.Judged, s.link.call.Arrived(), gateway, limited)
		if !request.ReadOnly {
			request.Sender = c
		}
		s.link.call.Caller().Submit(s.link.dock.config.Backend, request, c.finish)
	}
}

// classify does not take the gateway's word for a request's class.
func classify(envelope *pb.Envelope, owner kvapi.Owner) (backend.Request, pb.Error) {
	if envelope.Name == "" && owner == 0 {
		if request, ok := nativeapi.InspectRevocations(envelope.Wrapped); ok {
			return request, pb.Error_ERROR_NONE
		}
	}
	_, wrapped := kvapi.Author(owner).SplitWritable(envelope.Wrapped)
	return nativeapi.InspectRelayed(wrapped)
}

// admit charges for a call, even if there is no room to run it.
func (s *calls) admit(c *call) (room bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inFlight == nil {
		s.inFlight = map[uint64]*call{}
	}
	s.link.call.Hold(callBytes + len(c.wrapped))
	if room = len(s.inFlight) < maxCalls && s.inFlight[c.id] == nil; room {
		s.inFlight[c.id] = c
	}
	return room
}

func (c *call) finish(reply backend.Reply, err error) {
	s := c.calls
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return
	}
	if s.inFlight[c.id] == c {
		delete(s.inFlight, c.id)
	}
	if !s.link.call.Caller().HasRoom(len(reply.Wrapped)) {
		reply, err = backend.Reply{}, errUnread
	}
	e := ended{c, reply.Wrapped, reply.Seal, err}
	s.outbox, s.bytes = append(s.outbox, e), s.bytes+e.size()
	s.link.call.Hold(len(e.reply))
	s.link.call.Wake()
}

func (s *calls) backedUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.outbox) > 0 && s.bytes >= maxOutboxBytes
}

// take moves some outcomes into a message. Replies that may not pass go to the lane, and the gateway's own barriers behind the feed.
func (s *calls) take(out *pb.Downward, now time.Time) {
	s.mutex.Lock()
	count, size := 0, 0
	for ; count < len(s.outbox) && size < messageBytes; count++ {
		size += s.outbox[count].size()
	}
	taken := s.outbox[:count]
	if s.outbox, s.bytes = s.outbox[count:], s.bytes-size; len(s.outbox) == 0 {
		s.outbox, s.bytes = nil, 0
	}
	s.mutex.Unlock()
	released := 0
	for _, e := range taken {
		if e.long() && e.readOnly && (s.slicedBytes >= maxSlicedBytes || s.ownBytes[e.client.Name] >= maxOwnSlicedBytes) {
			released, e.reply, e.err = released+len(e.reply), nil, errUnread
		}
		if e.long() || e.err == nil && !e.urgent && !s.link.lane.Passes(e.client.Name, len(e.reply), now) {
			s.slice(e, now)
			continue
		}
		released += e.cost()
		if index, is := e.barrier(); is && len(s.link.feed.barriers) < maxCalls {
			s.link.feed.await(index, s.outcomeOf(e))
		} else {
			out.Outcomes = append(out.Outcomes, s.outcomeOf(e))
		}
	}
	clear(taken)
	s.link.call.Hold(-released)
}

// barrier returns the index that the reply tells the gateway's watches to reach, if it does.
func (e ended) barrier() (index uint64, is bool) {
	if e.err != nil || e.client.Name != "" || len(e.reply) > smallReplyBytes {
		return 0, false
	}
	response, _ := pb.UnwrapResponse(e.reply, e.wrapped) // what cannot be opened is no status
	return response.GetHeader().GetIndex(), response.GetStatus() != nil
}

func (s *calls) slice(e ended, now time.Time) {
	if s.sliced == nil {
		s.sliced, s.ownBytes = map[uint64]ended{}, map[string]int{}
	}
	s.forget([]uint64{e.id})
	s.sliced[e.id], s.slicedBytes = e, s.slicedBytes+len(e.reply)
	s.ownBytes[e.client.Name] += len(e.reply)
	s.link.lane.Send(e.id, e.client.Name, e.reply, now)
}

// conclude adds the outcomes of the replies whose last slices a message has.
func (s *calls) conclude(out *pb.Downward, sent []uint64) {
	for _, id := range sent {
		if e, is := s.sliced[id]; is {
			outcome := s.outcomeOf(e)
			outcome.Wrapped, outcome.Sliced = nil, true
			out.Outcomes = append(out.Outcomes, outcome)
		}
	}
	s.forget(sent)
}

// forget lets go of replies that have left the lane.
func (s *calls) forget(ids []uint64) {
	for _, id := range ids {
		if e, is := s.sliced[id]; is {
			delete(s.sliced, id)
			s.link.call.Hold(-e.cost())
			s.slicedBytes -= len(e.reply)
			if s.ownBytes[e.client.Name] -= len(e.reply); s.ownBytes[e.client.Name] <= 0 {
				delete(s.ownBytes, e.client.Name)
			}
		}
	}
	if len(s.sliced) == 0 { // so a corrupt count stops nothing for long
		s.slicedBytes = 0
		clear(s.ownBytes)
	}
}

func (s *calls) outcomeOf(e ended) *pb.Outcome {
	if e.err == nil {
		outcome := &pb.Outcome{Id: e.id, Wrapped: e.reply}
		if e.seal != nil && e.client.Name != "" && string(e.seal) != string(s.sealSent) { // the gateway itself keeps no seal
			outcome.Seal, s.sealSent = e.seal, e.seal
		}
		return outcome
	}
	outcome := &pb.Outcome{Id: e.id, Fate: s.fateOf(e)}
	if outcome.Refusal, _ = backend.ReasonOf(e.err); e.err != outcome.Refusal {
		outcome.Reason = e.err.Error()
	}
	s.link.call.Caller().CountRefusal(e.err)
	outcome.Check = outcome.CheckFor(e.wrapped)
	return outcome
}

// fateOf has the gateway try again only if the refusal came of trouble here. An overload must reach the clients.
func (s *calls) fateOf(e ended) pb.Fate {
	switch config := &s.link.dock.config; {
	case !errors.Is(e.err, backend.ErrRefused):
		return pb.Fate_FATE_UNKNOWN
	case backend.Lasts(e.err):
		return pb.Fate_FATE_REFUSED
	case errors.Is(e.err, batcher.ErrNotTaken) || errors.Is(e.err, backend.ErrStopping) || e.stale > e.echo && e.permission() != backend.Waiting || config.Weary() || s.link.trouble() != nil:
		return pb.Fate_FATE_AGAIN
	}
	return pb.Fate_FATE_REFUSED
}

// close must come before the call is finished, which releases all that is held.
func (s *calls) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.inFlight {
		c.withdrawn.Store(true)
	}
	s.closed, s.inFlight, s.outbox = true, nil, nil
}
