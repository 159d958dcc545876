package transport

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

func TestTheKernelBearsLossAndGoesBack(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	set, conn := poll.NewSet(func() {}), poll.Wrap(raw)
	defer set.Close()
	if _, err := raw.Write([]byte{1}); errors.Join(err, set.Add(conn)) != nil {
		t.Fatal("the socket cannot be used")
	}
	defer conn.Remove()
	settings := func() (congestion string, resend int) {
		_ = conn.Control(func(fd uintptr) {
			congestion, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			resend, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		})
		return congestion, resend
	}
	socket := &tuned{control: conn.Control}
	if sent, _ := socket.packets(); sent == 0 {
		t.Error("the packet was not counted")
	}
	usual, usualWait := settings()
	socket.bearLoss(true)
	during, wait := settings()
	socket.bearLoss(false)
	if after, afterWait := settings(); after != usual || afterWait != usualWait {
		t.Errorf("it began with %s and %d µs, and ended with %s and %d", usual, usualWait, after, afterWait)
	}
	if wait > int(lossyResend.Microseconds()) { // it is zero where the kernel is too old
		t.Errorf("it waited %d µs", wait)
	}
	if _ = conn.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }); err == nil && during != "bbr" {
		t.Errorf("it used %s, though BBR is allowed", during)
	}
}
