package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// changeMembers is a run of the class [Changes]: a few commands, with a fault possible before each thing that they do.
// It returns how long the group then takes to converge.
func (g *Group) changeMembers() time.Duration {
	o, s := g.operate(), newStorm(g, pick(g, losses, slices.Concat(losses, latentCorruptions)), rollbacks)
	sizes := []int{len(g.nodes)}
	for range 1 + g.random.IntN(4) {
		sizes = append(sizes, min(max(sizes[len(sizes)-1]+pick(g, -1, 0, 1), 1), protocol.MaxSeats-1))
	}
	// Damage must stay within a minority of every manifest.
	g.smallest = slices.Min(sizes)
	s.corruptions = append(s.corruptions, oldImage)

	rate := pick(g, 0.002, 0.01, 0.05)
	s.onMail, s.aim = s.takeAim, s.aim/4
	o.onStep = func() {
		if s.noticeHealing(); !s.calm && s.chance(rate) {
			s.takeBackups()
			s.strike(s.anyNode())
		}
	}
	for _, size := range sizes[1:] {
		goal := s.anyGoal(size)
		s.calm = false
		for end := s.now + s.between(0, 6*time.Second); s.now < end && s.failure == nil; {
			// A copy of the authority that is out of date may reach no member, or refuse the goal.
			if o.run(goal, pick(g, o.latest(), pick(g, o.signed...)), s.between(0, pick(g, 200*time.Millisecond, 3*time.Second))) == nil {
				break
			}
			s.record("a change of members is interrupted")
		}
		if err := o.run(goal, o.latest(), time.Second); errors.Is(err, errInterrupted) {
			s.abate(nil)
			if err := o.run(goal, o.latest(), bound); err != nil {
				s.fail("%w: %s", err, s.describe())
			}
		} else if err != nil {
			s.fail("%w", err)
		}
	}
	recovery := s.blowOver()
	if s.chance(0.3) {
		recovery = s.wreck()
	}
	return recovery
}

// wreck follows a storm by one that may damage every member. As in [Wreck], the epoch then relies on the clocks, so
// they are set if too many have jumped. If they have put an era ahead of the time, stamps may fall until the group has converged.
func (s *storm) wreck() time.Duration {
	r, next := &s.checker, newStorm(s.Group, losses, latentCorruptions)
	if r.strict, next.insaneClocks = false, s.insaneClocks&s.members().Seats(); 2*next.insaneClocks.Count() >= s.majority() {
		for _, n := range s.nodes {
			n.clockOffset, next.insaneClocks = 0, 0
		}
	}
	if now := dawn + protocol.Time(s.now.Microseconds()); s.insaneClocks != 0 && timeline.Era(s.clients.newest.epoch) > now.Seconds() {
		s.stopJudging()
		defer s.judgeAfresh()
	}
	return next.blowOver()
}

// blowOver is a short storm on a group whose members have changed. It returns how long they then take to converge.
func (s *storm) blowOver() time.Duration {
	s.blow(s.between(0, 2*time.Second))
	s.abate(nil)
	s.operator.dismiss()
	recovery, inDoubt := s.converge()
	if inDoubt {
		s.fail("the group is in doubt with every member up")
	}
	return recovery
}

// anyGoal returns a change that leaves the group with a size, and installs the machine that it needs.
func (s *storm) anyGoal(size int) (goal change.Goal) {
	now := s.members()
	if size <= now.Size() {
		seat := pick(s.Group, slices.Collect(now.Seats().Each())...)
		if leader := s.leader(); leader != nil && now.Seats().Has(leader.seat) && s.chance(0.4) {
			seat = leader.seat
		}
		goal.Remove, goal.Evict = &seat, s.chance(0.3)
		s.record("a member is removed")
	}
	if size >= now.Size() {
		seat := slices.Min(slices.Collect((^now.Seats()).Each()))
		goal.Add = s.operator.newcomer(seat)
		if n := s.nodes[seat]; s.chance(0.7) {
			n.cutPower()
			n.restore(emptyDisks())
		}
		s.takeBackups()
		s.record("a member is added")
	}
	return goal
}

var oldImage = fault{"gets an old image, with its manifest", func(s *storm, n *node) {
	s.replace(n, s.backup(n))
	if old := pick(s.Group, s.operator.signed...); old.Compare(n.manifest) < 0 && s.mayForget(n) {
		n.install(old)
	}
}}

// mayForget reports whether a machine can lose its manifests, without those that lack one becoming a majority of the one before.
func (g *Group) mayForget(n *node) bool {
	for number, m := range g.operator.signed[:n.manifest.Number()] {
		lacking := seatsOf(slices.DeleteFunc(slices.Clone(g.nodes), func(other *node) bool { return other.manifest.Number() > number })...)
		if m.Membership().IsMajority(lacking.With(n.seat)) {
			return false
		}
	}
	return true
}
