package server

import (
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// twoStraggle is five replicas, of which the first and the leader straggle.
func twoStraggle() *consensus.View {
	return &consensus.View{Members: protocol.Founding(5), Willing: 0b11111, Straggling: 0b10001, Leader: protocol.Ballot{Era: 1, Seat: 4}}
}

func TestGroupInTroubleSendsNoBatchesToStragglersThatItCanSpare(t *testing.T) {
	view, calm := twoStraggle(), trouble{usual: time.Millisecond}
	if quick, slow := calm.spared(view, troubleLatency/2, 0), calm.spared(view, time.Second, 0); quick != 0 || slow != 0b00001 {
		t.Errorf("it spares %v while quick, and %v while slow", quick, slow)
	}
	if view.Willing = 0b10111; calm.spared(view, time.Second, 0) != 0 {
		t.Error("it spares a straggler that a majority needs")
	}
}

func TestGroupThatIsAlwaysSlowSendsStragglersEveryBatch(t *testing.T) {
	for _, least := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		for _, corrupt := range []time.Duration{0, math.MinInt64, math.MaxInt64} {
			state := trouble{corrupt, corrupt}
			for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
				latency := least + least*(now/time.Second%2)
				if state.spared(twoStraggle(), latency, now) != 0 && now > 15*time.Second {
					t.Fatalf("batches take %v to %v, and after %v a straggler still gets none", least, 2*least, now)
				}
			}
			if state.spared(twoStraggle(), 4*least, time.Minute) == 0 {
				t.Errorf("%v is no trouble after %v to %v", 4*least, least, 2*least)
			}
		}
	}
}
