package listener

import (
	"context"
	"crypto/tls"
	"hash/crc32"
	"net"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

var (
	errCorruptRequest = corrupt.MemoryError("a request changed while it waited to be read")
	errCorruptReply   = corrupt.MemoryError("a reply changed while it waited to be sent")
)

// A guardedConn keeps a checksum of a reply in JSON. HTTP hands it a large reply at once, which then waits
// here for the link. So its end leaves only if the rest is still the same.
type guardedConn struct {
	net.Conn
	// intact is what [access.Address.Guard] was last given.
	intact    atomic.Pointer[func() bool]
	arrivals  arrivals
	departure departure
	start     headStart
}

// guardedEnd is more than any client can do without. A write under guardedBytes is not worth two packets: see [socket.writeSmall].
const guardedEnd, guardedBytes = 64, 4 << 10

// guardedTLS lets HTTP know of the TLS beneath it.
type guardedTLS struct{ *guardedConn }

func (c guardedTLS) ConnectionState() tls.ConnectionState {
	return c.Conn.(*peekedTLS).ConnectionState()
}

func guard(conn net.Conn, s *socket) net.Conn {
	guarded, address := &guardedConn{Conn: conn}, &s.address
	address.Caller.SetEcho(func(ctx context.Context) error { return s.echo(ctx, guarded) })
	address.Guard = func(intact func() bool) { guarded.intact.Store(&intact) }
	address.Guard(nil)
	if _, secure := conn.(*peekedTLS); secure {
		return guardedTLS{guarded}
	}
	return guarded
}

func (c *guardedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.arrivals.add(buffer[:n])
	return n, err
}

func (c *guardedConn) Write(data []byte) (int, error) {
	sum := crc32.ChecksumIEEE(data)
	if c.departure.spoiledBy(data) {
		c.Close()
		return 0, errCorruptReply
	} else if len(data) < guardedBytes {
		return c.start.write(c.Conn, data)
	}
	written, err := c.start.write(c.Conn, data[:len(data)-guardedEnd])
	if err != nil {
		return written, err
	}
	if intact := *c.intact.Load(); crc32.ChecksumIEEE(data) != sum || intact != nil && !intact() {
		c.Close()
		return written, errCorruptReply
	}
	end, err := c.Conn.Write(data[written:])
	return written + end, err
}

// CloseWrite lets HTTP finish an error before the rest of a request resets it.
func (c *guardedConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}
