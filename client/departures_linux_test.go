package client

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// The kernel takes a whole request at once, so only its queue shows that the link is still carrying it.
func TestBytesThatTheKernelHoldsAreStillLeaving(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	replica, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()

	var d departures
	d.attach(socket)
	// The replica does not read yet, so its buffer fills, and then the client's.
	for full := false; !full; {
		socket.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		n, err := socket.Write(make([]byte, 1<<20))
		if d.wrote(n); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		full = err != nil && d.written > 1<<20 || n == 0 && unacknowledged(socket) > 0
	}
	now := time.Now()
	for range 2 {
		d.look(nil, now)
		now = now.Add(lateAfter)
	}
	for read := 0; !d.underWay(now); read += stepBytes {
		if _, err := io.CopyN(io.Discard, replica, int64(min(stepBytes, d.written-read))); err != nil || read >= d.written {
			t.Fatalf("all %d bytes have arrived, and none was seen leaving: %v", d.written, err)
		}
		now = now.Add(longestSleep)
		d.look(nil, now)
	}
}
