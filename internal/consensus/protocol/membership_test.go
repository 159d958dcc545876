package protocol

import (
	"slices"
	"testing"
)

func TestMajoritiesMeetAndOutliveAnyMinority(t *testing.T) {
	for size := 1; size <= MaxSeats; size++ {
		m := Founding(size)
		for set := range Seats(1 << MaxSeats) { // also with seats that are not members
			inside := len(slices.Collect((set & m.Seats()).Each()))
			if m.IsMajority(set) != (2*inside > size) || m.SparesMajority(set) != (inside <= m.Minority()) {
				t.Fatalf("of %d seats, %v is a majority: %t, and spares one: %t", size, set, m.IsMajority(set), m.SparesMajority(set))
			}
			var values [MaxSeats]int
			for seat := range set.Each() {
				values[seat] = 1
			}
			if got := ReachedByMajority(m, &values); (got == 1) != m.IsMajority(set) {
				t.Fatalf("of %d seats %v have reached 1, and a majority is said to have reached %d", size, set, got)
			}
		}
	}
}
