package watch

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// A unit of effort takes the state machine about 2 ms, and a read gets one unit for each
	// effortInterval that the previous read took. So history gets about half of the state machine's
	// time however long a round trip is, and delays writes by about one round trip.
	effortInterval = 5 * time.Millisecond
	// Planning a read, and handing it out, take about as long as a unit for each watchersPerUnit.
	watchersPerUnit = 1000
	// Where a unit takes longer than effortInterval, each read would earn a longer one. So the effort is
	// also cut to what fits in a round trip and briefRead.
	briefRead = 100 * time.Millisecond
	// If even one unit takes longer, the state machine gets as long for others, up to longestRest.
	longestRest = time.Second
)

// An effort says how much the state machine may do in one read of history.
//
// Restored: each read bounds the units, and the round trip by its own length.
type effort struct {
	units uint32
	// roundTrip is what a read took that had no work to do. It fades, so that it is measured again.
	roundTrip time.Duration
	// rested is when the next read may begin.
	rested time.Time
}

// adjust is told how long a read for some watchers took. It may call idleRead, to time that.
func (e *effort) adjust(took time.Duration, watchers int, idleRead func()) {
	if e.roundTrip = min(e.roundTrip-e.roundTrip/32, took); took > e.allowed() {
		began := time.Now()
		idleRead()
		e.roundTrip = time.Since(began)
	}
	e.restAfter(took)
	fitting := time.Duration(min(max(e.units, 1), kvapi.MaxHistoryEffort)) * e.allowed() / max(took, 1)
	e.units = uint32(min(1+took/effortInterval+time.Duration(watchers/watchersPerUnit), 1+fitting, kvapi.MaxHistoryEffort))
}

// failed is told of a read that got no answer, perhaps because it took too long.
func (e *effort) failed(took time.Duration) {
	e.units /= 4
	e.restAfter(took)
}

func (e *effort) allowed() time.Duration { return max(e.roundTrip, 0) + briefRead }

func (e *effort) restAfter(took time.Duration) { e.rested = time.Now().Add(took - e.allowed()) }

// rest is how long the next read must wait.
func (e *effort) rest() time.Duration { return min(time.Until(e.rested), longestRest) }
