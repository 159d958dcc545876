package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// rareScenarios lead to the kinds of reset that random faults reach only once in hundreds of seeds.
var rareScenarios = []scenario{
	ruin,
	{"a roll call cannot succeed", hopelessRollCall},
	{"a blackout leaves a machine dead", deadAfterBlackout},
}

var ruin = scenario{"every copy of some chunks is destroyed", ruinedChunks}

// endInARareReset follows a run of plots that has lost nothing to its very end. It returns how long the group then takes to converge.
func (g *Group) endInARareReset() time.Duration {
	s := newStorm(g)
	s.calm = true
	s.settle()
	g.checker.strict = false
	s.perform(pick(g, rareScenarios...))
	return s.aftermath(Plots)
}

// ruinedChunks spoils a value, and perhaps a few other passages, in every replica's checkpoints. The group must go on from the rest, and the log since.
func ruinedChunks(s *storm, leader *node, _ []*node) {
	put := s.put(leader, fmt.Sprintf("%s+%d", pick(s.Group, keyName(s.random.IntN(keys)), string(mixedKey(auditedKeys+s.random.IntN(mixedKeys-auditedKeys)))), len(s.clients.history)))
	if !s.acknowledged(put) {
		return
	}
	// The clients go on until no replica has a log that reaches back to the put.
	at := s.clients.seal.Position
	s.RunUntil(bound, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.up() && find[protocol.Mark](n.replica).Anchor.Position <= at })
	})
	s.Run(s.between(0, time.Second))
	s.rotEverywhere([][]byte{[]byte(put.value)}, pick(s.Group, 0, 0, 1, 3), leader)
	if s.mix != nil && s.chance(0.5) {
		s.calm = false
		s.blow(s.between(0, 3*time.Second))
	}
	s.settle()
}

// rotEverywhere restarts all replicas with some passages gone from their checkpoints, and a few more that are drawn from one node's.
func (s *storm) rotEverywhere(passages [][]byte, more int, from *node) {
	for range more {
		passages = append(passages, s.anyPassage(from)...)
	}
	s.spoil(fault{"has the same chunks rot as all others", func(_ *storm, n *node) {
		n.kill()
		names, _ := n.checkpoints.List()
		for _, name := range names {
			file := bytes.Clone(n.checkpoints.Bytes(name))
			spoilParity(file)
			for _, passage := range passages {
				file = bytes.ReplaceAll(file, passage, make([]byte, len(passage)))
			}
			n.checkpoints.Overwrite(name, file)
		}
	}}, s.nodes...)
}

// anyPassage returns some bytes of a node's checkpoints that are varied enough to be in few chunks, if it finds any.
func (g *Group) anyPassage(n *node) [][]byte {
	const length, variety = 24, 10
	names, _ := n.checkpoints.List()
	for try := 0; try < 100 && len(names) > 0; try++ {
		file := bytes.TrimRight(n.checkpoints.Bytes(pick(g, names...)), "\x00")
		if len(file) <= length {
			continue
		}
		passage, values := file[g.random.IntN(len(file)-length):][:length], map[byte]bool{}
		for _, b := range passage {
			values[b] = true
		}
		if len(values) >= variety {
			return [][]byte{bytes.Clone(passage)}
		}
	}
	return nil
}

// salvageAmidWrites is a run of the class [Salvages]. It returns how long the group then takes to converge.
func (g *Group) salvageAmidWrites() time.Duration {
	s := newStorm(g)
	for range 1 + g.random.IntN(3) {
		s.perform(ruin)
	}
	return s.aftermath(Salvages)
}

// hopelessRollCall boots all machines, and gives one the best log, which follows a checkpoint that nobody has.
// That is a forgery as in the class [Arbitrary], so the clients' history begins anew after it.
func hopelessRollCall(s *storm, _ *node, rest []*node) {
	s.quiesce()
	s.stopJudging()
	s.checker.enabled, s.checker.majorityWentBack = false, true
	for _, n := range s.nodes {
		n.cutPower()
	}
	s.corrupt(rest[0], fault{"gets a log from nowhere", func(s *storm, n *node) { s.forgeRootlessLog(n) }})
	s.settle()
	s.converge()
	s.judgeAfresh()
}

// forgeRootlessLog gives a node that is down a log of one certified entry, some way beyond its own.
func (g *Group) forgeRootlessLog(n *node) {
	n.rewriteDisk(func(mark *protocol.Mark, _ []protocol.Record) []protocol.Record {
		e := &mark.Head
		e.Position, e.Prev, e.Batches = e.Position+5, checksum.Hash{1}, nil
		mark.Anchor.Position, mark.Anchor.Entry = e.Position-1, e.Prev
		g.certify(e)
		g.signer(n.seat).SignMark(mark)
		return []protocol.Record{{Entry: *e}}
	})
}

// deadAfterBlackout boots all machines but one, in a group that expects no old disks. No write may be lost.
func deadAfterBlackout(s *storm, leader *node, _ []*node) {
	const key = "witness"
	put, living := s.put(leader, key), s.some(len(s.nodes)-1)
	if !s.acknowledged(put) {
		return
	}
	for _, n := range s.nodes {
		n.cutPower()
		n.config.OldDisks = 0
	}
	for _, n := range living {
		n.start()
	}
	s.load(idle)
	if s.Run(precautionWait); !s.writes(bound-precautionWait, living...) {
		s.fail("no precaution is taken: %s", s.describe())
	}
	if get := s.get(living[0], key); s.acknowledged(get) && get.saw.value != put.value {
		s.fail("a precaution has lost a write: %v", get)
	}
}
