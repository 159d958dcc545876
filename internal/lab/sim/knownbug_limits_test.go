package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// The two cannot tell whose state is the wrong one.
func TestKnownBugABareMajorityWaitsForMemoryThatIsWrongAfterEachReplay(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.CutOff(cast[2])
		g.onMail = func(n *node, mail any) {
			if _, ok := mail.(protocol.Apply); ok && n == cast[1] {
				n.forgeState(func(s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
			}
		}
		g.checker.hurt = seatsOf(cast[1])
		g.Should(g.CommitsWithin(bound, cast[0]), "two of three are up and connected, and commit nothing within %v", bound)
		g.onMail = nil
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// Every replica loads its checkpoint and replays. Slow entries stand in for a large state.
func TestKnownBugSplitDigestsStallWrites(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := append(g.Fill(), g.PutMany(20)...), g.Cast()
		g.ForgeState(cast, func(i int, s *merkle.Store) { s.Delete([]byte("k" + puts[i].key)) })
		for _, n := range cast {
			n.toil.apply = 600 * time.Millisecond
		}
		var wrong error
		if !g.CommitsWithin(2*time.Second, cast[0]) {
			wrong = errors.New("nothing is confirmed for 2 s")
		}
		g.Demand(g.checker.notices[protocol.NoticeSplit] > 0, "nobody saw a split")
		knownbug.MayShow(g.t, wrong)
		for _, n := range cast {
			n.toil.apply = 0
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// The links are rougher than real ones: heartbeats wait in the same queue as the puts.
func TestKnownBugLargePutsOnThinLinksCostElections(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.ThinLinks(120 * time.Millisecond) // 1.5 MB at 100 Mbit/s
		through, puts := g.Cast()[1], make([]*operation, 32)
		for end := g.now + 10*time.Second; g.now < end && g.failure == nil; g.Run(protocol.TickInterval) {
			if i := slices.IndexFunc(puts, func(o *operation) bool { return o == nil || o.ended > 0 }); i >= 0 {
				puts[i] = g.put(through, keyName(i%keys))
			}
		}
		var wrong error
		if changes := g.checker.notices[protocol.NoticeElected] - g.elections; changes > 0 {
			wrong = fmt.Errorf("nothing has failed, and the leader has changed %d times", changes)
		}
		knownbug.MayShow(g.t, wrong)
		g.Heal()
	})
}
