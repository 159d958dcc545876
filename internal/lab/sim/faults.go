package sim

import (
	"bytes"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// fault is something that can be done to a node. A temporary fault schedules its own end.
type fault struct {
	name  string
	apply func(*storm, *node)
}

// mishaps may hit any number of replicas, and must cost nothing but time.
var mishaps = []fault{
	{"is killed", func(s *storm, n *node) { n.kill(); s.later(n.restart) }},
	{"loses power", func(s *storm, n *node) { n.cutPower(); s.later(n.restart) }},
	{"will lose power during a write", func(s *storm, n *node) {
		d := pick(s.Group, n.all()...)
		d.CutPowerAt(1 + s.random.IntN(4))
	}},
	{"and all others lose power", func(s *storm, _ *node) {
		for _, n := range s.nodes {
			if s.chance(0.5) {
				pick(s.Group, n.log, n.marks).CutPowerAt(1 + s.random.IntN(3))
			}
			s.after(s.between(0, 50*time.Millisecond), func() { s.unlessCalm(n.cutPower); s.later(n.restart) })
		}
	}},
	{"pauses", func(s *storm, n *node) { n.paused = true; s.later(n.resume) }},
	{"is cut off", func(s *storm, n *node) { s.cutFor(func() { s.partition(seatsOf(n)) }) }},
	{"is cut off with others", func(s *storm, n *node) {
		s.cutFor(func() { s.partition(seatsOf(s.some(s.random.IntN(s.majority()))...).With(n.seat)) })
	}},
	{"cannot be heard", func(s *storm, n *node) { s.cutFor(func() { s.sever(seatsOf(n)) }) }},
	{"cannot hear", func(s *storm, n *node) { s.cutFor(func() { s.sever(^seatsOf(n)) }) }},
	{"and others lose links at random", func(s *storm, _ *node) {
		s.cutFor(func() {
			for seat := range s.nodes {
				s.network.cut[seat] |= protocol.Seats(s.random.Uint32() & s.random.Uint32())
			}
		})
	}},
	{"has slow links", func(s *storm, n *node) {
		for _, other := range s.some(1 + s.random.IntN(len(s.nodes))) {
			lag := pick(s.Group, &s.network.lag[n.seat][other.seat], &s.network.lag[other.seat][n.seat])
			*lag = s.between(0, 900*time.Millisecond)
			s.later(func() { *lag = 0 })
		}
	}},
	{"has a full disk", func(s *storm, n *node) {
		for _, d := range n.all() {
			if s.chance(0.7) {
				d.SetCapacity(1)
				s.later(func() { d.SetCapacity(0) })
			}
		}
	}},
	{"has a full run directory", func(s *storm, n *node) {
		n.runDir.Restore(disk.NewMemory(0))
		n.runDir.SetCapacity(1)
		s.later(func() { n.runDir.SetCapacity(0) })
	}},
	{"has trouble beside its keys", func(s *storm, n *node) { pick(s.Group, keysFaults...)(s, n) }},
	{"has a slow disk", func(s *storm, n *node) {
		n.diskDelay = s.between(10*time.Millisecond, 800*time.Millisecond)
		s.later(func() { n.diskDelay = time.Millisecond })
	}},
	{"has a clock that drifts", func(s *storm, n *node) {
		// A replica that counts a second in less could be wiped twice within one.
		if interval := n.tickInterval; interval > protocol.TickInterval*9/10 && interval < protocol.TickInterval*11/10 {
			n.tickInterval = s.between(pick(s.Group, interval/2, interval), 2*interval)
			if !s.checker.strict {
				n.tickInterval = max(n.tickInterval, interval)
			}
			s.later(func() { n.tickInterval = interval })
		}
	}},
	{"has a clock that jumps", func(s *storm, n *node) {
		// The choice of a new epoch relies on most clocks in any majority being sane. Nothing else
		// relies on that.
		if insane := s.insaneClocks.With(n.seat); s.checker.strict || 2*insane.Count() < s.majority() {
			s.insaneClocks = insane
			n.clockOffset = protocol.Time(s.badNumber(uint64(n.clock()), 64)) - dawn
		}
	}},
}

// losses are corruption that a replica sees at once, so that it has healed as
// soon as it serves again.
var losses = []fault{
	wipe, wipe, loseMark, loseData,
	{"gets an old data directory", func(s *storm, n *node) {
		old := s.backup(n)
		s.replace(n, disks{old.log, old.checkpoints, n.marks.Clone()})
	}},
	{"gets another replica's disks", func(s *storm, n *node) {
		// Getting its own old disks back, from a replica that has not used them, would be a
		// rollback.
		if other := s.anyNode(); other != n && !(s.checker.hurt.Has(other.seat) && s.borrowed[other.seat].Has(n.seat)) {
			s.borrowed[n.seat] = s.borrowed[other.seat].With(other.seat)
			s.replace(n, other.clone())
		}
	}},
}

var (
	wipe     = fault{"is wiped", func(s *storm, n *node) { s.replace(n, emptyDisks()) }}
	loseMark = fault{"loses its mark", func(s *storm, n *node) {
		s.replace(n, disks{n.log.Clone(), n.checkpoints.Clone(), disk.NewMemory(0)})
	}}
	loseData = fault{"loses its data", func(s *storm, n *node) {
		s.replace(n, disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
	}}
)

// latentCorruptions may stay hidden until a scrubber or an audit finds them.
var latentCorruptions = []fault{
	{"has files rot", func(s *storm, n *node) {
		for range pick(s.Group, 1, 3, 30) {
			s.corruptFile(pick(s.Group, n.log, n.log, n.checkpoints, n.checkpoints, n.marks, n.runDir))
		}
		if s.chance(0.5) {
			n.kill()
			s.later(n.restart)
		}
	}},
	{"has its directories emptied as it runs", func(s *storm, n *node) {
		for _, d := range n.all() {
			if s.chance(0.6) {
				d.Restore(disk.NewMemory(0))
			}
		}
	}},
	{"has a forged mark on disk", func(s *storm, n *node) {
		n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
			s.forgeMark(n, mark)
			return records
		})
	}},
	{"has a forged tail on disk", func(s *storm, n *node) {
		n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
			return s.forgeTail(n, mark, records)
		})
	}},
	{"has a forged mark in memory", func(s *storm, n *node) {
		if n.up() && !n.scrambled {
			s.forgeMark(n, find[protocol.Mark](n.replica))
		}
	}},
	{"has a forged record in memory", func(s *storm, n *node) { s.forgeRecord(n) }},
	{"has a record rot in memory", func(s *storm, n *node) { s.corruptRecord(n) }},
	{"has forged messages in flight", func(s *storm, n *node) { s.forgeChannels(n) }},
	{"has its core scrambled", func(s *storm, n *node) {
		if n.up() {
			n.scrambled = true
			s.scrambleSome(find[consensus.Node](n.replica), pick(s.Group, 1, 2, 5, 20, 100))
		}
	}},
	{"has its memory scrambled", func(s *storm, n *node) {
		if n.up() {
			n.scrambled = true
			s.scrambleSome(n.process, pick(s.Group, 2, 5, 20, 100))
		}
	}},
	{"has all its memory scrambled", func(s *storm, n *node) {
		if n.up() {
			n.scrambled = true
			s.scrambleAll(n.process, pick(s.Group, 0.003, 0.05, 1))
			s.forgeChannels(n)
		}
	}},
}

// rollbacks take a mark back in time, which leaves no trace on the disk. They are for a
// minority only: a majority of damaged disks, of which some are old, can pass a roll call.
var rollbacks = []fault{
	oldDisk, oldDisk, oldDisk, oldMark, oldRunDir,
	{"gets an old disk without a boot", func(s *storm, n *node) {
		n.kill()
		n.restore(s.backup(n))
		s.later(n.restart)
	}},
}

var (
	oldDisk = fault{"gets an old disk", func(s *storm, n *node) { s.replace(n, s.backup(n)) }}
	oldMark = fault{"gets an old mark", func(s *storm, n *node) {
		s.replace(n, disks{n.log.Clone(), n.checkpoints.Clone(), s.backup(n).marks})
	}}
	// oldRunDir is safe only while the disk is current. Together they are a machine that is restored with its memory.
	oldRunDir = fault{"gets an old run directory", func(s *storm, n *node) {
		n.kill()
		n.runDir.Restore(s.oldRunDirs[n.seat])
		s.later(n.restart)
	}}
)

// forgeries need the keys of other replicas, or roll back data and mark together. No replica can
// tell their result from a true history.
var forgeries = []fault{
	{"goes back in time", func(s *storm, n *node) { s.replace(n, s.backup(n)) }},
	{"gets the disks of another history", func(s *storm, n *node) { s.replace(n, s.twin().nodes[n.seat].clone()) }},
	{"gets a rewritten history", func(s *storm, n *node) { s.rewriteHistory(n, s.anyShift()) }},
	{"and others get one rewritten history", func(s *storm, n *node) {
		shift := s.anyShift()
		for _, n := range s.some(1 + s.random.IntN(len(s.nodes))) {
			s.rewriteHistory(n, shift)
		}
	}},
	{"gets a landmark from nowhere", func(s *storm, n *node) { s.forgeLandmark(n, s.anyShift()) }},
	{"gets the landmark of another history", func(s *storm, n *node) {
		n.keys.Restore(s.twin().nodes[n.seat].keys.Clone())
		n.kill()
		s.later(n.restart)
	}},
	{"gets certified nonsense in memory", func(s *storm, n *node) { s.forgeMemory(n) }},
	{"is shown a seal whose index is about to overflow", func(s *storm, n *node) {
		seal := s.clients.seal
		seal.Position, seal.Index = seal.Position+1000, math.MaxInt64-s.random.Uint64N(200)
		s.seal(&seal)
		s.present(n, seal)
	}},
	{"is shown a seal from nowhere", func(s *storm, n *node) {
		seal := s.clients.seal
		s.scrambleSome(&seal.AppliedState, 2)
		s.seal(&seal)
		s.present(n, seal)
	}},
}

// replace stops a node and gives it other disks.
func (s *storm) replace(n *node, with disks) {
	n.cutPower()
	n.restore(with)
	s.after(s.between(0, pick(s.Group, 5*time.Millisecond, time.Second)), n.restart)
}

func (g *Group) corruptFile(d *disk.Memory) {
	names, _ := d.List()
	if len(names) == 0 {
		return
	}
	name, other := pick(g, names...), pick(g, names...)
	data := bytes.Clone(d.Bytes(name))
	switch g.random.IntN(8) {
	case 0:
		d.Delete(name)
	case 1:
		d.Overwrite(name, data[:g.random.IntN(len(data)+1)])
	case 2:
		d.Replace(name, bytes.Clone(d.Bytes(other)))
		d.Replace(other, data)
	default:
		// Most of a file is unused space, so aim at the part in use.
		g.corruptBytes(d.Bytes(name)[:len(bytes.TrimRight(data, "\x00"))])
	}
}

// never is a time that a run does not reach.
const never = time.Duration(math.MaxInt64)
