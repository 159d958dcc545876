package access

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
)

// SourceOf returns what counts as one machine among clients that have not shown a
// certificate: an IPv4 address, or an IPv6 /64, which a single host can have to itself.
func SourceOf(from net.Addr) netip.Prefix {
	address := netip.IPv4Unspecified()
	if tcp, ok := from.(*net.TCPAddr); ok && tcp.IP != nil {
		address = tcp.AddrPort().Addr().Unmap()
	}
	source, _ := address.Prefix(min(address.BitLen(), 64)) // the length is valid
	return source
}

// sortBySource reorders suspects so that each eviction takes from the source that has most
// connections left. A flood from one address then closes only its own handshakes.
func sortBySource(suspects []suspect) {
	behind := map[netip.Prefix]int{}
	for i := range slices.Backward(suspects) {
		s := &suspects[i]
		s.sameSource = behind[s.source]
		behind[s.source]++
	}
	slices.SortStableFunc(suspects, func(a, b suspect) int { return cmp.Compare(b.sameSource, a.sameSource) })
}
