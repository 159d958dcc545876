package dock

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
)

// Changes cross in order, and the heartbeats of all of a gateway's watches wait behind them. So they get only a moment of the link.
// What needs longer is left to history, which the gateway reads as fast as its link allows.

const (
	// Changes get feedPatience and patientTrips. They get twice that if half of them have left by then.
	feedPatience, patientTrips = 750 * time.Millisecond, 3
	// The feed takes its turns as a client of this name, which no real one has. The gateway's own reads have none.
	feedClient, ownClient = "the feed", ""
)

// A delivery is the pieces of a feed that are in the lane.
//
// Invariant: while size is set, the feed makes no further pieces.
// Restored: it ends within its time, and whatever was lost is a gap.
type delivery struct {
	// size is zero if there are none. The first of their entries came at since.
	size  int
	since time.Time
	// due counts the feed's barriers that await no later entry.
	due int
	// behind is set from a gap until changes are next sent.
	behind bool
}

// await takes a reply that has told the gateway of an index.
func (f *feed) await(index uint64, barrier *pb.Outcome) {
	f.awaited, f.barriers = index, append(f.barriers, barrier)
}

// advance gives the lane the next pieces once it has sent the last, and reports whether the feed needs a message now.
func (f *feed) advance(to *lane.Lane, caller *access.Caller, now time.Time) (urgent bool, _ error) {
	if f.size != 0 {
		patience, waited := feedPatience+patientTrips*to.RoundTrip(), now.Sub(f.since).Abs()
		if waited <= patience || waited <= 2*patience && to.Unsent(lane.Changes) <= f.size/2 {
			return false, nil
		}
		to.Drop(lane.Changes)
		f.skip()
	}
	urgent, err := f.sift(caller)
	f.due = len(f.barriers)
	switch changes := (&pb.Downward{Changes: f.pieces}); {
	case err != nil || !f.events && len(f.pieces) <= 1:
	case f.behind && to.Serves(ownClient): // It is reading history, and the next gap would make it read these again.
		f.skip()
		urgent = false
	case to.Passes(feedClient, changes.SizeVT(), now):
		f.behind = false
	default:
		parcel, _ := changes.MarshalVT() // the type cannot fail
		to.Send(lane.Changes, feedClient, parcel, now)
		f.pieces, f.size, f.behind = nil, len(parcel), false
		return false, nil
	}
	return urgent || f.due > 0, err
}

// skip leaves everything up to the latest piece to history.
func (f *feed) skip() {
	f.latest.First = f.latest.Last + 1
	f.pieces, f.events, f.size, f.behind = [][]byte{f.latest.AppendFooter(nil)}, false, 0, true
}

// take adds to a message all that waits for no further slice.
func (f *feed) take(out *pb.Downward, via *lane.Lane, from backend.Backend) {
	if f.size != 0 && via.Unsent(lane.Changes) > 0 {
		return
	}
	if f.events {
		out.Sealed = &pb.SealedIndex{Epoch: f.latest.Epoch, Index: f.latest.Last, Seal: from.Seal(f.latest.Epoch, f.latest.Last)}
	}
	due := min(max(f.due, 0), len(f.barriers))
	out.Outcomes, f.barriers = append(out.Outcomes, f.barriers[:due]...), f.barriers[due:]
	if out.Changes, f.pieces, f.events, f.size, f.due = f.pieces, nil, false, 0, 0; f.latest.Last >= f.awaited {
		f.awaited = 0
	}
}
