// Package rawgrpc is a gRPC client that does only what a load generator needs. A
// server sees the same frames as from grpc-go, but a call costs much less CPU,
// which on a shared machine is CPU that the servers get to use. It has no
// metadata, compression, deadlines, name resolution or retries.
package rawgrpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// redialAfter is how long calls fail at once after a connection has broken.
const redialAfter = 500 * time.Millisecond

// A Connector makes a connection to an address.
type Connector func(ctx context.Context, network, address string) (net.Conn, error)

// Conn is one connection to one server, made when first used and again after
// it breaks. Errors are gRPC statuses, or a context's.
type Conn struct {
	// Connect, if set before the first use, replaces TCP and TLS.
	Connect Connector
	// Queued, if set likewise, is told how long each handshake waited for this process's own processors.
	Queued func(time.Duration)

	address string
	secure  *tls.Config

	mutex  sync.Mutex
	link   *link
	closed bool
}

// New returns a connection to host:port. It is plain text if secure is nil.
func New(address string, secure *tls.Config) *Conn {
	if secure != nil {
		secure = secure.Clone()
		secure.NextProtos = []string{"h2"}
		if secure.ServerName == "" {
			secure.ServerName, _, _ = net.SplitHostPort(address) // a bad one fails the dial
		}
	}
	return &Conn{address: address, secure: secure}
}

func (c *Conn) current() *link {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link == nil || !c.closed && c.link.brokenFor() > redialAfter {
		c.link = c.newLink()
	}
	return c.link
}

// Dial starts to connect, unless that has been done.
func (c *Conn) Dial() { c.current() }

// Await dials, and returns when the server has answered in HTTP/2.
func (c *Conn) Await(ctx context.Context) error {
	l := c.current()
	select {
	case <-l.greeted:
		return nil
	case <-l.ctx.Done():
		return l.err // set once, before that
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Redial breaks the connection, which fails its calls, and starts to make another at once.
func (c *Conn) Redial() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link != nil && !c.closed {
		c.link.fail(errors.New("reconnecting"))
		c.link = c.newLink()
	}
}

// Down reports whether a call would fail at once.
func (c *Conn) Down() bool { return c.current().brokenFor() > 0 }

// Answers reports whether the connection works, and the server has been heard since the last message was sent. It never dials.
func (c *Conn) Answers() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.link != nil && c.link.brokenFor() == 0 && c.link.answers.Load()
}

// Close fails every call, now and later.
func (c *Conn) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed = true; c.link == nil {
		c.link = idleLink(c.address, c.secure)
	}
	c.link.fail(errors.New("closed"))
}

// Invoke makes a unary call.
func (c *Conn) Invoke(ctx context.Context, method string, request, reply proto.Message) error {
	var received []byte
	s := c.Open(method, func(message []byte) { received = message })
	if err := s.send(ctx, request, true); err != nil {
		return err
	}
	if err := s.Wait(ctx); err != nil {
		return err
	}
	if received == nil {
		return errors.New("the call ended without a reply")
	}
	return proto.Unmarshal(received, reply)
}

// Open makes a stream, which the server hears of with its first message. It
// hands each of the server's messages to deliver, which must neither block nor
// use the connection, and which is not called once the stream has ended.
func (c *Conn) Open(method string, deliver func(message []byte)) *Stream {
	return &Stream{link: c.current(), method: method, deliver: deliver, done: make(chan struct{})}
}
