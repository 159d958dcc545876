package listener

import (
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func TestAnIdleClientIsHeardUntilItHangsUp(t *testing.T) {
	slow.Test(t)
	t.Run("by itself", func(t *testing.T) { testLine(t, func(*poll.Conn) {}) })
	t.Run("in the loop", func(t *testing.T) {
		set := poll.NewSet(func() {})
		defer set.Close()
		var polled *poll.Conn
		testLine(t, func(conn *poll.Conn) {
			if polled = conn; set.Add(conn) != nil {
				t.Fatal("the loop does not take it")
			}
		})
		polled.Remove()
	})
}

func testLine(t *testing.T, adopt func(*poll.Conn)) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.(*net.TCPConn).SetKeepAlive(false)
	conn, err := port.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetKeepAlive(false)
	l := &line{conn: poll.Wrap(conn)}
	adopt(l.conn)
	await := func(what string, holds func() bool) {
		for tries := 0; !holds(); tries++ {
			if time.Sleep(10 * time.Millisecond); tries > 3000 {
				t.Fatal("it never", what)
			}
		}
	}
	began := time.Now()
	await("answers a probe", func() bool { return l.Silence() < time.Since(began)-time.Second/2 })
	client.Close()
	await("has gone", func() bool { return l.Silence() > time.Hour })
}
