package client

import (
	"context"
	"fmt"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// session numbers the client's writes, so that the group can tell a second copy
// from a new write. It is opened by the first write that needs it.
type session struct {
	// id and epoch name it. The epoch is 0 while there is none.
	id, epoch uint64
	opening   *call

	// Writes below first have ended, and ended[i] is whether first+i has.
	first uint64
	ended []bool
	// unreported is whether a write has ended since the last report, and reporting whether one is in flight.
	unreported, reporting bool
}

// ticket is a write's place in a session. The zero ticket is none.
type ticket struct {
	id, epoch, sequence uint64
}

func (s *session) callsInFlight() int {
	if s.opening != nil || s.reporting {
		return 1
	}
	return 0
}

func (s *session) hasRoom() bool { return s.epoch != 0 && len(s.ended) < sessionWindow }

// sessionWindow bounds how far writes run ahead of the oldest unanswered one,
// since the group has to keep all their responses.
const sessionWindow = 1 << 14

// encode gives a call its request, with a ticket if it needs one and one can be had.
func (s *session) encode(call *call, request *pb.Request) {
	if call.write && s.hasRoom() {
		call.ticket = ticket{s.id, s.epoch, s.first + uint64(len(s.ended))}
		s.ended = append(s.ended, false)
		request.Session = &pb.Session{Id: s.id, Epoch: s.epoch, Sequence: call.ticket.sequence, AnsweredBelow: s.first}
	}
	call.request = pb.WrapRequest(request)
}

// issued checks the number too: a group that went back unawares can give out an id again.
func (s *session) issued(t ticket) bool {
	return t.id == s.id && t.epoch == s.epoch && t.sequence-s.first < uint64(len(s.ended))
}

func (s *session) release(t ticket) {
	if !s.issued(t) {
		return
	}
	s.ended[t.sequence-s.first], s.unreported = true, true
	for len(s.ended) > 0 && s.ended[0] {
		s.ended = s.ended[1:]
		s.first++
	}
}

// enrol gives a write that has been waiting a ticket, if it can.
func (c *Client) enrol(call *call, now time.Time) bool {
	if c.session.epoch == 0 && c.session.opening == nil {
		c.openSession(now)
	}
	if !c.session.hasRoom() {
		return false
	}
	// Never make a new checksum over bytes that were not just verified.
	request, err := pb.UnwrapRequest(call.request)
	if err != nil {
		c.finish(call, nil, fmt.Errorf("in this process's memory: %w", err))
		return false
	}
	c.session.encode(call, request)
	return true
}

func (c *Client) openSession(now time.Time) {
	c.session.opening = &call{
		ctx: c.life, deadline: now.Add(c.config.Timeout), floor: c.witness.newest,
		request: pb.WrapRequest(&pb.Request{ForReserve: c.forReserve(), Op: &pb.Request_SessionOpen{SessionOpen: &pb.SessionOpenRequest{}}}),
		done:    func(*pb.Response, error) {},
	}
	c.calls.add(c.session.opening)
	c.dispatch(c.session.opening, now)
}

// opened sends the writes that were waiting for a session. After a failure they
// ask for one again at the next tick.
func (c *Client) opened(response *pb.Response, err error) {
	c.session = session{}
	if err != nil {
		return
	}
	c.session = session{id: response.GetSessionOpen().GetId(), epoch: stampOf(response).Epoch, first: 1}
	now := time.Now()
	for call := c.calls.oldest; call != nil; call = call.newer {
		if !call.ended && call.write && call.ticket.sequence == 0 {
			c.dispatch(call, now)
		}
	}
}

// reportBytes is the size of a reply that the group should not keep until the next write.
const reportBytes = 256 << 10

// report tells the group which writes have ended, so that it lets go of their responses. A new write
// says much the same, but a retry cannot, and a session that is full takes no more.
func (c *Client) report(now time.Time) {
	s := &c.session
	if !s.unreported || s.reporting || c.closed {
		return
	}
	s.unreported, s.reporting = false, true
	ended := &pb.SessionCloseRequest{Id: s.id, Epoch: s.epoch, AnsweredBelow: s.first, Answered: make([]byte, (len(s.ended)+7)/8)}
	for i := range s.ended {
		if s.ended[i] {
			ended.Answered[i/8] |= 1 << (i % 8)
		}
	}
	report := &call{
		ctx: c.life, deadline: now.Add(c.config.Timeout), floor: c.witness.newest,
		request: pb.WrapRequest(&pb.Request{ForReserve: c.forReserve(), Op: &pb.Request_SessionClose{SessionClose: ended}}),
		done: func(_ *pb.Response, err error) {
			c.mutex.Lock()
			defer c.unlock()
			if s.id == ended.Id && s.epoch == ended.Epoch {
				s.unreported, s.reporting = s.unreported || err != nil, false
			}
		},
	}
	c.calls.add(report)
	c.dispatch(report, now)
}

// farewellTime is how long a client that closes waits for the group.
const farewellTime = 250 * time.Millisecond

// closeSession asks the group, once, to end the session. Sessions never expire, so those of many
// short-lived clients would push out those of live ones. The result waits for the reply, without the mutex.
func (c *Client) closeSession(now time.Time) (wait func()) {
	s := c.session
	if c.session = (session{}); s.epoch == 0 {
		return func() {}
	}
	ctx, answered := context.WithTimeout(c.life, farewellTime)
	farewell := &call{
		ctx: ctx, floor: c.witness.newest,
		request: pb.WrapRequest(&pb.Request{ForReserve: c.forReserve(), Op: &pb.Request_SessionClose{SessionClose: &pb.SessionCloseRequest{Id: s.id, Epoch: s.epoch}}}),
		done:    func(*pb.Response, error) { answered() },
	}
	c.calls.add(farewell)
	c.dispatch(farewell, now)
	return func() {
		<-ctx.Done()
		c.mutex.Lock()
		defer c.unlock()
		c.giveUp(farewell, ErrClosed)
	}
}

func endsSession(code pb.Error) bool {
	return code == pb.Error_ERROR_SESSION_EPOCH || code == pb.Error_ERROR_SESSION_NOT_FOUND ||
		code == pb.Error_ERROR_SESSION_FORGOTTEN
}

// sessionEnded handles the group's reply that this copy of a write was not
// applied, and that no later one will be. The write may start afresh only once
// every copy that was sent is known to have come to nothing.
func (c *Client) sessionEnded(a *attempt, code pb.Error, now time.Time) {
	call := a.call
	if code != pb.Error_ERROR_SESSION_FORGOTTEN && c.session.issued(call.ticket) {
		c.session = session{}
	}
	// What is forgotten may have been applied, even if it was sent once: messages can be doubled.
	c.retry(a, code != pb.Error_ERROR_SESSION_FORGOTTEN, code, now)
	switch {
	case call.doubt && len(call.attempts) == 0:
		c.finish(call, nil, &UnknownOutcomeError{code})
	case len(call.attempts) == 0:
		c.session.release(call.ticket)
		call.ticket = ticket{}
	}
}

// forReserve returns the mark that each of the client's requests bears, or nil.
func (c *Client) forReserve() *pb.ForReserve {
	if c.config.ForReserve {
		return new(pb.ForReserve)
	}
	return nil
}
