package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Seated demands that a replica's vote counts by the leader's roster.
func (g *stage) Seated(n *node) {
	g.t.Helper()
	g.Run(time.Second)
	g.ConvergesWithin(3 * time.Second)
	mark := g.Mark(n)
	g.Demand(mark.Voter && g.Mark(g.leader()).Head.Roster[n.seat] == mark.Incarnation, "the vote of %v does not count", n.seat)
}

// A replica that has booted stands for a reset. The absent voter then returns, and the two voters elect it.
func TestLeaderThatWasElectedWithoutAVoteGetsOne(t *testing.T) {
	tell(t, Options{Replicas: 3, GiveUpAfter: 15 * time.Second}, func(g *stage) {
		put, booted := g.Put("feeder/7"), g.nodes[0]
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(g.nodes[2])
		g.PowerCycle(booted)
		g.Run(5 * time.Second)
		for mark, end := g.Mark(booted), g.now+bound; mark.Promise.Ballot.Round != 0; g.Run(100 * time.Microsecond) {
			g.Demand(g.now < end, "nobody stands for a reset")
		}
		g.CutOff(g.nodes[1])
		g.Run(300 * time.Millisecond)
		g.Heal()
		g.Seated(booted)
		g.Demand(g.leader() == booted, "another leads")
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestVoterThatTheRosterOmitsJoinsAfresh(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[0]
		g.ForgeMark(n, func(m *protocol.Mark) { m.Incarnation++ })
		g.Seated(n)
		g.KeptItsEpoch()
	})
}
