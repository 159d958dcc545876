package config

import (
	"crypto/x509"
	"slices"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The manifest says who is in the group. The configuration's [[replicas]] only say where this replica finds some of them.

// Members returns the members, in the order of their seats.
func (c *Config) Members() []manifest.Member {
	members := slices.Clone(c.Manifest().Members)
	for i := range members {
		members[i].Addresses = c.AddressesOf(members[i])
	}
	return members
}

// Current returns where a seat's member is, or nothing if the seat is free.
func (c *Config) Current(seat int) Addresses {
	if member, found := c.Manifest().Member(protocol.Seat(seat)); found {
		return c.AddressesOf(member)
	}
	return Addresses{}
}

// AddressesOf prefers the configuration's addresses, which may be edited while the replica runs.
func (c *Config) AddressesOf(member manifest.Member) Addresses {
	name := member.Seat.String()
	in := func(replicas []Replica) Addresses {
		for _, r := range replicas {
			if r.Name == name && r.Tenure == member.Tenure {
				return r.Addresses
			}
		}
		return member.Addresses
	}
	if c.latest != nil && name != c.Name {
		if now := in(c.latest.Load().Replicas); now != in(c.loaded) {
			return now
		}
	}
	return in(c.Replicas)
}

// own returns this replica's entry in Replicas.
func (c *Config) own() Replica {
	return c.Replicas[slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.Name == c.Name })]
}

// founding returns manifest 0, as far as the configuration knows it.
func (c *Config) founding() *manifest.Manifest {
	m := &manifest.Manifest{Group: c.SiteName()}
	for _, r := range c.Replicas {
		if r.Tenure == "" {
			m.Members = append(m.Members, manifest.Member{Seat: protocol.Seat(SeatNamed(r.Name)), Addresses: r.Addresses})
		}
	}
	m.Founders = max(c.identity.founders, len(m.Members))
	return m
}

// SeatNamed returns the seat with a name such as r3, or -1.
func SeatNamed(name string) int {
	for seat := range protocol.MaxSeats {
		if nameOf(seat) == name {
			return seat
		}
	}
	return -1
}

// IsMember reports whether this replica knows that it is in the group.
func (c *Config) IsMember() bool {
	now := c.inForce()
	return !now.lost && now.manifest.Lists(protocol.Seat(c.Seat), c.Tenure)
}

// Removed reports whether this replica knows that it has left the group for good.
func (c *Config) Removed() bool { return c.Manifest().HasRemoved(protocol.Seat(c.Seat), c.Tenure) }

// peerRoll implements [transport.Roll].
type peerRoll struct{ *Config }

func (r peerRoll) Admission(peer *x509.Certificate) func() bool {
	id, err := identityIn(peer)
	return func() bool {
		return err == nil && id.group == r.Group && r.Manifest().Lists(protocol.Seat(id.seat), id.tenure)
	}
}

func (r peerRoll) Changed() bool { return r.Manifest().Number() > 0 }

func (r peerRoll) Offer(peer *x509.Certificate) []byte {
	if id, err := identityIn(peer); err == nil && id.group == r.Group {
		return r.Manifest().TextFor(protocol.Seat(id.seat), id.tenure)
	}
	return nil
}
