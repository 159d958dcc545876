package watch

import (
	"math"
	"testing"
	"time"
)

func TestAPollVisitsFewIdleStreams(t *testing.T) {
	tell(t, func(s *fixture) {
		const streams = 500
		for i := range streams {
			stream := s.openFrom(byte(i))
			defer stream.Close()
			s.create(stream, Spec{Key: keyA})
			go func() { _, _ = stream.Next() }()
			time.Sleep(progressInterval / streams)
		}
		for range 2 * rotaSlots {
			time.Sleep(pollInterval)
			s.damage(func() {
				if visited := len(s.broker.restless) + len(s.broker.debtors); visited > streams/10 {
					s.Fatalf("a poll visits %d streams and shares", visited)
				}
			})
		}
	})
}

func TestAStreamThatThePollsHaveLostIsFoundAgain(t *testing.T) {
	for name, damage := range map[string]func(*Stream){
		"rota":   func(s *Stream) { s.broker.rota = rota{served: math.MaxInt64} },
		"slot":   func(s *Stream) { s.slot ^= 1 << 30 },
		"place":  func(s *Stream) { s.place = math.MaxUint },
		"closed": func(s *Stream) { s.closed = true },
		"census": func(s *Stream) { s.broker.rota, s.broker.uncounted = rota{}, math.MaxUint },
		"behind": func(s *Stream) {
			s.watchers[0].oweHistory(1, s.broker.index+1)
			s.broker.restless = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA, Progress: true})
				s.expect(Progress)
				s.damage(func() { damage(s.stream) })
				for range 3 {
					began := time.Now()
					if s.expect(Progress); time.Since(began) > 2*progressInterval+time.Second {
						s.Errorf("progress came after %v", time.Since(began))
					}
				}
			})
		})
	}
}
