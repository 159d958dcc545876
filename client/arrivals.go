package client

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
)

// arrivals tells a thin or far link from a silent replica. gRPC shows only whole messages, and a
// large one can take longer than any patience, so this looks at a connection's bytes.
type arrivals struct {
	mutex sync.Mutex
	// first and last are when any byte came.
	first, last time.Time
	// partial is about how many bytes belong to messages that are not whole yet. It was mark at grew,
	// unless it has fallen since.
	partial, mark int
	grew          time.Time
	// relayed is when a gateway last said that a large message was crossing its own link.
	relayed time.Time
}

const (
	// A message is under way if it has grown by stepBytes within stepTime.
	stepBytes, stepTime = 4 << 10, 2 * time.Second
	// framing is more than HTTP/2 and TLS add to a small message.
	framing = 256
	// An HTTP/2 frame has a header of frameHeader bytes. gRPC cuts a message into frames of fullFrame.
	frameHeader, fullFrame = 9, 16 << 10
)

func (a *arrivals) read(bytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.last = time.Now(); a.first.IsZero() {
		a.first = a.last
	}
	if a.partial += bytes; a.partial >= a.mark+stepBytes {
		a.mark, a.grew = a.partial, a.last
	}
}

// whole is told the size of each message. It errs on the side of nothing being under way.
func (a *arrivals) whole(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.partial = max(a.partial-size-size/16-framing, 0)
	a.mark = min(a.mark, a.partial)
}

func (a *arrivals) relay(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.relayed = now
}

// underWay reports whether a large message is arriving.
func (a *arrivals) underWay(now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.partial >= stepBytes && now.Sub(a.grew) < stepTime || now.Sub(a.relayed) < stepTime
}

// within reports whether any byte has come lately.
func (a *arrivals) within(age time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.last) < age
}

func (a *arrivals) beganWithin(age time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.first) < age
}

// observed credentials report a socket's bytes, those of the handshake too.
type observed struct {
	credentials.TransportCredentials
	arrivals   *arrivals
	departures *departures
	// stranger is told of a replica whose certificate is of another authority.
	stranger func()
}

func (o observed) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	o.departures.attach(socket)
	plain, info, err := o.TransportCredentials.ClientHandshake(ctx, authority, observedSocket{socket, o.arrivals, o.departures})
	if err != nil {
		if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
			o.stranger()
		}
		return nil, nil, err
	}
	return &framedSocket{Conn: plain, arrivals: o.arrivals}, info, nil
}

func (o observed) Clone() credentials.TransportCredentials {
	return observed{o.TransportCredentials.Clone(), o.arrivals, o.departures, o.stranger}
}

type observedSocket struct {
	net.Conn
	arrivals   *arrivals
	departures *departures
}

func (s observedSocket) Write(data []byte) (int, error) {
	n, err := s.Conn.Write(data)
	s.departures.wrote(n)
	return n, err
}

func (s observedSocket) Read(buffer []byte) (int, error) {
	n, err := s.Conn.Read(buffer)
	if n > 0 {
		s.arrivals.read(n)
	}
	return n, err
}

// framedSocket finds the ends of messages in what TLS has decrypted. Their readers cannot tell of
// them: whole messages wait in gRPC for as long as a watch's loop is behind.
type framedSocket struct {
	net.Conn
	arrivals *arrivals
	// header is the current frame's, of which got bytes have come, counting the header's.
	header [frameHeader]byte
	got    int
	// full is the bytes of the full frames since a large message last ended, and stream the last one's.
	full   int
	stream uint32
}

func (s *framedSocket) Read(buffer []byte) (int, error) {
	n, err := s.Conn.Read(buffer)
	for rest := buffer[:n]; len(rest) > 0; {
		if s.got < frameHeader {
			copied := copy(s.header[s.got:], rest)
			if s.got, rest = s.got+copied, rest[copied:]; s.got < frameHeader {
				break
			}
		}
		size := int(binary.BigEndian.Uint32(s.header[:]) >> 8)
		taken := min(frameHeader+size-s.got, len(rest))
		if s.got, rest = s.got+taken, rest[taken:]; s.got == frameHeader+size {
			s.got = 0
			s.frame(binary.BigEndian.Uint32(s.header[5:]), size)
		}
	}
	return n, err
}

// frame takes any but a full one for the end of a message. Of two large messages that arrive
// together, the second seems to begin again when the first ends.
func (s *framedSocket) frame(stream uint32, size int) {
	if size == fullFrame {
		s.full, s.stream = s.full+size, stream
		return
	}
	if stream == s.stream {
		size, s.full = size+s.full, 0
	}
	s.arrivals.whole(size)
}
