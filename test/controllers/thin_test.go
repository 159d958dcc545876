//go:build controllers

package controllers

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// thinUplink is a relay whose connections share 128 kbit/s towards a replica. What it has not carried stays with the sender.
type thinUplink struct {
	turn    sync.Mutex
	carried atomic.Int64
}

func (u *thinUplink) start(t *testing.T, replica string) string {
	small := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048) })
	}}
	listener, err := small.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go u.relay(near, replica)
		}
	}()
	return listener.Addr().String()
}

func (u *thinUplink) relay(near net.Conn, replica string) {
	defer near.Close()
	far, err := net.Dial("tcp", replica)
	if err != nil {
		return
	}
	defer far.Close()
	go io.Copy(near, far)
	for buffer := make([]byte, 800); ; {
		size, err := near.Read(buffer)
		if err != nil {
			return
		}
		u.turn.Lock()
		time.Sleep(time.Duration(size) * time.Second / 16_000)
		u.turn.Unlock()
		u.carried.Add(int64(size))
		far.Write(buffer[:size])
	}
}

func TestANumberedWriteCrossesAThinLinkOnce(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		if s.language == "go" {
			s.Skip("Go copies calls, and has its own tests of that")
		}
		const size = 100_000
		var link thinUplink
		c := s.drive(s.environment("client", []string{link.start(s.T, s.Endpoints()[0])}), 25*time.Second)
		c.want("put k "+strings.Repeat("x", size)+" 1", "ok")
		if carried := link.carried.Load(); carried > size*3/2 { // C sends it in base64.
			s.Errorf("%d bytes went up", carried)
		}
	})
}
