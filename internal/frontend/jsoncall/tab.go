package jsoncall

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A Tab is what one call is charged. It is the request's body.
type Tab struct {
	io.ReadCloser
	access.Custody
	// guard is [access.Address.Guard], and unchanged checks what Encode has last made.
	guard     func(intact func() bool)
	unchanged func() bool
	caller    *access.Caller
	// See CountObjects.
	maxObjects int
	errTooMany error

	// A stream's body may still be being read when its handler returns.
	mutex                sync.Mutex
	body, reply, objects int
	closed               bool
}

// JSON is in memory several times over while it is decoded or encoded, and each
// object in it becomes a struct.
const jsonCopies, objectBytes = 4, 256

// TabOf returns the tab of a call that [Handler] serves.
func TabOf(ctx context.Context) *Tab { return access.AddressOf(ctx).Transport.(*Tab) }

func (t *Tab) amend(change func()) {
	t.mutex.Lock()
	before := t.body + t.reply
	if !t.closed {
		change()
	}
	more := t.body + t.reply - before
	t.mutex.Unlock()
	t.caller.Hold(more)
}

// maxRead bounds what a connection can receive before it is charged.
const maxRead = 32 << 10

// CountObjects is for a decoder that makes a struct of each object. Those are then charged for, and past a limit Read fails.
func (t *Tab) CountObjects(limit int, tooMany error) { t.maxObjects, t.errTooMany = limit, tooMany }

func (t *Tab) Read(buffer []byte) (int, error) {
	n, err := t.ReadCloser.Read(buffer[:min(len(buffer), maxRead)])
	objects := 0
	if t.maxObjects > 0 {
		objects = bytes.Count(buffer[:n], []byte("{"))
	}
	t.amend(func() {
		if t.body, t.objects = t.body+jsonCopies*n+objectBytes*objects, t.objects+objects; t.objects > t.maxObjects {
			n, err = 0, t.errTooMany
		}
	})
	return n, err
}

// SettleBody repays a stream's requests so far. The decoder keeps its buffer, so the
// charge for a large one stays, and covers those after it.
func (t *Tab) SettleBody() {
	t.amend(func() {
		if t.body > access.CallBytes {
			t.reply = max(t.reply, t.body/2)
		}
		t.body, t.objects = 0, 0
	})
}

// Repay is for a call that has dropped its request, and every reply so far.
func (t *Tab) Repay() { t.amend(func() { t.body, t.reply = 0, 0 }) }

// ReleaseWithCall implements [access.Transport]. A stream may make any number of
// requests, one after another, so only the largest reply counts.
func (t *Tab) ReleaseWithCall(_ context.Context, size int) {
	t.caller.Hold(-size)
	t.amend(func() { t.reply = max(t.reply, size*3/2) })
}

// MayLast implements [access.Transport]. Nobody times these calls.
func (*Tab) MayLast(context.Context) {}

// A reply under bufferedBytes fits the buffer of package http, which is part of what any call costs.
const bufferedBytes = 4 << 10

// Send sends a call's only reply, which Encode has made, and charges for it until the call ends.
func (t *Tab) Send(w http.ResponseWriter, text []byte) error {
	if len(text) >= bufferedBytes {
		t.amend(func() { t.reply = max(t.reply, cap(text)) })
	}
	return t.write(w, text)
}

// maxLineCharge is reached only by a watch, whose stream has reserved the rest. A full charge for the
// largest revision would close the connection, and the client would resume at the same revision.
const maxLineCharge = 32 << 20

// BeginLines begins a reply that is a stream. Unless it is told not to, nginx holds the lines back until its buffer is full.
func BeginLines(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Accel-Buffering", "no")
}

// SendLine sends one of a stream's replies, which Encode has made.
func (t *Tab) SendLine(w http.ResponseWriter, line []byte) error {
	defer t.guard(nil)
	held := min(2*len(line), maxLineCharge)
	t.caller.Hold(held)
	defer t.caller.Hold(-held)
	if err := t.write(w, line); err != nil {
		return err
	}
	return http.NewResponseController(w).Flush()
}
