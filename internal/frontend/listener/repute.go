package listener

import "net/netip"

// A repute is what earlier handshakes have shown of an address.
type repute int

const (
	// proven addresses have shown a good certificate, and failed ones have only ever failed to.
	proven repute = iota
	untried
	failed
	reputes
)

// remembered is how many addresses of each repute are kept. It is more than a fleet has.
const remembered = 1 << 15

// A record has the repute of each address. Strangers cannot push a proven one out of it.
//
// Restored: it decides only the order of handshakes, and an address's next good one proves it again.
type record [reputes]map[netip.Prefix]struct{}

func (r *record) of(address netip.Prefix) repute {
	for known, addresses := range r {
		if _, found := addresses[address]; found {
			return repute(known)
		}
	}
	return untried
}

func (r *record) note(address netip.Prefix, shown repute) {
	if known := r.of(address); known == proven || known == shown {
		return
	}
	if r[shown] == nil || len(r[shown]) >= remembered {
		r[shown] = map[netip.Prefix]struct{}{}
	}
	delete(r[failed], address)
	r[shown][address] = struct{}{}
}
