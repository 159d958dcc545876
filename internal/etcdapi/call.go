package etcdapi

import (
	"sync"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/gate"
)

// A call is one request in the backend's hands.
type call struct {
	caller *gate.Caller
	// held is what the caller is charged for the reply.
	held    int
	request backend.Request
	reply   []byte
	err     error
	done    chan struct{}
	finish  func(backend.Reply, error)
}

var calls = sync.Pool{New: func() any {
	c := &call{done: make(chan struct{}, 1)}
	c.finish = func(reply backend.Reply, err error) {
		if c.reply, c.err = reply.Wrapped, err; len(c.reply) > smallReply {
			c.hold()
		}
		c.done <- struct{}{}
	}
	return c
}}

// A reply up to smallReply is part of what any call costs. A larger one is in memory
// twice: wrapped, and encoded again.
const smallReply, replyCopies = 1 << 10, 2

// hold charges for a large reply. If there is no room, a read is better refused.
func (c *call) hold() {
	switch c.held = replyCopies * len(c.reply); {
	case !c.request.ReadOnly:
		c.caller.Hold(c.held)
	case !c.caller.Reserve(c.held):
		c.held, c.reply, c.err = 0, nil, errBusy
	}
}

func (s *Service) start(caller *gate.Caller, request backend.Request) *call {
	c := calls.Get().(*call)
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

// open ends a call that is done. The reply's checksum is checked here, on the
// goroutine that sends it, so it lies unguarded for only microseconds.
func (c *call) open() (*v1.Response, error) {
	request, reply, err := c.request, c.reply, c.err
	c.caller, c.held, c.request, c.reply, c.err = nil, 0, backend.Request{}, nil, nil
	calls.Put(c)
	if err != nil {
		return nil, err
	}
	response, err := v1.UnwrapResponse(reply, request.Wrapped)
	if response.GetError() == v1.Error_ERROR_BUSY {
		return nil, errBusy
	}
	return response, err
}
