package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of a roll call's wait for voters that are still checking their data.

// BootBesideAKilledVoter kills one replica's process and boots a minority, so that too few voters are left.
func (g *stage) BootBesideAKilledVoter() (killed *node, put *operation) {
	put = g.Put("feeder/7")
	g.ConvergesWithin(time.Second)
	cast := g.Cast()
	cast[0].kill()
	reboot(cast[1:g.majority()]...)
	g.Run(3 * time.Second)
	return cast[0], put
}

// The quicker disk races with the roll call. The slower one would always lose.
func TestAMinoritysBootAndARestartOpenNoEpoch(t *testing.T) {
	t.Parallel()
	delays := map[string]time.Duration{"200ms": 200 * time.Millisecond, "1s": time.Second}
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, delays, func(g *stage, delay time.Duration) {
				puts := g.Fill()
				killed, put := g.BootBesideAKilledVoter()
				killed.diskDelay = delay
				killed.start()
				g.Run(5 * time.Second)
				killed.diskDelay = g.nodes[(int(killed.seat)+1)%size].diskDelay
				g.ConvergesWithin(3 * time.Second)
				g.Reads(append(puts, put)...)
				g.KeptItsEpoch()
			})
		})
	}
}

// The voter has lost a record, and the answers to its fetches are lost for a time.
func TestARollCallWaitsForAVoterThatFetchesButNotForLong(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]time.Duration{"for 3s": 3 * time.Second, "for good": time.Hour}, func(g *stage, lost time.Duration) {
		killed, put := g.BootBesideAKilledVoter()
		g.Demand(killed.deface(put), "%v does not have %v on disk", killed, put)
		until := g.now + lost
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if is[*protocol.Fetched](message) && to == killed && g.now < until {
				return nil
			}
			return message
		}
		killed.start()
		g.Demand(g.RunUntil(11*time.Second, func() bool { return g.leader() != nil }), "there is no leader")
		g.network.tamper = nil
		g.ConvergesWithin(5 * time.Second)
		if g.Reads(put); lost < bound {
			g.KeptItsEpoch()
		} else {
			g.CalledTheRoll(1)
		}
	})
}
