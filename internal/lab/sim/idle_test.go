package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of a group that has nothing to do.

// awake takes the offer of a nap out of a heartbeat, so that links beat as in a group that has work.
func awake(message protocol.Message) protocol.Message {
	if beat, ok := message.(*protocol.Heartbeat); ok {
		copied := *beat
		copied.Naps = false
		return &copied
	}
	return message
}

// beatsIn counts the heartbeats that one replica sends to another.
func (g *stage) beatsIn(d time.Duration, from, to *node) (beats int) {
	g.network.tamper = func(sender, receiver *node, message protocol.Message) protocol.Message {
		if _, ok := message.(*protocol.Heartbeat); ok && sender == from && receiver == to {
			beats++
		}
		return message
	}
	g.Run(d)
	g.network.tamper = nil
	return beats
}

func TestIdleGroupBeatsSeldomAndKeepsItsLeader(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"all are up": 0, "four are dead": 4}, func(g *stage, dead int) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.CutOff(cast[9-dead:]...)
		g.Run(2 * time.Second)
		for _, pair := range [][2]*node{{cast[0], cast[1]}, {cast[1], cast[0]}, {cast[1], cast[2]}} {
			beats := g.beatsIn(10*time.Second, pair[0], pair[1])
			g.Demand(beats <= 60, "%v sent %v %d heartbeats in 10 s", pair[0], pair[1], beats)
		}
		g.Reads(put)
		g.ChangedLeader(0)
		g.Heal()
	})
}

func TestWriteThatFindsAnIdleLeaderDeadWaitsLittle(t *testing.T) {
	variants(t, nine, map[string]time.Duration{"at once": 0, "a little later": 110 * time.Millisecond, "later": time.Second}, func(g *stage, after time.Duration) {
		g.Put("feeder/7")
		g.Run(time.Second + g.between(0, 200*time.Millisecond))
		cast := g.Cast()
		g.CutOff(cast[0])
		g.Run(after)
		put := g.await(g.put(cast[1], "breaker/7"))
		g.Demand(put.ended-put.began < 300*time.Millisecond, "it took %v", put.ended-put.began)
		g.Heal()
	})
}

// A beat that is lost wakes the link, and the next comes before the leader is suspected.
func TestIdleGroupOutlivesLostBeats(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Put("feeder/7")
		count := 0
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if count++; count%7 == 0 {
				return nil
			}
			return message
		}
		g.Run(30 * time.Second)
		g.Heal()
		g.ChangedLeader(0)
	})
}
