package access

import (
	"crypto/ecdsa"
	"io"
	"net"
	"testing"
)

func TestFloodOfStrangersEvictsOnlyItsOwnSource(t *testing.T) {
	ctl := New(Config{Authority: new(ecdsa.PublicKey), Limits: Limits{Connections: 64}})
	enter := func(ip net.IP) *Caller { return ctl.Enter(io.NopCloser(nil), &net.TCPAddr{IP: ip}, 0) }
	honest := enter(net.IPv4(192, 0, 2, 1))
	for i := range 250 {
		ip := net.ParseIP("2001:db8::")
		ip[15] = byte(i) // one host, with many addresses
		enter(ip)
	}
	if honest.Closed() || ctl.Held().Connections > 64 {
		t.Errorf("closed: %v; %d connections", honest.Closed(), ctl.Held().Connections)
	}
}
