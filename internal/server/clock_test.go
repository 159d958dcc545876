package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestAuditedWritesGetTheGroupsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock groupClock
		if clock.set(&consensus.View{Clock: 1}, time.Now(), false); clock.label() != nil {
			t.Error("it knows the time without a majority")
		}
		const hour, beat = time.Hour, 200 * time.Millisecond
		// The earliest, the median and the latest, from this machine's clock.
		type offsets [3]time.Duration
		for _, c := range []struct {
			name       string
			view, want offsets
			stale      bool
		}{
			{name: "all agree", view: offsets{-beat, -beat / 2, 0}},
			{name: "its own is slow", view: offsets{hour, hour, hour}, want: offsets{hour, hour, hour}},
			{name: "it has been paused", view: offsets{0, 0, 0}, want: offsets{hour, hour, hour}, stale: true},
			{name: "its own is fast, in a bare majority", view: offsets{-hour - beat, -hour, 0}, want: offsets{-hour, -hour, 0}},
			{name: "another is slow, likewise", view: offsets{-hour, -beat, 0}, want: offsets{-hour, 0, 0}},
		} {
			at := func(i int) protocol.Time { return protocol.Time(time.Now().Add(c.view[i]).UnixMicro()) }
			clock.set(&consensus.View{Earliest: at(0), Clock: at(1), Latest: at(2)}, time.Now(), c.stale)
			time.Sleep(hour)
			label := clock.label()
			for i, got := range []int64{label.Earliest(), label.Millis, label.Latest()} {
				if off := time.Until(time.UnixMilli(got)); off != c.want[i] {
					t.Errorf("%s: time %d is off by %v", c.name, i, off)
				}
			}
		}
	})
}
