package protocol

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"
)

// MaxSeats is the size of the largest group.
const MaxSeats = 12

// MaxManifests bounds the changes of a group's members, since a signer keeps keys for each.
const MaxManifests = 4096

// Membership says which seats make up a group under one manifest, and answers every question of quorum. Its standbys are in no count.
type Membership struct {
	manifest        uint16
	seats, standbys Seats
}

// Founding returns the membership with which a group of some size begins.
func Founding(size int) Membership { return Membership{seats: 1<<size - 1} }

// NewMembership returns the membership of a manifest.
func NewMembership(manifest uint16, voters, standbys Seats) Membership {
	const all = 1<<MaxSeats - 1
	return Membership{manifest, voters & all, standbys & all}
}

// Manifest returns the number of its manifest, which is 0 for the founding.
func (m Membership) Manifest() uint16 { return m.manifest }

// Seats returns the seats that vote.
func (m Membership) Seats() Seats { return m.seats }

// Everyone returns those and the standbys.
func (m Membership) Everyone() Seats { return m.seats | m.standbys }

func (m Membership) String() string {
	return fmt.Sprintf("number %d, with the voters %v and the standbys %v", m.manifest, m.seats, m.standbys)
}

// Size returns the number of seats.
func (m Membership) Size() int { return m.seats.Count() }

// Majority returns the smallest number of seats that is more than half of all.
func (m Membership) Majority() int { return m.Size()/2 + 1 }

// Minority returns the largest number of seats without which a majority remains. In a group of even size,
// half of the seats are neither a majority nor a minority.
func (m Membership) Minority() int { return m.Size() - m.Majority() }

// IsMajority reports whether a set holds a majority of the seats. Any two such sets share a seat.
func (m Membership) IsMajority(seats Seats) bool { return (seats & m.seats).Count() >= m.Majority() }

// SparesMajority reports whether a majority remains without a set.
func (m Membership) SparesMajority(without Seats) bool { return m.IsMajority(^without) }

// ReachedByMajority returns the highest value that a majority of the seats have reached, given each seat's.
func ReachedByMajority[T cmp.Ordered](m Membership, values *[MaxSeats]T) T {
	sorted := make([]T, 0, MaxSeats)
	for seat := range m.seats.Each() {
		sorted = append(sorted, values[seat])
	}
	slices.Sort(sorted)
	return sorted[m.Minority()]
}

// Seat is a replica's place in its group, from 0. A member that leaves frees its seat for another.
type Seat uint8

func (s Seat) String() string { return fmt.Sprintf("r%d", int(s)+1) }

// Seats is a set of seats.
type Seats uint16

// Has reports whether the set holds the seat.
func (s Seats) Has(seat Seat) bool { return s&(1<<seat) != 0 }

// With returns the set with the seat added.
func (s Seats) With(seat Seat) Seats { return s | 1<<seat }

// Without returns the set with the seat removed.
func (s Seats) Without(seat Seat) Seats { return s &^ (1 << seat) }

// Count returns the size of the set.
func (s Seats) Count() int { return bits.OnesCount16(uint16(s)) }

// Includes reports whether other is a subset of the set.
func (s Seats) Includes(other Seats) bool { return other&^s == 0 }

// Each yields the seats in order.
func (s Seats) Each() iter.Seq[Seat] {
	return func(yield func(Seat) bool) {
		for rest := s; rest != 0 && yield(Seat(bits.TrailingZeros16(uint16(rest)))); rest &= rest - 1 {
		}
	}
}

// Names returns the seats' names, in order.
func (s Seats) Names() (names []string) {
	for seat := range Seat(MaxSeats) {
		if s.Has(seat) {
			names = append(names, seat.String())
		}
	}
	return names
}

func (s Seats) String() string { return "{" + strings.Join(s.Names(), " ") + "}" }
