package listener

import (
	"net"
	"testing"
)

// BenchmarkLookAtSockets is one look at 10,000 idle descriptors.
func BenchmarkLookAtSockets(b *testing.B) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for range 5000 {
		for _, conn := range []net.Conn{must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())} {
			b.Cleanup(func() { conn.Close() })
		}
	}
	look := lookAtSockets(listener.Addr(), func(int) bool { return false })
	for b.Loop() {
		look()
	}
}
