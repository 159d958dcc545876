package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

func TestSkewIsToldOnceItLasts(t *testing.T) {
	now := time.Now()
	s := &server{config: newGroup(t, 1)[0].Config, events: newEventLog(slog.New(slog.DiscardHandler), now)}
	s.metrics = newMetrics(s)
	for _, step := range []struct {
		skew          time.Duration
		seconds, told int
	}{{time.Second, 10, 0}, {time.Hour, 1, 0}, {0, 1, 0}, {-time.Hour, 100, 1}, {0, 1, 1}, {time.Hour, 10, 2}} {
		for range step.seconds {
			now = now.Add(time.Second)
			s.watchClock(&consensus.View{ClockSkew: step.skew}, now)
		}
		if events, _ := s.events.recent(); len(events) != step.told {
			t.Fatalf("after %+v: %v", step, events)
		}
	}
}
