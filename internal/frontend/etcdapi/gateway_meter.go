package etcdapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A jsonTab is what one request to the gateway is charged. It is the request's body.
type jsonTab struct {
	io.ReadCloser
	caller *access.Caller

	// A stream's body may still be being read when its handler returns.
	mutex              sync.Mutex
	body, reply, parts int
	closed             bool
}

// JSON is in memory several times over while it is decoded or encoded, and each
// object in it becomes a struct.
const jsonCopies, objectBytes = 4, 256

// serveCharged serves a request, with its caller in the context as gRPC would put it there.
func serveCharged(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	address := *r.Context().Value(http.LocalAddrContextKey).(*access.Address)
	t := &jsonTab{ReadCloser: r.Body, caller: address.Caller}
	address.Transport = t
	t.caller.Occupy(2 * access.CallBytes)
	defer t.caller.Occupy(-2 * access.CallBytes)
	defer t.amend(func() { t.body, t.reply, t.closed = 0, 0, true })
	r = r.WithContext(address.Context(r.Context()))
	r.Body = t
	handler.ServeHTTP(w, r)
}

func tabOf(ctx context.Context) *jsonTab { return access.AddressOf(ctx).Transport.(*jsonTab) }

func (t *jsonTab) amend(change func()) {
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

func (t *jsonTab) Read(buffer []byte) (int, error) {
	n, err := t.ReadCloser.Read(buffer[:min(len(buffer), maxRead)])
	objects := bytes.Count(buffer[:n], []byte("{"))
	t.amend(func() {
		// An operation is two objects.
		if t.body, t.parts = t.body+jsonCopies*n+objectBytes*objects, t.parts+objects; t.parts > 2*maxParts {
			n, err = 0, errTooManyParts
		}
	})
	return n, err
}

// settleBody repays a stream's requests so far. The decoder keeps its buffer, so the
// charge for a large one stays, and covers those after it.
func (t *jsonTab) settleBody() {
	t.amend(func() {
		if t.body > access.CallBytes {
			t.reply = max(t.reply, t.body/2)
		}
		t.body, t.parts = 0, 0
	})
}

// ReleaseWithCall implements [access.Transport]. A stream may make any number of
// requests, one after another, so only the largest reply counts.
func (t *jsonTab) ReleaseWithCall(_ context.Context, size int) {
	t.caller.Hold(-size)
	t.amend(func() { t.reply = max(t.reply, size*3/2) })
}

// MayLast implements [access.Transport]. Nobody times the gateway's calls.
func (*jsonTab) MayLast(context.Context) {}
