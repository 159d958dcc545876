package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A scenario is a scripted sequence of faults. Some bugs show only after five faults in the right
// order, each within milliseconds of some event, and random faults practically never line up like
// that. A scenario fixes the order and the triggering events. The seed still chooses the replicas,
// the timing and the variations.
type scenario struct {
	name string
	// play is given the leader of a healthy group, and the other replicas in a random order.
	play func(s *storm, leader *node, rest []*node)
}

// conspire runs a few scenarios that must lose nothing, and then usually a majority scenario, which
// may cost the epoch.
func (s *storm) conspire() {
	s.calm = true
	for range 5 {
		if !s.checker.strict {
			break // a scenario has ended in a precaution
		}
		s.perform(pick(s.Group, scenarios...))
		s.forbid(protocol.NoticeEvicted, protocol.NoticeRestarted, protocol.NoticeAnchorDamaged, protocol.NoticeAnchorLost, protocol.NoticeRecordLost)
	}
	if s.chance(0.8) {
		s.settle()
		s.checker.strict = false
		s.perform(pick(s.Group, majorityScenarios...))
	}
}

func (s *storm) perform(p scenario) {
	leader := s.settle()
	if leader == nil {
		return
	}
	s.tell("plot", "%s", p.name)
	s.record("plot: " + p.name)
	s.takeBackups()
	s.network.duplication = pick(s.Group, 0, 0.1)
	s.load(busy)
	s.Run(s.between(0, 100*time.Millisecond))
	p.play(s, leader, without(s.some(len(s.nodes)), leader))
}

// settle ends every fault, and returns the leader once all have healed.
func (s *storm) settle() (leader *node) {
	s.abate(nil)
	s.load(idle)
	serving := func() bool {
		s.noticeHealing()
		leader = s.leader()
		return leader != nil && s.checker.hurt == 0 &&
			!slices.ContainsFunc(s.nodes, func(n *node) bool { return n.view().State != consensus.StateServing })
	}
	// Replicas that were frozen still report that they are serving, so let them run first.
	if s.Run(100 * time.Millisecond); !s.RunUntil(bound, serving) {
		s.fail("no convergence within %v: %s", bound, s.describe())
		return nil
	}
	return leader
}

// runOnly connects the given nodes, and freezes the others. A frozen replica sees no time pass, so
// it resumes in the same role and with every vote that it had received.
func (s *storm) runOnly(cast ...*node) {
	s.tell("fault", "only %v run", seatsOf(cast...))
	for _, n := range s.nodes {
		if s.network.cut[n.seat] = ^seatsOf(cast...); slices.Contains(cast, n) {
			n.resume()
		} else {
			n.paused, s.network.cut[n.seat] = true, ^protocol.Seats(0)
		}
	}
}

// cue lets time pass until test accepts a piece of mail, and reports whether that happened within
// the limit. The test runs before the mail is delivered, so it can also inject a fault.
func (s *storm) cue(limit time.Duration, test func(n *node, mail any) bool) (came bool) {
	s.onMail = func(n *node, mail any) { came = came || test(n, mail) }
	s.await(limit, func() bool { return came })
	s.onMail = nil
	return came
}

// await is like RunUntil, but checks the condition more often.
func (s *storm) await(limit time.Duration, condition func() bool) {
	for end := s.now + limit; s.failure == nil && s.now < end && !condition(); {
		s.Run(time.Millisecond)
	}
}

// roundTrips lets a few network round trips pass, with the disk writes between them.
func (s *storm) roundTrips() { s.Run(s.between(3, 8) * (s.network.latency + time.Millisecond)) }

// writes reports whether a write through one of these nodes is acknowledged in time.
func (s *storm) writes(limit time.Duration, through ...*node) bool {
	start := len(s.clients.history)
	return s.RunUntil(limit, func() bool {
		s.put(pick(s.Group, through...), keyName(s.random.IntN(keys)))
		return slices.ContainsFunc(s.clients.history[start:], func(o *operation) bool {
			return o.value != "" && o.outcome == answered
		})
	})
}

// spoil corrupts nodes as far as the class allows, and starts them again at once.
func (s *storm) spoil(f fault, victims ...*node) {
	for _, n := range victims {
		s.corrupt(n, f)
		n.start()
	}
}

func (s *storm) healed(limit time.Duration) {
	s.await(limit, func() bool {
		s.noticeHealing()
		return s.checker.hurt == 0
	})
}

func reboot(nodes ...*node) {
	for _, n := range nodes {
		n.group.tell("fault", "%v reboots", n)
		n.cutPower()
		n.start()
	}
}

func without(nodes []*node, gone ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(gone, n) })
}

func with(nodes []*node, more ...*node) []*node { return slices.Concat(nodes, more) }

// sent returns the message in a piece of mail, if it has one of that type.
func sent[M protocol.Message](mail any) (message M, ok bool) {
	send, _ := mail.(protocol.Send)
	message, ok = send.Message.(M)
	return message, ok
}

// stands reports whether the mail shows that its sender is a candidate: it carries the sender's own
// certificate, for a ballot that has no opening entry yet.
func stands(mail any) bool {
	heartbeat, ok := sent[*protocol.Heartbeat](mail)
	return ok && heartbeat.Leading && heartbeat.Status != nil && heartbeat.Status.Promised != heartbeat.Status.Tip.Certificate.Ballot
}

func isNotice(mail any, kinds ...protocol.NoticeKind) bool {
	notice, ok := mail.(protocol.Notice)
	return ok && slices.Contains(kinds, notice.Kind)
}

// withStatus returns a message with a changed status, if it has one.
func withStatus(message protocol.Message, change func(*protocol.Status)) protocol.Message {
	heartbeat, ok := message.(*protocol.Heartbeat)
	if !ok || heartbeat.Status == nil {
		return message
	}
	forged, status := *heartbeat, *heartbeat.Status
	change(&status)
	forged.Status = &status
	return &forged
}
