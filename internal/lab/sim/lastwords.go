package sim

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// warnings are mishaps that a machine knows of beforehand.
var warnings = []fault{
	{"shuts down", func(s *storm, n *node) { n.shutDown(); s.later(n.restart) }},
	{"says its last words, and the power stays", func(s *storm, n *node) { n.sayLastWords(); s.later(n.restart) }},
	{"and all others are warned of a blackout", func(s *storm, _ *node) {
		spread := pick(s.Group, 50*time.Millisecond, time.Second)
		for _, n := range s.nodes {
			s.after(s.between(0, spread), func() { s.unlessCalm(func() { s.warn(n) }) })
			s.after(spread, func() { s.later(n.restart) })
		}
	}},
}

// warn shuts a machine down, unless its battery ends before the last words, or during them.
func (s *storm) warn(n *node) {
	if s.chance(0.1) {
		n.cutPower()
	} else if s.chance(0.1) {
		pick(s.Group, n.log, n.marks).CutPowerAt(1 + s.random.IntN(3))
	}
	n.shutDown()
}

// sayLastWords is `keelhaul last-words`.
func (n *node) sayLastWords() {
	if n.kill(); n.powerIsOff() {
		return
	}
	err := replica.SayLastWords(n.config)
	n.group.tell(n, "says its last words, with the error %v", err)
	if n.powerIsOff() {
		n.cutPower()
	}
	var mark protocol.Mark
	if protocol.Decode(wal.PeekMark(n.marks, markName, n.config.Binding, n.config.WAL), &mark) == nil && mark.Ended != 0 {
		n.group.checker.ended[mark.Ended] = true
	}
}

func (n *node) shutDown() {
	n.sayLastWords()
	n.cutPower()
}

// spareSeats is how many seats a short roll call can do without.
func (g *Group) spareSeats() int { return len(g.nodes) - protocol.Founding(len(g.nodes)).ShortRoll() }

// warnedBlackout shuts a healthy group down, one machine after another. Some stay dead, and the rest must come back unaided.
// Then it does so again, and a minority gets its disks from the first time. The group may then wait, but must lose nothing.
func warnedBlackout(s *storm, _ *node, _ []*node) {
	shutDown := func() (dead []*node) {
		for _, n := range s.some(len(s.nodes)) {
			s.checker.away = s.checker.away.With(n.seat)
			n.shutDown()
			s.Run(s.between(0, pick(s.Group, 5*time.Millisecond, 500*time.Millisecond)))
		}
		return s.some(pick(s.Group, s.spareSeats(), s.random.IntN(s.spareSeats()+1)))
	}
	dead, goBack := shutDown(), map[*node]fault{}
	for _, n := range s.nodes {
		goBack[n] = backTo(n)
	}
	s.abate(dead)
	s.load(0)
	holders := without(s.some(len(s.nodes)), dead...)
	var winner *node
	if !s.cue(bound, func(n *node, mail any) bool { winner = n; return isNotice(mail, protocol.NoticeElected) }) {
		s.fail("the group does not come back from a warned blackout: %s", s.describe())
	}
	s.Run(s.between(0, 4*(s.network.latency+time.Millisecond)))
	holders = with(without(holders, winner)[:s.majority()-1], winner)
	s.runOnly(holders...)
	s.writes(time.Second, holders...)

	shutDown()
	s.abate(holders[:min(s.spareSeats()+s.random.IntN(2), s.minority())])
	for _, n := range holders[s.checker.away.Count():] {
		s.spoil(goBack[n], n)
	}
	s.load(idle)
	s.Run(13 * time.Second)
}
