package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const day, today = 24 * 3600, 1_800_000_000

func TestEraThatIsAheadMovesWithTheClock(t *testing.T) {
	first := erasFrom(today+day, today).next
	for waited := uint64(1); waited < 3600; waited++ {
		onOldDisks := erasFrom(today+day, today+waited).next
		onNewDisks := erasFrom(first+1, today+waited).next
		if onOldDisks != first+waited || onNewDisks != onOldDisks {
			t.Fatalf("%d s after era %d come %d on old disks and %d on new", waited, first, onOldDisks, onNewDisks)
		}
	}
}

func TestLeadIsRoundedOnceAndWithinBounds(t *testing.T) {
	for lead := uint64(0); lead < 1<<33; lead += lead/50 + 1 {
		eras := erasFrom(today+lead, today)
		earliest, next, latest := eras.earliest, eras.next, eras.latest
		if earliest != today+lead || next < earliest || next > latest || latest-earliest > min(lead/4, longestStep) || next-today > max(lead, longestRoundedLead) {
			t.Errorf("a lead of %d gives %d, %d and %d", lead, earliest-today, next-today, latest-today)
		}
		// The next candidate's clock is behind.
		if again := erasFrom(next+1, today-2).next; next > earliest && again != next+1 {
			t.Errorf("a lead of %d became %d, and then %d", lead, next-today, again-today)
		}
	}
}

func TestClockThatIsNotSetAddsNoLead(t *testing.T) {
	if next := erasFrom(today, Built.Seconds()).next; next != today {
		t.Errorf("it asks for %d more than it must", next-today)
	}
}
