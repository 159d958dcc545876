package server

import (
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// sameTime is how far apart the readings of equal clocks can be, since the peers' come with their heartbeats.
const sameTime = 2 * time.Second

// groupClock gives audit trails their time. It runs on from the node's last view by the monotonic
// clock, so it is not misled by a step of this machine's clock, or by a pause.
type groupClock struct{ last atomic.Pointer[clockReading] }

type clockReading struct {
	taken, median  time.Time
	earlier, later time.Duration
}

// set takes a view, whose peers' readings may be stale.
func (c *groupClock) set(view *consensus.View, now time.Time, stale bool) {
	if view.Latest == 0 || stale && c.last.Load() != nil {
		return
	}
	round := func(reading protocol.Time, to time.Time) time.Time {
		if exact := time.UnixMicro(int64(reading)); exact.Sub(to).Abs() > sameTime {
			return exact
		}
		return to
	}
	median := round(view.Clock, now)
	c.last.Store(&clockReading{now, median, median.Sub(round(view.Earliest, median)), round(view.Latest, median).Sub(median)})
}

// label returns nil until a majority has been heard.
func (c *groupClock) label() *pb.AuditLabel {
	last := c.last.Load()
	if last == nil {
		return nil
	}
	return &pb.AuditLabel{Millis: last.median.Add(time.Since(last.taken)).UnixMilli(), Earlier: last.earlier.Milliseconds(), Later: last.later.Milliseconds()}
}
