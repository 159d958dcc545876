package cluster

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCutHoldsBackOneDirectionUntilEveryCutIsMended(t *testing.T) {
	target, entrance := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	var out, back valve
	go relay(t.Context(), entrance, target.Addr().String(), &out, &back)
	near := must(net.Dial("tcp", entrance.Addr().String()))
	defer near.Close()
	far := must(target.Accept())
	defer far.Close()
	hears := func(c net.Conn, within time.Duration) bool {
		_ = c.SetReadDeadline(time.Now().Add(within))
		_, err := c.Read(make([]byte, 1))
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a cut must not end a connection: ", err)
		}
		return err == nil
	}

	first, second := out.cut(), out.cut()
	must(near.Write([]byte{1}))
	must(far.Write([]byte{2}))
	if !hears(near, time.Minute) {
		t.Fatal("the other direction was cut too")
	}
	if first(); hears(far, 100*time.Millisecond) {
		t.Fatal("a byte got through a cut")
	}
	if second(); !hears(far, time.Minute) {
		t.Fatal("the byte was never delivered")
	}
}
