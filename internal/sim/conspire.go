package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// Some wrong rules fail only after five faults in the right order, each within
// milliseconds of its cue, and no storm is that lucky. A plot fixes the order and
// the cues. The cast, the timing and the variations are still the seed's.
type plot struct {
	name string
	// play is given the leader of a sound group, and the rest in a random order.
	play func(s *storm, leader *node, rest []*node)
}

// conspire plays a few plots that must cost nothing, and mostly one that may.
func (s *storm) conspire() {
	s.calm = true
	for range 5 {
		s.perform(pick(s.Group, plots...))
		s.forbid(core.NoteEvicted, core.NoteRestarted, core.NoteAnchorDamaged, core.NoteAnchorLost, core.NoteRecordLost)
	}
	if s.chance(0.8) {
		s.settle()
		s.referee.strict = false
		s.perform(pick(s.Group, ruins...))
	}
}

func (s *storm) perform(p plot) {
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
		return leader != nil && s.referee.hurt == 0 &&
			!slices.ContainsFunc(s.nodes, func(n *node) bool { return n.view().State != core.StateServing })
	}
	// Those that were frozen still think that they serve.
	if s.Run(100 * time.Millisecond); !s.RunUntil(bound, serving) {
		s.fail("no convergence within %v: %s", bound, s.describe())
		return nil
	}
	return leader
}

// runOnly connects some nodes, and freezes the others. A frozen replica sees no time
// pass, so it comes back still in office and with every word that it had heard.
func (s *storm) runOnly(cast ...*node) {
	s.tell("fault", "only %v run", seatsOf(cast...))
	for _, n := range s.nodes {
		if s.network.cut[n.seat] = ^seatsOf(cast...); slices.Contains(cast, n) {
			n.resume()
		} else {
			n.paused, s.network.cut[n.seat] = true, ^core.Seats(0)
		}
	}
}

// cue lets time pass until a piece of mail is the one awaited, and reports whether
// it came. The test runs before the mail goes on, so it can also strike.
func (s *storm) cue(limit time.Duration, test func(n *node, mail any) bool) (came bool) {
	s.onMail = func(n *node, mail any) { came = came || test(n, mail) }
	s.await(limit, func() bool { return came })
	s.onMail = nil
	return came
}

// await is RunUntil with a finer eye.
func (s *storm) await(limit time.Duration, condition func() bool) {
	for end := s.now + limit; s.failure == nil && s.now < end && !condition(); {
		s.Run(time.Millisecond)
	}
}

// roundTrips lets a few of them pass, with the writes between.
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
		return s.referee.hurt == 0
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
func sent[M core.Message](mail any) (message M, ok bool) {
	send, _ := mail.(core.Send)
	message, ok = send.Message.(M)
	return message, ok
}

// stands reports whether the mail shows a certificate of the sender's own, for a
// ballot that it has not opened.
func stands(mail any) bool {
	pulse, ok := sent[*core.Pulse](mail)
	return ok && pulse.Leading && pulse.Status != nil && pulse.Status.Promised != pulse.Status.Tip.Certificate.Ballot
}

func noted(mail any, kinds ...core.NoteKind) bool {
	note, ok := mail.(core.Note)
	return ok && slices.Contains(kinds, note.Kind)
}

// withStatus returns a message with a changed status, if it has one.
func withStatus(message core.Message, change func(*core.Status)) core.Message {
	pulse, ok := message.(*core.Pulse)
	if !ok || pulse.Status == nil {
		return message
	}
	forged, status := *pulse, *pulse.Status
	change(&status)
	forged.Status = &status
	return &forged
}
