package access

import (
	"sync/atomic"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A Waker is told that there is something to do. Wake may be called from any goroutine, and must not block.
type Waker interface{ Wake() }

// A Bell is the Waker of a goroutine, which receives from it.
type Bell chan struct{}

// NewBell returns a bell that remembers one ring.
func NewBell() Bell { return make(Bell, 1) }

// Wake rings the bell.
func (b Bell) Wake() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// An Exchange is one request of a caller's, and its reply once that has come. It needs no goroutine
// and no context, so any transport can use it. It serves once.
type Exchange struct {
	Request backend.Request
	// Meanwhile, if set, is called at least twice a second while Run waits.
	Meanwhile func()

	caller *Caller
	waker  Waker
	done   atomic.Bool
	held   int
	reply  []byte
	err    error
}

// A reply up to smallReply is part of what any call costs. A larger one is in memory
// twice: wrapped, and encoded again.
const smallReply, replyCopies = 1 << 10, 2

// Start submits the request under the caller's rights. The waker is told within a few seconds that
// the exchange is done, and perhaps before Start returns.
func (x *Exchange) Start(caller *Caller, to backend.Backend, waker Waker) {
	x.caller, x.waker = caller, waker
	caller.Submit(to, x.Request, x.finish)
}

// finish charges a large reply to the caller. If there is no room, a read is refused. A write has
// taken effect, so its reply is charged regardless.
func (x *Exchange) finish(reply backend.Reply, err error) {
	if x.reply, x.err = reply.Wrapped, err; len(x.reply) > smallReply {
		switch x.held = replyCopies * len(x.reply); {
		case !x.Request.ReadOnly:
			x.caller.Hold(x.held)
		case !x.caller.Reserve(x.held):
			x.held, x.reply, x.err = 0, nil, backend.ErrLargeRequests
		}
	}
	x.done.Store(true)
	x.waker.Wake()
}

// Done reports whether the exchange has ended. The methods below are for one that has.
func (x *Exchange) Done() bool { return x.done.Load() }

// Failed reports whether there is no reply.
func (x *Exchange) Failed() bool { return x.err != nil }

// Held is what the caller has been charged for the reply. Whoever sends the reply releases that.
func (x *Exchange) Held() int { return x.held }

// Size is that of the wrapped reply.
func (x *Exchange) Size() int { return len(x.reply) }

// Reply is the wrapped reply, or nil. It must be found intact after it has been used.
func (x *Exchange) Reply() []byte { return x.reply }

// Intact reports whether the reply is still whole, and is this request's.
func (x *Exchange) Intact() bool { return pb.Answers(x.reply, x.Request.Wrapped) }

// Open verifies and decodes the reply. Call it just before the reply is sent, so that corruption can
// go undetected for only microseconds.
func (x *Exchange) Open() (*pb.Response, error) {
	if x.err != nil {
		return nil, x.err
	}
	response, err := pb.UnwrapResponse(x.reply, x.Request.Wrapped)
	if response.GetError() == pb.Error_ERROR_BUSY {
		return nil, backend.ErrLargeRequests
	}
	return response, err
}
