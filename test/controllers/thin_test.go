//go:build controllers

package controllers

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// thinLink is a relay whose connections share so many bytes a second, both ways. What it has not carried stays with the sender.
type thinLink struct {
	rate    time.Duration
	turn    sync.Mutex
	carried atomic.Int64
}

func (l *thinLink) start(t *testing.T, replica string) string {
	small := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048) })
	}}
	listener, err := small.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go l.relay(near, replica)
		}
	}()
	return listener.Addr().String()
}

func (l *thinLink) relay(near net.Conn, replica string) {
	defer near.Close()
	far, err := net.Dial("tcp", replica)
	if err != nil {
		return
	}
	defer far.Close()
	go l.carry(far, near)
	l.carry(near, far)
}

func (l *thinLink) carry(from, to net.Conn) {
	for buffer := make([]byte, 800); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		l.turn.Lock()
		time.Sleep(time.Duration(size) * time.Second / l.rate)
		l.turn.Unlock()
		l.carried.Add(int64(size))
		to.Write(buffer[:size])
	}
}

func TestANumberedWriteCrossesAThinLinkOnce(t *testing.T) {
	play(t, func(s *scene, _ *driver) {
		if s.language == "go" {
			s.Skip("Go copies calls, and has its own tests of that")
		}
		const size = 100_000
		link := thinLink{rate: 16_000}
		c := s.drive(s.environment("client", []string{link.start(s.T, s.Endpoints()[0])}), 25*time.Second)
		c.want("put k "+strings.Repeat("x", size)+" 1", "ok")
		if carried := link.carried.Load(); carried > size*3/2 { // C sends it in base64.
			s.Errorf("%d bytes crossed", carried)
		}
	})
}

// After its first 128 KB, a replica's records of TLS have 16 KB, which here take longer than a silent replica is given.
func TestASnapshotCrossesAThinLinkOnce(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		if s.language == "go" || s.language == "c-armhf" {
			s.Skip("Go has its own tests of that, and the emulator tells nothing of a socket")
		}
		const size = 130_000 // which is 173,000 in base64
		s.put("k", strings.Repeat("\xff", size))
		link := thinLink{rate: 8_000}
		c := s.drive(s.environment("client", []string{link.start(s.T, s.Endpoints()[0])}), patience)
		c.want("watch k", "ok")
		c.hears("snapshot k=" + strings.Repeat("%FF", size))
		if carried := link.carried.Load(); carried > size*3/2 {
			s.Errorf("%d bytes crossed", carried)
		}
	})
}
