package server

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus"
)

const (
	// maxSkew is far more than the age of the readings that replicas exchange.
	maxSkew = time.Minute
	// skewGrace lets a replica that wakes from a long pause hear fresh readings.
	skewGrace = 2 * time.Second
)

// lead is by how much a reserve's epochs are meant to be ahead of the clock.
func (s *server) lead() time.Duration {
	return time.Duration(s.config.Succession) * timeline.Lead * time.Second
}

// watchClock warns about a wrong clock, once each time that it goes wrong. Safety does not depend on
// clocks, but a new epoch takes its number from their median. If the whole group then loses its
// disks, only the clocks keep the next epoch's number higher.
func (s *server) watchClock(view *consensus.View, now time.Time) {
	var trouble string
	if epochLead := time.Unix(int64(timeline.Era(view.Confirmed.Epoch)), 0).Sub(now) - s.lead(); view.ClockSkew.Abs() > maxSkew {
		trouble = fmt.Sprint("its clock minus the group's median is ", view.ClockSkew.Round(time.Second))
	} else if epochLead > maxSkew {
		trouble = fmt.Sprint("the epoch is ahead of its clock by ", epochLead.Round(time.Second))
	}
	switch seen := &s.seen; {
	case trouble == "":
		seen.skewedSince, seen.skewLogged = time.Time{}, false
	case seen.skewedSince.IsZero():
		seen.skewedSince = now
	case !seen.skewLogged && now.Sub(seen.skewedSince).Abs() > skewGrace:
		seen.skewLogged = true
		s.metrics.events.WithLabelValues(kindSkew).Inc()
		s.events.emit(now, kindSkew, trouble)
	}
}
