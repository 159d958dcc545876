package etcdapi

import (
	"sync"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A call is a request that has been submitted to the backend, and its reply once that arrives.
type call struct {
	pool   *sync.Pool
	caller *access.Caller
	// held is what the caller is charged for the reply.
	held    int
	request backend.Request
	reply   []byte
	err     error
	done    chan struct{}
	finish  func(backend.Reply, error)
}

func (s *Service) newCall() *call {
	if c, ok := s.calls.Get().(*call); ok {
		return c
	}
	c := &call{pool: &s.calls, done: make(chan struct{}, 1)}
	c.finish = func(reply backend.Reply, err error) {
		if c.reply, c.err = reply.Wrapped, err; len(c.reply) > smallReply {
			c.hold()
		}
		c.done <- struct{}{}
	}
	return c
}

// A reply up to smallReply is part of what any call costs. A larger one is in memory
// twice: wrapped, and encoded again.
const smallReply, replyCopies = 1 << 10, 2

// hold charges a large reply to the caller's memory account. If the account has no room, a read is
// refused. A write has taken effect, so its reply is charged regardless.
func (c *call) hold() {
	switch c.held = replyCopies * len(c.reply); {
	case !c.request.ReadOnly:
		c.caller.Hold(c.held)
	case !c.caller.Reserve(c.held):
		c.held, c.reply, c.err = 0, nil, errBusy
	}
}

func (s *Service) start(caller *access.Caller, request backend.Request) *call {
	c := s.newCall()
	c.caller, c.request = caller, request
	caller.Submit(s.backend, request, c.finish)
	return c
}

// failed reports whether a call has ended already, without a reply.
func (c *call) failed() bool {
	select {
	case <-c.done:
		c.done <- struct{}{}
		return c.err != nil
	default:
		return false
	}
}

// open verifies and decodes the reply of a finished call, and recycles the call. The checksum is
// verified here, on the goroutine that sends the reply, so that corruption can go undetected for only
// microseconds.
func (c *call) open() (*v1.Response, error) {
	request, reply, err := c.request, c.reply, c.err
	c.caller, c.held, c.request, c.reply, c.err = nil, 0, backend.Request{}, nil, nil
	c.pool.Put(c)
	if err != nil {
		return nil, err
	}
	response, err := v1.UnwrapResponse(reply, request.Wrapped)
	if response.GetError() == v1.Error_ERROR_BUSY {
		return nil, errBusy
	}
	return response, err
}
