package listener

import (
	"bytes"
	"context"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"sync"
)

// This file checks what passes through the buffers of package http, between a [guardedConn] and a handler.

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(guardedTLS); ok {
		conn = secure.guardedConn
	}
	return context.WithValue(ctx, connKey{}, conn)
}

func checkBuffers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(*guardedConn)
		defer conn.arrivals.end()
		conn.start.expect()
		if conn.departure.reset(); !conn.arrivals.begin(r) {
			panic(http.ErrAbortHandler)
		} else if r.Method == http.MethodOptions && r.RequestURI == "*" {
			return // as package http would, but then this check would lose its place
		}
		if r.Trailer == nil && r.ContentLength < 0 {
			r.Trailer = http.Header{} // so that every copy of the request sees trailers that were not announced
		}
		checked := *r // package http looks at the type of its own request's body
		checked.Body = checkedBody{r.Body, conn}
		next.ServeHTTP(checkedWriter{w, conn}, &checked)
	})
}

type checkedBody struct {
	io.ReadCloser
	conn *guardedConn
}

func (b checkedBody) Read(buffer []byte) (int, error) {
	n, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.conn.arrivals.ask())])
	if !b.conn.arrivals.take(buffer[:n], err == io.EOF) {
		b.conn.Close()
		return 0, errCorruptRequest
	}
	return n, err
}

type checkedWriter struct {
	http.ResponseWriter
	conn *guardedConn
}

func (w checkedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w checkedWriter) Write(text []byte) (int, error) {
	w.conn.departure.expect(text)
	return w.ResponseWriter.Write(text)
}

// A departure is the message in JSON that package http was last given. That leaves in one piece, at the
// start of a line, and no line of a head or of framing begins as it does.
type departure struct {
	mutex sync.Mutex
	// Of its size, passed bytes have come to the connection, with the checksum soFar.
	size, passed int
	sum, soFar   uint32
	// unknown is set if a reply is not whole messages, each of which leaves before the next is written.
	unknown bool
}

func (d *departure) reset() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.size, d.passed, d.unknown = 0, 0, false
}

func (d *departure) expect(text []byte) {
	sum := crc32.ChecksumIEEE(text)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unknown = d.unknown || d.passed < d.size || !bytes.HasPrefix(text, []byte("{"))
	d.size, d.passed, d.sum, d.soFar = len(text), 0, sum, 0
}

// spoiledBy reports whether some bytes would complete the message wrongly.
func (d *departure) spoiledBy(data []byte) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unknown || d.passed >= d.size {
		return false
	} else if d.passed == 0 {
		start := bytes.Index(data, []byte("\n{"))
		if start < 0 {
			return false
		}
		data = data[start+1:]
	}
	data = data[:min(len(data), d.size-d.passed)]
	d.passed, d.soFar = d.passed+len(data), crc32.Update(d.soFar, crc32.IEEETable, data)
	return d.passed == d.size && d.soFar != d.sum
}
