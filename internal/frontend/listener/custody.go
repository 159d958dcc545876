package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"hash/crc32"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A stock client neither sends a checksum nor checks one, and a message can lie in gRPC's buffers
// for as long as a slow link takes. So the meter sums a request as it comes from the socket, and
// a reply as it goes there, and the codec sums both at its own end. A request whose sums differ is
// refused. A reply whose sums differ ends the connection before its last byte leaves.
//
// The codec copies, and a sum of a copy that is already wrong proves nothing. So where a handler has
// a checksum of its own, the copy is made twice. The sum is of the first, the second is used, and the
// source of both is checked last. One flip cannot be in both copies unless it is in their source.

// guardedBytes is the size from which the messages of a single call are compared. A stream's replies
// are all compared.
const guardedBytes = access.GuardedBytes

var (
	errCorruptRequest = status.Error(codes.Unavailable, "keelhaul: the request was corrupted in this replica's memory, and was not executed")
	errCorruptReply   = corrupt.MemoryError("a reply changed while it waited to be sent")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A digest stands for a message and its prefix, or for as much of that as has passed.
type digest struct {
	size int
	sum  uint32
}

func (d *digest) add(data []byte) {
	d.size, d.sum = d.size+len(data), crc32.Update(d.sum, castagnoli, data)
}

func digestOf(message mem.BufferSlice) (d digest) {
	d.add(binary.BigEndian.AppendUint32([]byte{0}, uint32(message.Len())))
	for _, buffer := range message {
		d.add(buffer.ReadOnlyData())
	}
	return d
}

// custody is a tab's part in this.
type custody struct {
	request, leaving digest
	// due has the replies that are queued, of which the first is leaving.
	due []digest
	// foreseen is the checksum that the handler should give the request, or zero if that is unknown.
	foreseen checksum.Hash
	// intact, if set, checks what the next reply is made from.
	intact func() bool
}

// A Wrapper is an API whose handlers translate a request, and then give it a checksum.
type Wrapper interface {
	// Foresee returns the checksum that the handler would give a decoded message, or zero if it
	// does not say. Decoding into that message a second time must replace what it holds.
	Foresee(message any) checksum.Hash
}

// foresee decodes a request again, if an API has taken a checksum of the first copy.
func (c meteredCodec) foresee(data mem.BufferSlice, p *parcel) error {
	for _, api := range c.apis {
		if wrapper, ok := api.(Wrapper); ok {
			if p.foreseen = wrapper.Foresee(p.message); p.foreseen != (checksum.Hash{}) {
				return c.Codec.Unmarshal(data, p.message)
			}
		}
	}
	return nil
}

// Foresaw implements [access.Custodian].
func (m *meter) Foresaw(ctx context.Context, sum checksum.Hash) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	foreseen := m.tabs[streamID(ctx)].foreseen
	return foreseen == sum || foreseen == checksum.Hash{}
}

// CheckSource implements [access.Custodian].
func (m *meter) CheckSource(ctx context.Context, intact func() bool) {
	m.amend(streamID(ctx), func(t tab) tab {
		t.intact = intact
		return t
	})
}

// digestOfReply returns what an encoded reply must be when it leaves. If its source is damaged, that
// is something which it will not be: an error in its place might deny a write that has taken effect.
func (c meteredCodec) digestOfReply(m *meter, stream uint32, data mem.BufferSlice, message any) digest {
	reply := digestOf(data)
	if data.Len() < guardedBytes {
		return reply
	}
	m.mutex.Lock()
	intact := m.tabs[stream].intact
	m.mutex.Unlock()
	if intact != nil && (c.MarshalAgain(data, message) != nil || !intact()) {
		reply.sum = ^reply.sum
	}
	return reply
}

// sumArrivals needs the meter's mutex, and the tabs of the calls that begin in data.
func (m *meter) sumArrivals(data []byte) {
	for stream, part := range m.arriving.payloads(data) {
		if t, open := m.tabs[stream]; open && !t.lasting {
			t.request.add(part)
			m.tabs[stream] = t
		}
	}
}

// checkDepartures needs the meter's mutex.
func (m *meter) checkDepartures(data []byte) error {
	for stream, part := range m.departing.payloads(data) {
		for t := m.tabs[stream]; len(t.due) > 0 && len(part) > 0; m.tabs[stream] = t {
			size := min(len(part), max(t.due[0].size-t.leaving.size, 1))
			t.leaving.add(part[:size])
			if part = part[size:]; t.leaving.size < t.due[0].size {
				continue
			}
			if t.leaving != t.due[0] {
				return errCorruptReply
			}
			t.leaving, t.due = digest{}, t.due[1:]
		}
	}
	return nil
}

// guarding registers services so that the codec knows whose request or reply it has.
type guarding struct{ grpc.ServiceRegistrar }

func (g guarding) RegisterService(service *grpc.ServiceDesc, implementation any) {
	guarded := *service
	guarded.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		guarded.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			p := &parcel{ctx: ctx}
			reply, err := method.Handler(server, ctx, func(request any) error {
				p.message = request
				return cmp.Or(decode(p), p.checkRequest())
			}, interceptor)
			p.message = reply
			return p, err
		}
	}
	g.ServiceRegistrar.RegisterService(&guarded, implementation)
}

// A parcel is to a single call what an envelope is to a stream.
type parcel struct {
	ctx     context.Context
	message any
	// decoded is what a large request was, just after the codec had copied from it.
	decoded  digest
	foreseen checksum.Hash
}

func (p *parcel) meter() *meter { return access.AddressOf(p.ctx).Transport.(*meter) }

func (p *parcel) amend(change func(tab) tab) { p.meter().amend(streamID(p.ctx), change) }

func (p *parcel) checkRequest() (err error) {
	if p.decoded.size > 0 {
		p.amend(func(t tab) tab {
			// The sizes differ if the client pads its frames, or sends more than it should.
			if t.request.size == p.decoded.size && t.request != p.decoded {
				err = errCorruptRequest
			}
			t.foreseen = p.foreseen
			return t
		})
	}
	return err
}

func (c meteredCodec) expectReply(data mem.BufferSlice, p *parcel) {
	if data.Len() >= guardedBytes {
		reply := c.digestOfReply(p.meter(), streamID(p.ctx), data, p.message)
		p.amend(func(t tab) tab {
			t.due, t.intact = append(t.due, reply), nil
			return t
		})
	}
}

// A guardedConn does the same for replies in JSON. HTTP hands it a large reply at once, which then waits
// here for the link. So its end leaves only if the rest is still the same.
type guardedConn struct{ net.Conn }

// guardedEnd is more than any client can do without.
const guardedEnd = 64

// guardedTLS lets HTTP know of the TLS beneath it.
type guardedTLS struct{ guardedConn }

func (c guardedTLS) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

func guard(conn net.Conn) net.Conn {
	if _, secure := conn.(*tls.Conn); secure {
		return guardedTLS{guardedConn{conn}}
	}
	return guardedConn{conn}
}

func (c guardedConn) Write(data []byte) (int, error) {
	if len(data) < guardedBytes {
		return c.Conn.Write(data)
	}
	sum := crc32.Checksum(data, castagnoli)
	written, err := c.Conn.Write(data[:len(data)-guardedEnd])
	if err != nil {
		return written, err
	}
	if crc32.Checksum(data, castagnoli) != sum {
		c.Close()
		return written, errCorruptReply
	}
	end, err := c.Conn.Write(data[written:])
	return written + end, err
}

// CloseWrite lets HTTP finish an error before the rest of a request resets it.
func (c guardedConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}
