package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// A fullStream has one call. From then on, its client sends more whenever the next read might empty the socket.
type fullStream struct {
	*poll.Conn
	API
	client *wiretest.Client
	calls  chan *Call
	// ahead is how much has been sent and not read.
	ahead int
	begun bool
}

func (s *fullStream) Read(buffer []byte) (int, error) {
	const meaningless = 0xee
	for s.begun && s.ahead < 4*poll.ReadBytes && s.client.WriteRawFrame(meaningless, 0, 0, make([]byte, frameBytes)) == nil {
		s.ahead += frameHeader + frameBytes
	}
	for size, _ := s.Unread(); s.ahead >= 4*poll.ReadBytes && size <= poll.ReadBytes; size, _ = s.Unread() {
		time.Sleep(100 * time.Microsecond)
	}
	n, err := s.Conn.Read(buffer)
	s.ahead -= n
	return n, err
}

func (s *fullStream) Handlers() map[string]func(*Call) Handler {
	return map[string]func(*Call) Handler{quick: func(call *Call) Handler {
		s.begun = s.client.WritePing(true, [8]byte{}) == nil // so that there is a next read
		s.calls <- call
		return quickEcho{Call: call}
	}}
}

func TestAWriteIsHeardThoughItsConnectionStaysFull(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(t.Context(), wiretest.Patience)
	defer stop()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := wiretest.Greet(must(net.Dial("tcp", listener.Addr().String())))
	defer client.Conn.Close()
	client.Open(1, quick)
	accepted := must(listener.Accept())
	must(0, must(accepted.(*net.TCPConn).SyscallConn()).Control(func(socket uintptr) {
		for _, least := range []int{32 * poll.ReadBytes, 1} { // which widens the window further than SO_RCVBUF may
			must(0, unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVLOWAT, least))
		}
	}))
	s := &fullStream{Conn: poll.Wrap(accepted), API: new(scene), client: client, calls: make(chan *Call, 1)}
	server := New(Config{}, s)
	running.Go(func() { _ = server.Run(ctx) })
	server.Adopt(s.Conn, s, &access.Address{Caller: access.New(access.Config{}).Enter(s.Conn, s.RemoteAddr(), 0)})

	call := <-s.calls
	time.Sleep(2 * freshNews) // so that the first reads vouch for nothing
	for _, want := range []backend.Presence{backend.Unheard, backend.Waiting} {
		for ; call.Presence() != want; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("the client's presence never became", want)
			}
		}
	}
}
