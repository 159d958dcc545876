package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// order returns what `keelhaul go-on` would have a replica's server give its node now.
func (n *node) order(dead protocol.Seats) protocol.GoOn {
	n.group.checker.ordered = true
	return n.group.signer(n.seat).NewGoOn(dead, n.view().Impasse.Moment)
}

// keepOrdering is `keelhaul go-on` without its refusals, so that the nodes' own are tested. It runs until it is stopped.
func (g *Group) keepOrdering(dead protocol.Seats, to ...*node) (stop func()) {
	g.tell("run", "the operator declares %v dead", dead)
	stopped := false
	var next func()
	next = func() {
		if stopped {
			return
		}
		for _, n := range to {
			if n.running() && n.view().State == consensus.StateDoubt {
				n.deliver(replica.Consensus, n.order(dead))
			}
		}
		g.after(200*time.Millisecond, next)
	}
	next()
	return func() { stopped = true }
}

// orderAfterGrace declares replicas dead once a reset would have waited for them, until it is stopped.
func (g *Group) orderAfterGrace(dead []*node) (stop func()) {
	stopped, stopOrders := false, func() {}
	g.after(10*time.Second, func() {
		if !stopped {
			stopOrders = g.keepOrdering(seatsOf(dead...), g.nodes...)
		}
	})
	return func() { stopped = true; stopOrders() }
}

// goOn ends a doubt by an order, which further mishaps may disturb. The dead count as corrupt,
// and while that makes no majority, the epoch must keep everything as a roll call's does.
func (s *storm) goOn(dead []*node) {
	r := &s.checker
	if (r.hurt | seatsOf(dead...)).Count() > s.minority() {
		if 2*s.insaneClocks.Count() >= s.majority() {
			return // no storm corrupts a majority beside so many wrong clocks
		}
		r.strict, r.majorityWentBack = false, true
	}
	s.record("the operator goes on without the absent")
	r.declaredDead = seatsOf(dead...)
	r.hurt |= r.declaredDead
	defer s.keepOrdering(r.declaredDead, s.nodes...)()
	if s.chance(0.5) {
		s.calm, s.corruptions = false, nil
		s.blow(s.between(0, 2*time.Second))
		s.abate(dead)
	}
	if s.staysInDoubt() {
		s.fail("the group is in doubt despite an order: %s", s.describe())
	}
}

// disputesClocks reports whether the group says that it waits for its clocks to be set, and may: no majority with right clocks is present.
func (g *Group) disputesClocks() bool {
	const tolerance = 3 * protocol.Second
	right, says := 0, false
	for _, n := range g.nodes {
		if n.up() && !g.checker.away.Has(n.seat) {
			if says = says || n.view().Impasse.ClocksDisputed; n.clockOffset+tolerance <= 2*tolerance {
				right++
			}
		}
	}
	return says && right < g.majority()
}

// waitForDispute returns how long an epoch may wait because the present clocks are apart: by Lemma 9, a quarter
// longer than that. The group calls it a dispute only if that is beyond the grace.
func (g *Group) waitForDispute() time.Duration {
	var clocks []protocol.Time
	for _, n := range g.nodes {
		if n.up() {
			clocks = append(clocks, n.clock())
		}
	}
	if slices.Sort(clocks); len(clocks) < g.majority() {
		return 0
	}
	// The clocks that are left out of a majority delay nothing.
	apart := min(clocks[g.majority()-1]-clocks[(len(clocks)-1)/2], 8*protocol.Second)
	return time.Duration(apart) * time.Microsecond * 5 / 4
}

// staysInDoubt judges a group that is being ordered to go on, from the end of its faults.
func (g *Group) staysInDoubt() bool {
	led := func() bool { return g.leader() != nil }
	// A wait for the clocks counts from a start or from the loss of the leader, and both are past.
	began := g.now
	// Packets of the dead may still have been on their way, and each is a sign of life for 5 s.
	g.RunUntil(5*time.Second, led)
	latest := began + g.waitForDispute() + 3*time.Second
	if slices.ContainsFunc(g.nodes, func(n *node) bool { return n.up() && n.waitForClocks() > 0 }) {
		latest = began + clockGrace + 3*time.Second
	}
	_, inDoubt := g.converge()
	switch {
	case !inDoubt:
	case g.disputesClocks():
		g.tell("run", "the operator sets the clocks, as the command says")
		for _, n := range g.nodes {
			n.clockOffset = 0
		}
		_, inDoubt = g.converge()
	case g.now < latest && g.RunUntil(latest-g.now, led):
		_, inDoubt = g.converge()
	}
	return inDoubt
}
