package rawgrpc

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"
)

// turns lets only a few handshakes compute at once. Real clients have processors of their own. Here thousands
// of handshakes would fill the scheduler's queue, and hold up the calls of clients who have lost nothing.
var turns = make(chan struct{}, runtime.GOMAXPROCS(0))

// door lets one newcomer at a time wait for a turn.
var door = make(chan struct{}, 1)

// AwaitRoom waits behind the handshakes that have begun, and returns how long that took. A wave that calls it before it
// dials does not take all its first steps before any second one, which would have the server time them all out.
func AwaitRoom() time.Duration {
	began := time.Now()
	door <- struct{}{}
	turns <- struct{}{}
	<-turns
	<-door
	return time.Since(began)
}

// shaking is a socket whose handshake gives up its turn while it waits for the server.
type shaking struct {
	net.Conn
	// done is set before any other goroutine has the socket.
	done   bool
	queued time.Duration
}

func (s *shaking) takeTurn() {
	began := time.Now()
	turns <- struct{}{}
	s.queued += time.Since(began)
}

func (s *shaking) Read(into []byte) (int, error) {
	if !s.done {
		<-turns
		defer s.takeTurn()
	}
	return s.Conn.Read(into)
}

// dial makes the connection with TCP and, unless it is plain text, TLS.
func (c *Conn) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := (&net.Dialer{Control: prepare}).DialContext(ctx, network, address)
	if err != nil || c.secure == nil {
		return socket, err
	}
	s := &shaking{Conn: socket}
	secured := tls.Client(s, c.secure)
	s.takeTurn()
	err = secured.HandshakeContext(ctx)
	<-turns
	if s.done = true; c.Queued != nil {
		c.Queued(s.queued)
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return secured, nil
}
