package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// grid draws scenes from every combination of capacities, waits, ages, stalls, clients and starting states.
func grid(stream uint64, finish func(s *scene, pick func(...int) int)) map[string]scene {
	scenes := map[string]scene{}
	for seed := range uint64(map[bool]int{true: 24, false: 150}[testing.Short()]) {
		random := rand.New(rand.NewPCG(stream, seed))
		pick := func(from ...int) int { return from[random.IntN(len(from))] }
		s := scene{
			seed: seed, peak: float64(pick(1, 3, 6)), peers: pick(0, 0, 2, 8), arrival: float64(pick(5, 10, 15)) / 100, clients: manner(pick(0, 1)),
			delay: pick(8, 25, 45), slower: pick(0, 0, 55, 90, 130, 170, 255, 325), age: pick(0, 5, 30, 60, 100), jitter: float64(pick(0, 5, 15)),
		}
		if pick(0, 1) == 0 {
			s.damaged = damaged(func() int {
				return pick(0, -1, math.MaxInt, math.MinInt, random.Int(), random.IntN(1<<14), int(random.Int64N(5e9)))
			})
		}
		finish(&s, pick)
		name := s
		name.damaged = nil
		scenes[fmt.Sprintf("%d %+v %v", seed, name, s.damaged != nil)] = s
	}
	return scenes
}

// bearable is a load under the capacity, of which jitter and stalls take their part. Hasty clients copy each late call, and a later one again.
func (s scene) bearable(percent int) float64 {
	load := float64(percent) / 100 * (1 - 3*s.jitter/1000 - float64(s.stall)/float64(max(s.stallEvery, 1)))
	if s.clients == hasty {
		return load / float64(min(1+((s.delay+s.slower)*5/4+int(3*s.jitter)+s.stall)/inTime, 3))
	}
	return load
}

func TestALoadUnderTheCapacityIsNotRefusedForLong(t *testing.T) {
	playAll(t, grid(3, func(s *scene, pick func(...int) int) {
		switch pick(0, 1, 2, 3, 4) {
		case 1:
			s.pause = pick(600, 1500, 2500, 5000)
		case 2:
			s.outage = pick(600, 1500, 2500, 5000)
		case 3:
			s.stall, s.stallEvery = 300, 3000
		case 4:
			s.stall, s.stallEvery = 600, 5000
		}
		s.load = s.bearable(pick(20, 50, 70, 90))
		s.usual = s.load
	}), func(t *testing.T, p *play) {
		from := sceneBegins + p.pause + p.outage + 5000
		if p.damaged == nil && p.pause+p.outage == 0 {
			from = 0
		}
		// A stall of 600 ms leaves a real queue, whose refusals may invite retries.
		if got := p.between(from, playEnds); got.refusals > 0 && p.stall < 600 || got.served < got.offered {
			t.Errorf("from %d ms on: %+v", from, got)
		}
	})
}

func TestEveryOverloadEnds(t *testing.T) {
	playAll(t, grid(4, func(s *scene, pick func(...int) int) {
		s.load, s.usual, s.hidden = float64(pick(105, 130, 200, 300))/100, s.bearable(pick(20, 50, 70, 80)), pick(0, 0, 0, 1) == 1
		if s.outage = pick(0, 0, 2500); s.hidden && s.clients == hasty { // Such a queue is kept too long for them.
			s.usual = min(s.usual, 0.25)
		}
	}), func(t *testing.T, p *play) {
		from := sceneEnds + 5000
		if p.hidden { // It is cut late, and may then stay long, with refusals that invite retries.
			from += 1500
		}
		if got := p.between(from, playEnds); got.refusals > 0 && !p.hidden || got.served < got.offered {
			t.Errorf("from %d ms on: %+v", from, got)
		}
	})
}

// Replicas' shares of the answers vary, so one takes a fall of its own for a sign that the group is only slow.
func TestKnownBugASharedQueueThatIsNotTimedOutlastsItsLoad(t *testing.T) {
	t.Parallel()
	var wrong error
	p := scene{seed: 51, peers: 8, peak: 3, load: 3, usual: 0.25, arrival: 0.1, delay: 8, slower: 325, hidden: true}.play()
	if got := p.between(sceneEnds+6500, playEnds); got.served < got.offered {
		wrong = fmt.Errorf("%.0f of %.0f calls are served", got.served, got.offered)
	}
	knownbug.Shows(t, wrong)
}
