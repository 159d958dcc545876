package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// majorityScenarios corrupt a majority. A new epoch excuses any loss in the clients' history, so
// each of these scenarios makes further checks of its own.
var majorityScenarios = []scenario{
	{"a majority is wiped while the rest are loading", lateSurvivors},
	{"a reset is abandoned", abandonedReset},
	{"a blank replica stands for a reset, and its grounds vanish", blankCandidate},
	{"every replica has a digest of its own", splitDigests},
	{"a write's holders are wiped, and boot again", blankBoots},
	{"the survivors pause late in a refill", pausedSurvivors},
	{"the survivors return before a reset has committed", overtakenReset},
	{"a majority is wiped, and another disk hangs", hungDisk},
	{"a majority is wiped, and the other disks are slow to read", slowSurvivors},
	{"the last copy is in one replica's memory", lastCopyInMemory},
	{"a majority is wiped, and the rest stay away for long", absentSurvivors},
}

// lateSurvivors brings the uncorrupted replicas back within the grace period (the time for which a
// reset waits for absent replicas), so the reset must keep what they have. One of them claims an
// index just inside the horizon, which must have no effect.
func lateSurvivors(s *storm, leader *node, _ []*node) {
	const key = "witness"
	put := s.put(leader, key)
	s.load(0)
	if !s.RunUntil(time.Second, func() bool { return put.outcome == answered && s.agrees() }) {
		return
	}
	if !s.RunUntil(bound, s.agreesOnDisk) {
		s.fail("a write that all have applied does not reach every disk: %s", s.describe())
		return
	}
	cast := s.some(len(s.nodes))
	wiped, survivors := cast[:s.majority()], cast[s.majority():]
	for _, n := range survivors {
		n.kill()
	}
	s.spoil(wipe, wiped...)
	s.Run(s.between(0, 8*time.Second))
	for _, n := range survivors {
		n.start()
	}

	liar, edge := pick(s.Group, cast...), uint64(protocol.Built+99*year)
	s.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
		if from != liar {
			return message
		}
		return withStatus(message, func(status *protocol.Status) { status.Seal.Index = edge })
	}
	s.writes(bound, cast...)
	if leader = s.settle(); leader == nil {
		return
	}
	get := s.get(leader, key)
	s.RunUntil(time.Second, func() bool { return get.outcome == answered })
	switch {
	case get.outcome == answered && get.saw.value != put.value:
		s.fail("the reset lost a write whose holders were back within the grace: %v", get)
	case get.stamp.index >= edge:
		s.fail("one forged index dragged the group to the horizon: %v", get)
	}
}

// agreesOnDisk is like agrees, and also demands that every disk has the state. The two differ
// because a replica applies what others have made durable, without waiting for its own disk.
func (g *Group) agreesOnDisk() bool {
	return g.agrees() && !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.view().Durable })
}

const year = protocol.Time(365 * 24 * time.Hour / time.Microsecond)

// abandonedReset freezes a reset's candidate before or after its opening entry.
// The absent return with the data, and the old epoch goes on. Then the candidate
// wakes, perhaps among replicas that have forgotten all this.
func abandonedReset(s *storm, _ *node, _ []*node) {
	cast := s.some(len(s.nodes))
	lacking, absent, opened := cast[:s.majority()], cast[s.majority():], s.chance(0.5)
	s.load(0)
	s.RunUntil(time.Second, s.agreesOnDisk)
	s.runOnly(lacking...)
	s.spoil(withoutBoot(loseData), lacking...)
	stop := s.orderAfterGrace(absent)
	defer stop()
	var candidate *node
	if !s.cue(bound, func(n *node, mail any) bool {
		if opened && isNotice(mail, protocol.NoticeResetOrdered) || !opened && stands(mail) {
			candidate = n
		}
		if candidate != nil && opened {
			s.runOnly(n)
		}
		return candidate != nil
	}) {
		return
	}
	if stop(); !opened {
		// The others receive the candidate's certificate, but the candidate does not receive their
		// votes.
		s.sever(^seatsOf(candidate))
	}
	s.roundTrips()
	s.runOnly(without(cast, candidate)...)
	s.load(idle)
	if !s.writes(5*time.Second, absent...) {
		return
	}
	if !opened {
		s.runOnly(lacking...)
		s.spoil(wipe, without(lacking, candidate)...)
		defer s.orderAfterGrace(absent)()
		if !s.writes(bound, lacking...) {
			return
		}
	}
	epoch := s.clients.newest.epoch
	if leader := s.settle(); leader != nil && s.writes(time.Second, leader) && s.clients.newest.epoch != epoch {
		s.fail("epoch %d was serving, and the return of a replica ended it", epoch)
	}
}

// blankCandidate may win an ordinary election, and lead without being a voter.
func blankCandidate(s *storm, _ *node, _ []*node) {
	lacking := s.nodes[:s.majority()]
	s.runOnly(lacking...)
	s.spoil(wipe, lacking[0])
	s.spoil(s.maybeBoot(loseData), lacking[1:]...)
	s.load(0)
	defer s.orderAfterGrace(without(s.nodes, lacking...))()
	s.cue(bound, func(_ *node, mail any) bool { return stands(mail) })
	s.runOnly(s.nodes...)
	s.settle()
}

// splitDigests leaves no state hash with a majority, while the leader goes on sending heartbeats.
func splitDigests(s *storm, leader *node, _ []*node) {
	var forged protocol.Seats
	s.put(leader, keyName(0))
	s.cue(time.Second, func(n *node, mail any) bool {
		if _, applies := mail.(protocol.Apply); applies && !forged.Has(n.seat) {
			forged = forged.With(n.seat)
			s.corrupt(n, fault{"gains a stray record", func(_ *storm, n *node) {
				n.forgeState(func(state *merkle.Store) { state.Put([]byte{'z', byte(n.seat)}, nil) })
			}})
		}
		return forged.Count() == len(s.nodes)
	})
	if !s.writes(bound, s.nodes...) {
		s.fail("the digests stay split: %s", s.describe())
	}
}

// blankBoots wipes every holder of a write, and boots them once their blank marks are on
// disk. All seats are present then, but a roll call would hide the loss.
func blankBoots(s *storm, leader *node, rest []*node) {
	const key = "witness"
	holders := with(rest[:s.majority()-1], leader)
	s.quiesce()
	s.runOnly(holders...)
	put := s.put(leader, key)
	if !s.acknowledged(put) {
		return
	}
	s.spoil(wipe, holders...)
	s.Run(s.between(100*time.Millisecond, 2*time.Second))
	reboot(holders...)
	s.runOnly(s.nodes...)
	// The clients stay quiet, since the write's seal would expose the loss.
	if !s.writes(bound, s.nodes...) {
		return
	}
	get := s.get(s.anyNode(), key)
	if s.acknowledged(get) && get.saw.value != put.value && s.checker.judged(get.stamp.epoch) == s.checker.judged(put.stamp.epoch) {
		s.fail("a wiped majority has lost a write without a reset: %v", get)
	}
}

// splitForWipe returns a random majority and the rest, once all hold an acknowledged write.
func (s *storm) splitForWipe(leader *node) (wiped, survivors []*node) {
	s.acknowledged(s.put(leader, keyName(0)))
	s.quiesce()
	cast := s.some(len(s.nodes))
	return cast[:s.majority()], cast[s.majority():]
}

// splitWithLaggard is like splitForWipe. But if there are two survivors, it freezes one and leaves it out, and
// the others take another write. That one has a whole state, from which a reset could go on too soon.
func (s *storm) splitWithLaggard(leader *node) (wiped, survivors []*node) {
	if wiped, survivors = s.splitForWipe(leader); len(survivors) < 2 {
		return wiped, survivors
	}
	laggard := without(survivors, leader)[0]
	s.runOnly(without(s.nodes, laggard)...)
	s.acknowledged(s.put(leader, keyName(0)))
	s.Run(200 * time.Millisecond)
	return wiped, without(survivors, laggard)
}

// pausedSurvivors makes the refill of wiped replicas last longer than the grace period, and then
// takes the survivors away for much less than that period. The checker fails a reset that goes on
// without them.
func pausedSurvivors(s *storm, leader *node, _ []*node) {
	wiped, survivors := s.splitWithLaggard(leader)
	s.dropData(func(from, _ *node) bool { return slices.Contains(survivors, from) })
	s.spoil(wipe, wiped...)
	s.runOnly(s.nodes...)
	s.Run(s.between(11*time.Second, 13*time.Second))
	s.runOnly(without(s.nodes, survivors...)...)
	s.Run(s.between(3*time.Second, 6*time.Second))
}

// absentSurvivors keeps every whole state away for longer than the grace period. The checker fails a reset that goes on without them.
func absentSurvivors(s *storm, leader *node, _ []*node) {
	wiped, _ := s.splitForWipe(leader)
	s.runOnly(wiped...)
	s.spoil(pick(s.Group, wipe, s.maybeBoot(loseData)), wiped...)
	s.writes(s.between(12*time.Second, 20*time.Second), wiped...)
}

// overtakenReset brings the survivors back as a reset without them opens, and keeps that
// reset from committing for a while. The checker fails the run if it commits all the same.
func overtakenReset(s *storm, leader *node, _ []*node) {
	wiped, survivors := s.splitForWipe(leader)
	s.runOnly(wiped...)
	s.spoil(wipe, wiped...)
	defer s.orderAfterGrace(survivors)()
	stall := s.between(1500*time.Millisecond, 3*time.Second)
	s.cue(bound, func(_ *node, mail any) bool {
		opens := isNotice(mail, protocol.NoticeResetOrdered)
		if opens {
			for _, n := range wiped[:1+s.random.IntN(len(wiped))] {
				n.toil.stalled = s.now + stall
			}
		}
		return opens
	})
	s.Run(s.between(0, 100*time.Millisecond))
	s.runOnly(s.nodes...)
	s.Run(stall)
}

// hungDisk restarts a survivor whose disk never answers. If another survives, the reset must not wait for it.
func hungDisk(s *storm, leader *node, _ []*node) {
	wiped, survivors := s.splitForWipe(leader)
	s.spoil(fault{"has a disk that hangs", func(_ *storm, n *node) {
		n.kill()
		n.toil.stalled = never
	}}, survivors[0])
	s.spoil(wipe, wiped...)
	want := consensus.StateServing
	if len(survivors) == 1 {
		want = consensus.StateDoubt
	}
	if !s.RunUntil(bound, func() bool { return wiped[0].view().State == want }) {
		s.fail("a disk that hangs holds up the reset: %s", s.describe())
	}
}

// slowSurvivors makes the survivors take longer than the grace period to read their disks, though
// they make progress all the time. The checker fails a reset that goes on without them.
func slowSurvivors(s *storm, leader *node, _ []*node) {
	wiped, survivors := s.splitWithLaggard(leader)
	restartProcesses(survivors...)
	for _, n := range survivors {
		n.toil.stalled = never
	}
	s.spoil(wipe, wiped...)
	s.runOnly(s.nodes...)
	for end := s.now + s.between(13*time.Second, 16*time.Second); s.failure == nil && s.now < end; {
		s.Run(s.between(0, 3*time.Second))
		for _, n := range survivors {
			n.diskReads++
		}
		// The others must hear of the progress, since the grace period runs from the last progress
		// that they know of.
		s.Run(200 * time.Millisecond)
	}
}

var loseDataWhileRunning = fault{"loses its data while it runs", func(_ *storm, n *node) {
	n.log.Restore(disk.NewMemory(0))
	n.checkpoints.Restore(disk.NewMemory(0))
}}

// lastCopyInMemory empties every disk, and leaves one process running. The reset must go on from its state.
func lastCopyInMemory(s *storm, leader *node, _ []*node) {
	const key = "witness"
	put := s.put(leader, key)
	s.Run(time.Second)
	s.load(0)
	if !s.RunUntil(time.Second, func() bool { return put.outcome == answered && s.agreesOnDisk() }) {
		return
	}
	cast := s.some(len(s.nodes))
	s.spoil(loseDataWhileRunning, cast[0])
	s.spoil(wipe, cast[1:]...)
	if leader = s.settle(); leader == nil {
		return
	}
	get := s.get(leader, key)
	if s.RunUntil(time.Second, func() bool { return get.outcome == answered }) && get.saw.value != put.value {
		s.fail("the reset lost a write that a running replica had: %v", get)
	}
}
