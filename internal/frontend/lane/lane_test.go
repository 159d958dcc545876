package lane

import (
	"bytes"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// The stories of whole links are in package remote.

// pass carries all that one end has to say, and returns the parcels that it has finished.
func pass(t *testing.T, from, to *Lane, now time.Time) (finished []uint64) {
	for slices, sent := from.Cut(now); slices != nil; slices, sent = from.Cut(now) {
		if _, err := to.Take(slices, now); err != nil {
			t.Fatal(err)
		}
		finished = append(finished, sent...)
	}
	return finished
}

func TestADroppedParcelLeavesBothEnds(t *testing.T) {
	for dropper := range 2 {
		var ends [2]Lane
		now, kept := time.Now(), bytes.Repeat([]byte("0123456789"), 10_000)
		ends[0].Send(2, "a", make([]byte, 1<<20), now)
		ends[0].Send(3, "a", kept, now)
		pass(t, &ends[0], &ends[1], now)
		ends[dropper].Drop(2)
		for range 20 {
			pass(t, &ends[1], &ends[0], now)
			pass(t, &ends[0], &ends[1], now)
		}
		got, _ := ends[1].Claim(3)
		if !bytes.Equal(got, kept) || ends[1].Held() != 0 || ends[0].Serves("a") || ends[1].Crossing(2, now) {
			t.Errorf("end %d dropped it: %d bytes came of the other, and %d are held", dropper, len(got), ends[1].Held())
		}
	}
}

func TestALostAcknowledgementStopsALaneOnlyForAWhile(t *testing.T) {
	var from, to Lane
	now := time.Now()
	from.Send(2, "a", make([]byte, firstWindow+Long), now)
	if pass(t, &from, &to, now) != nil || pass(t, &from, &to, now.Add(stalledAfter+time.Second)) == nil {
		t.Error("it did not wait, or it waited for ever")
	}
}

// A size costs its sender nothing, so it must cost the other end nothing.
func FuzzTake(f *testing.F) {
	var from Lane
	from.Send(2, "a", make([]byte, 3*Long), time.Now())
	first, _ := from.Cut(time.Now())
	f.Add(first.Body, uint64(1), int64(0))
	f.Add([]byte{2, 0xff, 0xff, 0xff, 0xff, 7, 0, 1, 'x'}, ^uint64(0), int64(-1<<63))
	f.Fuzz(func(t *testing.T, body []byte, taken uint64, takenAt int64) {
		var l Lane
		now := time.Now()
		l.Send(2, "a", make([]byte, 2*firstWindow), now)
		l.Cut(now)
		l.Take(&pb.Slices{Body: body, Number: 1, Taken: taken, TakenAt: takenAt}, now)
		if next, _ := l.Cut(now); l.Held() > parcelBytes*len(body) || len(next.GetBody()) > firstWindow {
			t.Errorf("%d bytes made it hold %d, and send %d", len(body), l.Held(), len(next.GetBody()))
		}
	})
}

// The link is as wide as anybody wants, and one end gets a processor only every 100 ms.
func TestAProcessThatIsLateDoesNotPassForAThinLink(t *testing.T) {
	const stall = 100 * time.Millisecond
	for late := range 2 {
		var ends [2]Lane
		now := time.Now()
		ends[0].Probe()
		for range 3 {
			pass(t, &ends[0], &ends[1], now)
			pass(t, &ends[1], &ends[0], now)
		}
		ends[0].Send(2, "a", make([]byte, 1<<20), now)
		for range 10 {
			var held []*pb.Slices
			for slices, _ := ends[0].Cut(now); slices != nil; slices, _ = ends[0].Cut(now) {
				held = append(held, slices)
			}
			now = now.Add(stall)
			ends[late].Late(stall, now)
			for _, slices := range held {
				if _, err := ends[1].Take(slices, now); err != nil {
					t.Fatal(err)
				}
			}
			pass(t, &ends[1], &ends[0], now)
		}
		if unsent := ends[0].Unsent(2); unsent > 0 {
			t.Errorf("with end %d late, %d bytes have yet to leave", late, unsent)
		}
	}
}
