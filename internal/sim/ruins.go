package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/store"
)

// ruins are plots that corrupt a majority. A new epoch excuses any loss from the
// clients' history, so each says what more must hold.
var ruins = []plot{
	{"a majority is wiped while the rest are loading", lateSurvivors},
	{"a reset is abandoned", abandonedReset},
	{"a blank replica stands for a reset, and its grounds vanish", blankCandidate},
	{"every replica has a digest of its own", splitDigests},
}

// lateSurvivors come back within the grace, so the reset must keep what they have.
// One of them claims an index just inside the horizon, which must move nothing.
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

	liar, edge := pick(s.Group, cast...), uint64(core.Built+99*year)
	s.network.tamper = func(from, _ *node, message core.Message) core.Message {
		if from != liar {
			return message
		}
		return withStatus(message, func(status *core.Status) { status.Seal.Index = edge })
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

// agreesOnDisk adds that every disk has the state: a replica applies what others
// have made durable, without waiting for its own.
func (g *Group) agreesOnDisk() bool {
	return g.agrees() && !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.view().Durable })
}

const year = core.Time(365 * 24 * time.Hour / time.Microsecond)

// abandonedReset freezes a reset's candidate before or after its opening entry.
// The absent return with the data, and the old epoch goes on. Then the candidate
// wakes, perhaps among replicas that have forgotten all this.
func abandonedReset(s *storm, _ *node, _ []*node) {
	cast := s.some(len(s.nodes))
	lacking, absent, opened := cast[:s.majority()], cast[s.majority():], s.chance(0.5)
	s.load(0)
	s.RunUntil(time.Second, s.agreesOnDisk)
	s.runOnly(lacking...)
	s.spoil(loseData, lacking...)
	var candidate *node
	if !s.cue(bound, func(n *node, mail any) bool {
		if opened && noted(mail, core.NoteResetCorrupt) || !opened && stands(mail) {
			candidate = n
		}
		if candidate != nil && opened {
			s.runOnly(n)
		}
		return candidate != nil
	}) {
		return
	}
	if !opened {
		// The others get its certificate, and it does not get their votes.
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
	s.spoil(loseData, lacking[1:]...)
	s.load(0)
	s.cue(bound, func(_ *node, mail any) bool { return stands(mail) })
	s.runOnly(s.nodes...)
	s.settle()
}

// splitDigests leaves the leader's pulse beating, and no digest with a majority.
func splitDigests(s *storm, leader *node, _ []*node) {
	var forged core.Seats
	s.put(leader, keyName(0))
	s.cue(time.Second, func(n *node, mail any) bool {
		if _, applies := mail.(core.Apply); applies && !forged.Has(n.seat) {
			forged = forged.With(n.seat)
			s.corrupt(n, fault{"gains a stray record", func(_ *storm, n *node) {
				n.forgeState(func(state *store.Store) { state.Put([]byte{'z', byte(n.seat)}, nil) })
			}})
		}
		return forged.Count() == len(s.nodes)
	})
	if !s.writes(bound, s.nodes...) {
		s.fail("the digests stay split: %s", s.describe())
	}
}
