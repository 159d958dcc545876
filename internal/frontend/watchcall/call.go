// Package watchcall serves a gRPC call of watches on the loop, for every API. The call has a goroutine only while
// it serves a request, or encodes a large parcel.
package watchcall

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// A Dialect is one API's words for one call. Serve runs beside the other methods.
type Dialect interface {
	// Serve carries out one of the client's requests. It may wait.
	Serve(stream *watch.Stream, decode func(request any) error) error
	// Arrange may reorder responses.
	Arrange([]watch.Response)
	// Append encodes a response's events from first up to an end of its choice, which is their number or more than first.
	// Once the message has a checksum, intact checks it against its sources. An error may come with a last message.
	Append(buffer []byte, r *watch.Response, first int) (message []byte, end int, intact func() bool, _ error)
	// Status words the reason for which the call ends.
	Status(ctx context.Context, cause error) error
}

// A Talker is a Dialect that has more to send than responses. Its messages may be nil.
type Talker interface {
	Dialect
	Header() metadata.MD
	// SignOfLife is sent once a second, while there is nothing else.
	SignOfLife(buffer []byte) []byte
	// LastWords go before the status.
	LastWords(buffer []byte, cause error) []byte
}

const (
	// quickBytes is the size up to which a parcel is encoded on the loop, in some microseconds.
	quickBytes = 16 << 10
	// An errand encodes messages until it has errandBytes.
	errandBytes = 64 << 10
	// leastQuiet makes the longest silence a second and a quarter.
	leastQuiet = 250 * time.Millisecond
)

type handler struct {
	call    *rpc.Call
	dialect Dialect
	talker  Talker // nil unless the dialect is one
	spoke   time.Time
	ctx     context.Context
	// stream is nil until opening has ended. Each errand is nil unless it has been started, and its result not been taken.
	stream   *watch.Stream
	opening  *rpc.Errand[*watch.Stream]
	serving  *rpc.Errand[error]
	encoding *rpc.Errand[encoded]
}

// encoded is some of a parcel's messages, and the error that follows them. That is [io.EOF] after the last.
type encoded struct {
	messages []rpc.Message
	err      error
}

// patient keeps a broadcast from holding up other calls.
type patient struct{ call *rpc.Call }

func (p patient) Wake()              { p.call.WakeLater() }
func (p patient) AwaitsClient() bool { return p.call.AwaitsClient() }

// Open returns the handler of a call. Its stream ends if the replica lags: see [watch.Stream.LeaveIfLagging].
func Open(call *rpc.Call, broker *watch.Broker, dialect Dialect) rpc.Handler {
	h := &handler{call: call, dialect: dialect, spoke: time.Now(), ctx: call.ContextWithCustody()}
	if h.talker, _ = dialect.(Talker); h.talker != nil {
		call.StartPulse()
	}
	h.opening = rpc.Run(call, func() *watch.Stream {
		stream := broker.OpenFor(h.ctx, patient{call})
		stream.LeaveIfLagging()
		return stream
	})
	return h
}

func (h *handler) Receive(m rpc.Message) bool {
	if h.stream == nil || h.serving != nil || h.stream.Err() != nil {
		return false
	}
	decode, release := h.call.Decoder(h.ctx, m)
	h.serving = rpc.Run(h.call, func() error {
		defer release()
		return h.dialect.Serve(h.stream, decode)
	})
	return true
}

func (h *handler) Step() {
	if opened := h.opening.Result(); opened != nil {
		h.stream, h.opening = *opened, nil
	} else if h.stream == nil {
		return
	}
	if served := h.serving.Result(); served != nil {
		h.serving = nil
		h.endIf(*served)
	}
	// A client that has no more to ask still wants its events.
	if h.serving == nil {
		h.endIf(h.call.EndedTooSoon())
	}
	h.send()
	if h.call.Pulsed() && h.talker != nil && h.quiet() {
		h.say(h.talker.SignOfLife(h.call.Buffer()))
	}
	if err := h.stream.Err(); err != nil && (h.serving != nil || h.encoding != nil) {
		h.call.MustEnd()
	} else if err != nil {
		if h.talker != nil {
			h.speak()
			h.say(h.talker.LastWords(h.call.Buffer(), err))
		}
		h.call.Finish(h.dialect.Status(h.ctx, err))
	}
}

// quiet reports whether a sign of life may go. A client takes that to mean that nothing is on its way.
func (h *handler) quiet() bool {
	return h.stream.Parcel() == nil && h.encoding == nil && !h.call.Backlogged() && h.stream.Err() == nil && time.Since(h.spoke).Abs() >= leastQuiet
}

// speak goes before any message, so that the header shares its packet.
func (h *handler) speak() {
	if h.talker == nil {
		return
	} else if !h.call.HasHeader() {
		h.call.SendHeader(h.talker.Header())
	}
	h.spoke = time.Now()
}

func (h *handler) say(message []byte) {
	if message != nil {
		h.speak()
		h.call.SendEncoded(message, nil)
	}
}

func (h *handler) endIf(err error) {
	if err != nil {
		h.stream.End(err)
	}
}

func (h *handler) send() {
	if done := h.encoding.Result(); done != nil {
		h.encoding = nil
		h.speak()
		for _, m := range done.messages {
			h.call.SendSealed(m)
		}
		h.conclude(done.err)
	}
	parcel := h.stream.Parcel()
	switch {
	case parcel == nil || h.encoding != nil || h.call.Backlogged() || h.stream.Err() != nil:
	case parcel.Size() <= quickBytes:
		h.speak()
		h.conclude(h.encode(parcel, h.call.Buffer, func(message []byte, intact func() bool) bool {
			h.call.SendEncoded(message, intact)
			return true
		}))
	default:
		h.encoding = rpc.Compute(h.call, func() (e encoded) {
			size := 0
			e.err = h.encode(parcel, rpc.NewBuffer, func(message []byte, intact func() bool) bool {
				e.messages, size = append(e.messages, rpc.Seal(message, intact)), size+len(message)
				return size < errandBytes
			})
			return e
		})
	}
}

func (h *handler) conclude(err error) {
	if err == io.EOF {
		h.stream.Delivered()
	} else {
		h.endIf(err)
	}
}

// encode emits a parcel's next messages for as long as emit asks for more. After the last it returns [io.EOF].
func (h *handler) encode(parcel *watch.Parcel, buffer func() []byte, emit func(message []byte, intact func() bool) (more bool)) error {
	if !parcel.Begun() {
		h.dialect.Arrange(parcel.Responses)
	}
	for more := true; ; {
		r, first, err := parcel.Rest()
		switch {
		case err == nil && r == nil:
			return io.EOF
		case err != nil || !more:
			return err
		}
		message, end, intact, err := h.dialect.Append(buffer(), r, first)
		if message != nil {
			more = emit(message, intact)
		}
		if err != nil {
			return err
		}
		parcel.Sent(end)
	}
}
