package sim

import (
	"testing"
	"time"
)

// The blank replica stands for a reset. The absent voter returns in time to make that an ordinary election.
func TestBlankReplicaThatWinsAnElectionAdmitsItself(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/7")
		g.checker.strict, g.giveUpAfter = false, 15*time.Second
		g.reconfigure(func(n *node) { n.config.GiveUpAfter = g.giveUpAfter })
		g.Run(time.Second)
		s := newStorm(g.Group, losses)
		blank := g.nodes[0]
		s.runOnly(g.nodes[:2]...)
		s.spoil(wipe, blank)
		s.spoil(withoutBoot(loseData), g.nodes[1])
		g.Demand(s.cue(bound, func(n *node, mail any) bool { return n == blank && stands(mail) }), "%v does not stand", blank)
		s.runOnly(blank, g.nodes[2])
		g.Run(200 * time.Millisecond)
		s.runOnly(g.nodes...)
		g.ConvergesWithin(5 * time.Second)
		g.Demand(g.leader() == blank && g.resets() == 0, "%v leads, after %d resets", g.leader(), g.resets())
	})
}
