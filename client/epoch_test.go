package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestAWatchAndALeaseGoOnAcrossRollCalls(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		notices := make(chan *EpochChange, 10)
		c := connect(t, g, func(config *Config) { config.OnEpoch = func(change *EpochChange) { notices <- change } })
		lease, err := c.KeepLease(t.Context(), 3*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		start := do(t, c, Get("k")).Stamp
		live, _ := follow(t.Context(), c, Key("k"), start)
		var written []Stamp
		for range 3 {
			written = append(written, do(t, c, Put("k", nil).WithLease(lease.ID())).Stamp)
			if got := await(t, live).Stamp; got != written[len(written)-1] {
				t.Fatalf("got %v, want the last of %v", got, written)
			}
			g.RollCall(0)
			if notice := await(t, notices); !notice.RollCall() || notice.FromLost() || !strings.Contains(notice.Error(), "kept all") {
				t.Fatalf("%v: %+v", notice, *notice)
			}
			time.Sleep(5 * time.Second)
		}
		for _, after := range []Stamp{start, {Index: start.Index}} {
			resumed, _ := follow(t.Context(), c, Key("k"), after)
			for _, want := range written {
				if got := await(t, resumed).Stamp; got != want {
					t.Fatalf("after %v: got %v, want %v", after, got, want)
				}
			}
		}
		if len(live) > 0 || lease.Err() != nil {
			t.Fatal(len(live), lease.Err())
		}
	})
}

func TestAWatchFromTheGapOfARollCallIsTold(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		kept, last := do(t, c, Put("k", nil)).Stamp, do(t, c, Put("k", nil)).Stamp
		lost := Stamp{last.Epoch, last.Index + 1}
		g.RollCall(1)
		for _, after := range []Stamp{last, {Index: last.Index}, lost} {
			_, ended := follow(t.Context(), c, Key("k"), after)
			change, _ := errors.AsType[*EpochChange](await(t, ended))
			if change == nil || !change.RollCall() || !change.MayHaveLost("k", change.From) || change.FromLost() != (after == lost) {
				t.Fatalf("after %v: %v", after, change)
			}
		}

		// A watch that is sent the gap's revisions by the new epoch knows that they were kept.
		changes, _ := follow(t.Context(), c, Key("k"), kept)
		if got := await(t, changes).Stamp; got != last {
			t.Fatalf("got %v, want %v", got, last)
		}
		g.RollCall(0)
		if want, got := do(t, c, Put("k", nil)).Stamp, await(t, changes).Stamp; got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestARollCallDoesNotTakeAWatchPastAnotherEpoch(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		before := do(t, c, Put("k", nil)).Stamp
		g.NewEpoch(false)
		g.RollCall(0)
		_, ended := follow(t.Context(), c, Key("k"), before)
		if change, _ := errors.AsType[*EpochChange](await(t, ended)); change == nil || change.RollCall() {
			t.Fatal(change)
		}
	})
}

func TestAChangeVouchesForNoEpochBeforeItsRecords(t *testing.T) {
	change := EpochChange{From: Stamp{2, 50}, To: Stamp{3, 90}, Epochs: []Epoch{{Opened: Stamp{3, 90}, Previous: Stamp{2, 50}}}}
	if !change.MayHaveLost("k", Stamp{1, 3}) {
		t.Error("it vouches for a write that epoch 2 may have lost")
	}
	if change.MayHaveLost("k", Stamp{2, 40}) {
		t.Error("it doubts a write that was kept")
	}
}
