package rpc

import (
	"math"
	"slices"
	"testing"
	"time"
)

// A pulseLog is a handler that notes when its pulses come.
type pulseLog struct {
	quickEcho
	times []time.Time
}

func (p *pulseLog) Step() {
	if p.Pulsed() {
		p.times = append(p.times, time.Now())
	}
	p.quickEcho.Step()
}

func (s *scene) openPulsing(stream uint32) *pulseLog {
	log := new(pulseLog)
	s.Open(stream, quick)
	s.inside(func(c *conn) {
		call := c.calls[stream]
		log.quickEcho, call.handler = quickEcho{call, s}, log
		call.StartPulse()
	})
	return log
}

// pulsesIn returns the times of the pulses that each call has in so many seconds from now.
func (s *scene) pulsesIn(seconds time.Duration, logs ...*pulseLog) (times [][]time.Time) {
	s.inside(func(*conn) {
		for _, log := range logs {
			log.times = nil
		}
	})
	time.Sleep(seconds * time.Second)
	s.inside(func(*conn) {
		for _, log := range logs {
			times = append(times, log.times)
		}
	})
	return times
}

func (s *scene) expectEachSecond(times []time.Time, count int) {
	s.Helper()
	for i := 1; i < len(times); i++ {
		if gap := times[i].Sub(times[i-1]); (gap - time.Second).Abs() > phaseInterval {
			s.Errorf("%v passed between two pulses", gap)
		}
	}
	// A pulse may be up to an interval late, and so fall on either side of an end of the span.
	if len(times) < count-1 || len(times) > count+1 {
		s.Errorf("%d pulses came, want about %d", len(times), count)
	}
}

func TestAConnectionsCallsPulseTogetherOnceASecondUntilTheyEnd(t *testing.T) {
	play(t, func(s *scene) {
		first := s.openPulsing(1)
		time.Sleep(330 * time.Millisecond)
		times := s.pulsesIn(5, first, s.openPulsing(3))
		if s.expectEachSecond(times[0], 5); !slices.Equal(times[0], times[1]) {
			t.Error("the two calls have different phases:", times)
		}

		s.Send(1, nil, true)
		s.Send(3, nil, true)
		time.Sleep(2 * time.Second)
		s.inside(func(c *conn) {
			if p := &c.loop.pulses; p.timer != nil || len(p.calls[c.phase%phases]) > 0 {
				t.Error("the loop still pulses for calls that have ended")
			}
		})
		s.expectEachSecond(s.pulsesIn(5, s.openPulsing(5))[0], 5)
	})
}

func TestPulsesComeBackAfterDamage(t *testing.T) {
	for name, damage := range map[string]func(*pulses){
		"the sets are lost":       func(p *pulses) { clear(p.calls[:]) },
		"the timer has stopped":   func(p *pulses) { p.timer.Stop() },
		"the timer is lost":       func(p *pulses) { p.timer.Stop(); p.timer = nil },
		"the count is far ahead":  func(p *pulses) { p.served = math.MaxInt64 },
		"the count is far behind": func(p *pulses) { p.served = math.MinInt64 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				log := s.openPulsing(1)
				s.inside(func(c *conn) { damage(&c.loop.pulses) })
				time.Sleep(LookInterval + phaseInterval)
				s.expectEachSecond(s.pulsesIn(5, log)[0], 5)
			})
		})
	}
}
