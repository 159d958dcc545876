package sim

import (
	"bytes"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
)

// plots corrupt a minority at most, so they must cost neither a write nor the epoch.
var plots = []plot{
	{"a promise outlives those who made it", stalePromise},
	{"a deposed leader meets a blank replica", deposedLeader},
	{"a write's last holder within reach is corrupted", thinMajority},
	{"a replica goes back in time while a write's holders are slow", slowHolders},
	{"a dead incarnation asks to join", lateJoin},
	{"others are wiped as soon as one is admitted", hastyWipes},
	{"a winner is wiped", wipedWinner},
	{"each winner is frozen as it opens its ballot", frozenWinners},
	{"the leader reaches a majority, but not of voters", partialPartition},
	{"only the leader's pulses get through", onlyPulses},
	{"a base is named by an entry that is never committed", orphanedBase},
	{"a record is wrong for one entry, and then right again", passingFlip},
	{"a leader hears itself in every seat", hallOfMirrors},
	{"a replica hears that all others are blank", slander},
	{"an entry outlives its batches", orphanedEntry},
	{"an old replica falls behind the base", oldStraggler},
	{"slow disks reboot while checkpoints come and go", slowKeepers},
	{"the power fails everywhere as records are written", blackout(func(n *node, _ *core.Write) *disk.Memory { return n.log })},
	{"the power fails everywhere as marks are written", blackout(func(n *node, _ *core.Write) *disk.Memory { return n.marks })},
	{"the power fails everywhere as logs are trimmed", blackout(ifTrimming)},
	{"the disks are full for a long time", fullDisks},
}

// stalePromise freezes a candidate one vote short. Its voters forget it and join
// the old leader, and it wakes to find the vote that it lacked.
func stalePromise(s *storm, leader *node, rest []*node) {
	var candidate *node
	var voters []*node
	s.runOnly(rest...)
	if !s.cue(time.Second, func(n *node, mail any) bool {
		if stands(mail) {
			candidate, rest = n, without(rest, n)
			voters, rest = rest[:s.majority()-2], rest[s.majority()-2:]
			s.runOnly(with(voters, n)...)
		}
		return candidate != nil
	}) {
		return
	}
	s.roundTrips()
	s.runOnly(with(with(rest, leader), voters...)...)
	s.spoil(pick(s.Group, wipe, wipe, wipe, oldMark), voters...)
	s.healed(3 * time.Second)
	s.runOnly(with(with(rest[1:], leader), voters...)...)
	s.writes(time.Second, leader)
	s.runOnly(candidate, rest[0])
	s.Run(s.between(0, time.Second))
}

// deposedLeader wipes one of the bare majority that replaced a frozen leader, and
// leaves it alone with that leader and those who missed the change.
func deposedLeader(s *storm, leader *node, rest []*node) {
	usurpers, blank := rest[:s.majority()], rest[0]
	s.load(0) // or the clients' seals would tell the leader of its fall
	s.runOnly(usurpers...)
	s.writes(2*time.Second, usurpers...)
	s.runOnly(blank)
	s.spoil(wipe, blank)
	// Mostly it has done listening by the time that the leader wakes.
	s.Run(s.between(time.Second, 2*time.Second))
	loyal := with(rest[s.majority():], leader, blank)
	s.runOnly(loyal...)
	if s.chance(0.5) {
		s.cue(time.Second, func(n *node, mail any) bool {
			w, ok := mail.(core.Written)
			return ok && n == blank && w.Mark.Head.Roster[n.seat] == w.Mark.Incarnation
		})
		reboot(blank)
	}
	s.writes(s.between(2*time.Second, 6*time.Second), loyal...)
}

// thinMajority leaves a write's only trace with a replica whose disk then fails it.
func thinMajority(s *storm, leader *node, rest []*node) {
	s.runOnly(with(rest[:s.majority()-1], leader)...)
	s.writes(time.Second, leader)
	s.Run(s.between(0, pick(s.Group, 50*time.Millisecond, time.Second)))
	s.runOnly(with(rest[s.majority()-1:], rest[0])...)
	s.spoil(pick(s.Group, pick(s.Group, losses...), loseData, oldMark), rest[0])
	if s.chance(0.5) {
		rest[0].diskDelay = s.between(100*time.Millisecond, time.Second)
	}
	s.Run(s.between(time.Second, 3*time.Second))
}

// slowHolders takes data and mark back together, which leaves no trace. That may
// cost a write only if its other holders cannot be reached, and these can.
func slowHolders(s *storm, leader *node, rest []*node) {
	victim, holders := rest[0], with(rest[1:s.majority()-1], leader)
	old := victim.clone()
	s.runOnly(with(holders, victim)...)
	s.writes(time.Second, leader)
	if !s.corrupt(victim, fault{"goes back in time", func(s *storm, n *node) { s.replace(n, old) }}) {
		return
	}
	s.referee.release(victim)
	lag := s.between(100*time.Millisecond, 400*time.Millisecond)
	for _, n := range holders {
		for _, other := range without(s.nodes, holders...) {
			s.network.lag[n.seat][other.seat] = lag
		}
	}
	victim.start()
	s.runOnly(s.nodes...)
	s.Run(2 * time.Second)
}

// lateJoin delays a newcomer's pulses until its successor has been admitted.
func lateJoin(s *storm, leader *node, rest []*node) {
	lag := &s.network.lag[rest[0].seat][leader.seat]
	delay := s.between(200*time.Millisecond, 900*time.Millisecond)
	*lag = delay
	s.spoil(pick(s.Group, wipe, loseMark), rest[0])
	s.Run(delay + s.between(0, delay))
	*lag = 0
	s.spoil(pick(s.Group, wipe, loseMark), rest[0])
	s.Run(delay)
}

// hastyWipes makes the group depend on a newcomer before all know that it is one
// of them. A witness may go on believing that it is blank.
func hastyWipes(s *storm, leader *node, rest []*node) {
	newcomer, witness, deaf := rest[0], rest[1], s.chance(0.5)
	s.spoil(wipe, newcomer)
	s.cue(3*time.Second, func(n *node, mail any) bool {
		admitted := n == newcomer && noted(mail, core.NoteAdmitted)
		if admitted && deaf {
			s.network.cut[newcomer.seat] = seatsOf(witness)
		}
		return admitted
	})
	s.healed(time.Second)
	s.spoil(pick(s.Group, wipe, loseMark), with(rest[2:s.majority()], leader)...)
	if deaf {
		s.Run(s.between(0, 200*time.Millisecond))
		s.runOnly(without(s.nodes, newcomer)...)
	} else {
		reboot(s.nodes...)
	}
	s.Run(s.between(time.Second, 2*time.Second))
}

// wipedWinner has a successor find its seat's ballot promised by all, and unused.
func wipedWinner(s *storm, _ *node, rest []*node) {
	var winner *node
	s.runOnly(rest...)
	if s.cue(time.Second, func(n *node, mail any) bool {
		if noted(mail, core.NoteElected) {
			winner = n
			s.runOnly(without(s.nodes, n)...)
		}
		return winner != nil
	}) {
		s.spoil(pick(s.Group, wipe, loseMark), winner)
		s.runOnly(s.nodes...)
		s.Run(s.between(0, 2*time.Second))
	}
}

// frozenWinners leaves replicas with the openings of rival ballots, and has the
// tail of an old ballot committed by a new one.
func frozenWinners(s *storm, leader *node, _ []*node) {
	for range 2 + s.random.IntN(4) {
		s.runOnly(leader)
		s.put(leader, keyName(0))
		s.roundTrips()
		s.runOnly(without(s.nodes, leader)...)
		s.cue(3*time.Second, func(n *node, mail any) bool {
			if noted(mail, core.NoteElected) {
				leader = n
				s.runOnly(n)
			}
			return leader == n && noted(mail, core.NoteElected)
		})
	}
	s.runOnly(without(s.nodes, leader)...)
	s.writes(3*time.Second, s.nodes...)
}

// partialPartition does not heal until the group serves in spite of it.
func partialPartition(s *storm, leader *node, rest []*node) {
	// Among three, the two voters would have no way to each other.
	if len(s.nodes) < 5 {
		return
	}
	unreached := rest[s.majority()-1:]
	s.tell("fault", "%v and %v lose touch", leader, seatsOf(unreached...))
	s.network.cut[leader.seat] = seatsOf(unreached...)
	for _, n := range unreached {
		s.network.cut[n.seat] = seatsOf(leader)
	}
	s.spoil(wipe, rest[0])
	s.mustWrite(rest)
}

// onlyPulses has a leader that all can hear, and whose batches nobody can get.
func onlyPulses(s *storm, leader *node, rest []*node) {
	s.network.tamper = func(from, _ *node, message core.Message) core.Message {
		if _, ok := message.(*core.Pulse); !ok && from == leader {
			return nil
		}
		return message
	}
	s.put(leader, keyName(0))
	s.roundTrips()
	s.mustWrite(rest)
}

func (s *storm) mustWrite(through []*node) {
	if s.load(idle); !s.writes(bound, through...) {
		s.fail("a majority of voters reach each other, and nothing commits: %s", s.describe())
	}
}

// orphanedBase has a leader trim its log for an entry that nobody else gets. It
// then follows an opening entry with the old base, and reboots.
func orphanedBase(s *storm, _ *node, _ []*node) {
	var trimmer *node
	base := s.referee.marks[0].Head.Base
	if !s.cue(3*time.Second, func(n *node, mail any) bool {
		if e, ok := sent[*core.Entry](mail); ok && e.Base.Position > base.Position {
			trimmer = n
			s.runOnly(n)
		}
		return trimmer != nil
	}) {
		return
	}
	s.roundTrips()
	s.runOnly(without(s.nodes, trimmer)...)
	s.cue(time.Second, func(n *node, mail any) bool {
		_, opens := sent[*core.Entry](mail)
		if opens {
			s.runOnly(n, trimmer)
		}
		return opens
	})
	s.Run(s.between(0, 500*time.Millisecond))
	reboot(trimmer)
	s.Run(s.between(0, 500*time.Millisecond))
}

// passingFlip lets a read run on a forged state that is never outvoted, because it
// is gone by the next entry that the replica hears confirmed.
func passingFlip(s *storm, leader *node, rest []*node) {
	victim, key := rest[0], keyName(s.random.IntN(keys))
	s.load(0)
	s.put(leader, key)
	s.roundTrips()
	if !s.RunUntil(time.Second, s.agrees) || !s.corrupt(victim, fault{"will have a record flip twice", func(*storm, *node) {}}) {
		return
	}
	s.network.tamper = func(_, to *node, message core.Message) core.Message {
		if pulse, ok := message.(*core.Pulse); ok && to == victim {
			bare := *pulse
			bare.Confirmations, bare.Seal = nil, nil
			return &bare
		}
		return message
	}
	for range 2 {
		s.put(leader, "other")
		s.cue(time.Second, func(n *node, mail any) bool {
			_, applies := mail.(core.Apply)
			if applies = applies && n == victim; applies {
				victim.forgeState(func(state *store.Store) {
					if value, ok := state.Get([]byte("k" + key)); ok {
						value = bytes.Clone(value)
						value[len(value)-1] ^= 1
						state.Put([]byte("k"+key), value)
					}
				})
			}
			return applies
		})
		s.get(victim, key)
		s.roundTrips()
	}
	s.network.tamper = nil
	s.Run(100 * time.Millisecond)
}

// hallOfMirrors forges every tally that a leader has, with counts that are in range:
// whatever it tells a peer comes back as that peer's.
func hallOfMirrors(s *storm, leader *node, rest []*node) {
	if !s.corrupt(leader, fault{"has its tallies forged", func(*storm, *node) {}}) {
		return
	}
	s.network.tamper = func(from, to *node, message core.Message) core.Message {
		if pulse, ok := message.(*core.Pulse); ok && from == leader {
			echo := &core.Pulse{Echo: pulse.Beat, Word: pulse.Word, Confirmations: pulse.Confirmations}
			echo.Word.Incarnation = s.referee.marks[to.seat].Incarnation
			s.transmit(packet{from: to.seat, to: from.seat, bytes: core.Encode(nil, echo)})
		}
		if from == leader || to == leader {
			return nil
		}
		return message
	}
	s.writes(s.between(0, time.Second), leader)
	s.writes(time.Second, with(rest, leader)...)
}

// slander gives one replica grounds for a reset that nobody else has, and then a
// vacancy to stand for.
func slander(s *storm, leader *node, rest []*node) {
	if !s.corrupt(rest[0], fault{"has its testimonies forged", func(*storm, *node) {}}) {
		return
	}
	s.network.tamper = func(_, to *node, message core.Message) core.Message {
		if to != rest[0] {
			return message
		}
		return withStatus(message, func(status *core.Status) { status.Voter = false })
	}
	s.Run(s.between(300*time.Millisecond, time.Second))
	reboot(leader)
	s.Run(s.between(500*time.Millisecond, 2*time.Second))
}

// orphanedEntry lets an entry reach all, and the only copy of its batches die.
func orphanedEntry(s *storm, leader *node, _ []*node) {
	s.network.tamper = func(from, _ *node, message core.Message) core.Message {
		if _, ok := message.(*core.Batch); ok && from == leader {
			return nil
		}
		return message
	}
	s.put(leader, keyName(0))
	s.cue(time.Second, func(n *node, mail any) bool {
		e, ok := sent[*core.Entry](mail)
		if ok = ok && len(e.Batches) > 0 && e.Batches[0].Seat == n.seat; ok {
			s.after(0, n.cutPower)
		}
		return ok
	})
	s.Run(s.between(0, 500*time.Millisecond))
}

// oldStraggler has to load a checkpoint over a state that it has kept for long
// enough to trust. No storm lasts that long, so only here are chunks reused.
func oldStraggler(s *storm, _ *node, rest []*node) {
	s.load(0)
	s.Run(11 * time.Second)
	s.runOnly(without(s.nodes, rest[0])...)
	s.load(busy)
	s.Run(s.between(2*time.Second, 4*time.Second))
}

// slowKeepers change their minds about which checkpoints to keep, while reports
// on them are on their way.
func slowKeepers(s *storm, _ *node, rest []*node) {
	slow := rest[:s.majority()-1]
	s.load(busy / 2)
	for range 3 {
		if s.chance(0.2) {
			s.spoil(loseData, slow...)
		}
		reboot(slow...)
		for _, n := range slow {
			n.diskDelay = s.between(20*time.Millisecond, 500*time.Millisecond)
		}
		s.Run(s.between(0, 1500*time.Millisecond))
	}
}

// blackout tears the first write of each replica for which aim returns a disk.
// They come back together, and some are slow to read.
func blackout(aim func(*node, *core.Write) *disk.Memory) func(*storm, *node, []*node) {
	return func(s *storm, _ *node, _ []*node) {
		step := pick(s.Group, 1, 1, 1, 2, 3)
		var armed core.Seats
		s.cue(3*time.Second, func(n *node, mail any) bool {
			if w, ok := mail.(core.Write); ok && !armed.Has(n.seat) && len(w.Records) > 0 && aim(n, &w) != nil {
				armed = armed.With(n.seat)
				aim(n, &w).CutPowerAt(step)
			}
			return armed.Count() == len(s.nodes)
		})
		s.roundTrips()
		reboot(s.nodes...)
		for _, n := range s.some(s.random.IntN(len(s.nodes))) {
			n.diskDelay = s.between(100*time.Millisecond, 2*time.Second)
		}
		s.Run(s.between(0, 2*time.Second))
	}
}

func ifTrimming(n *node, w *core.Write) *disk.Memory {
	if w.Trim == 0 {
		return nil
	}
	return n.log
}

// fullDisks lasts until the replicas have run out of room, and of patience.
func fullDisks(s *storm, _ *node, _ []*node) {
	for _, n := range s.some(s.majority() + s.random.IntN(s.majority())) {
		for _, d := range n.all() {
			d.SetCapacity(1)
		}
	}
	s.Run(s.between(2*time.Second, 5*time.Second))
}
