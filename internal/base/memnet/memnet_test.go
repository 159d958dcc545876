package memnet_test

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
)

func connect(t *testing.T, size int) (client, server net.Conn) {
	listener := memnet.Listen(size)
	defer listener.Close()
	accepted := make(chan net.Conn)
	go func() {
		conn, _ := listener.Accept()
		accepted <- conn
	}()
	client, err := listener.Dial(t.Context())
	if err != nil {
		t.Error(err)
	}
	return client, <-accepted
}

func TestAWriterWaitsForRoomAndItsBytesOutliveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := connect(t, 4)
		client.SetDeadline(time.Now().Add(time.Second))
		if written, err := client.Write([]byte("feeder")); written != 4 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes: %v", written, err)
		}
		client.SetDeadline(time.Time{})
		go func() {
			client.Write([]byte("er/7/open"))
			client.Close()
		}()
		if data, err := io.ReadAll(server); string(data) != "feeder/7/open" || err != nil {
			t.Errorf("read %q: %v", data, err)
		}
	})
}

// With gRPC's bufconn, this crashes the race detector.
func TestManyDialsAtOnceSetNoTimerThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialers sync.WaitGroup
		for range 16 {
			dialers.Go(func() {
				for range 500 {
					client, _ := connect(t, 4)
					client.SetReadDeadline(time.Now())
					if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
						t.Error(err)
					}
				}
			})
		}
		dialers.Wait()
	})
}
