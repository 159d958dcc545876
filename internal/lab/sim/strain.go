package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// Some bugs need a backlog that they themselves sustain, and vanish as soon as a queue runs empty.
// Others need a log that is too long to scan in one tick. Ordinary seeds have neither, so the seeds
// of class Strain are shaped more like a group in production.

const (
	// longestEcho is how long a storm's last stragglers, and its faults' ends, may take to come.
	longestEcho = 3 * time.Second
	// ease is how long a group is watched once it has converged. It is longer than a request's
	// timeout, so that a cycle in which each failure causes the next has time to repeat.
	ease = 3500 * time.Millisecond
	// prompt is the longest that a request may take during ease.
	prompt = 250 * time.Millisecond
	// roomyMark is large enough for any mark, like the production setting. Only in this class do
	// entries have dozens of batches.
	roomyMark = 3008
)

// toil is how long a node's work takes. At its zero value, the actors empty their mailboxes at
// once.
type toil struct {
	write, apply time.Duration
	// The disk does nothing until the time stalled, and the state machine is slow until the time
	// slowed.
	stalled, slowed time.Duration
	// spent is set while an actor's next piece of work has had its time.
	spent [replica.Actors]bool
}

func (t *toil) hampered(now time.Duration) bool { return now < max(t.stalled, t.slowed) }

// getsThrough returns how many items of its mail an actor handles now, and schedules another turn
// for the rest.
func (n *node) getsThrough(actor replica.Address, mail []any) int {
	g, t := n.group, &n.toil
	busy := func(d time.Duration) {
		n.scheduled[actor] = true
		g.schedule(d, n.turns[actor])
	}
	if g.now < t.stalled && (actor == replica.LogWriter || actor == replica.Checkpointer) {
		busy(protocol.TickInterval)
		return 0
	}
	for i, item := range mail {
		var takes time.Duration
		switch item.(type) {
		case protocol.Write:
			takes = t.write
		case protocol.Apply:
			if takes = t.apply; g.now < t.slowed {
				takes *= 50
			}
		}
		if takes > 0 {
			if t.spent[actor] = !t.spent[actor]; t.spent[actor] {
				busy(g.between(takes/2, takes))
				return i
			}
		}
	}
	return len(mail)
}

func (g *Group) strained() bool { return g.clients.gateways != nil }

// strain sets a group up for that class, and returns the class whose faults it gets.
func (g *Group) strain() Class {
	class, l := pick(g, Crashes, Crashes, Minority, Wreck), protocol.DefaultLimits
	l.Window, l.Confirmations, l.Log = pick(g, 2*pace.PendingWrites, l.Window), 256, pick(g, 1<<10, 4<<10)
	// The longer log puts off a review for as many ticks as the one that ships.
	l.FewUnlinked, l.ManyUnlinked = 16, 32
	l.EntryBytes, l.SaveBytes, l.Unwritten = pick(g, 1<<10, 16<<10), pick[uint64](g, 128<<10, 1<<20), pick(g, 128<<10, 2<<20)
	if class == Wreck {
		l.Log, l.SaveBytes = 4<<10, 1<<20
	}
	write := g.between(time.Millisecond, 25*time.Millisecond)
	g.reconfigure(func(n *node) {
		n.config.Consensus, n.toil = l, toil{write: g.between(write/2, write), apply: g.between(100*time.Microsecond, time.Millisecond)}
		n.config.WAL.LargestMark = roomyMark
		n.restore(emptyDisks())
		n.format()
	})

	g.clients.gateways = g.some(min(1+g.random.IntN(2), len(g.nodes)))
	interval := g.between(3*time.Millisecond, 6*time.Millisecond) * time.Duration(len(g.clients.gateways))
	g.tell("run", "strain: %+v, a write to disk in %v, a request every %v through %v", l, write, interval, g.clients.gateways)
	for _, n := range g.clients.gateways {
		var next func()
		next = func() {
			if g.clients.interval != 0 && n.running() && n.view().Pending < pace.PendingWrites {
				g.put(n, keyName(g.random.IntN(keys)))
			}
			g.after(g.between(interval/2, 3*interval/2), next)
		}
		next()
	}
	return class
}

// strains last longer than other faults, since a replica retries each second and gives up after
// three.
var strains = []fault{
	{"has a disk that stalls", func(s *storm, n *node) { n.toil.stalled = s.now + s.between(0, 6*time.Second) }},
	{"has a slow machine", func(s *storm, n *node) { n.toil.slowed = s.now + s.between(0, 6*time.Second) }},
	{"and a majority pause for seconds", func(s *storm, _ *node) {
		if s.chance(0.5) {
			pause := s.between(2500*time.Millisecond, 3500*time.Millisecond)
			for _, n := range s.some(s.majority()) {
				n.paused = true
				s.after(pause, n.resume)
			}
		}
	}},
}

func (s *storm) addStrain() {
	s.faults = append(s.faults, s.subset(strains)...)
	if s.Run(s.between(0, 2*time.Second)); !s.checker.strict && s.chance(0.7) {
		s.Run(2 * time.Second)
		s.holeInEveryLog()
	}
}

// holeInEveryLog removes one of the first puts from all disks, which leaves nearly all later
// entries unlinked.
func (s *storm) holeInEveryLog() {
	i := slices.IndexFunc(s.clients.history, func(o *operation) bool { return o.outcome == answered && o.value != "" })
	if i < 0 {
		return
	}
	s.tell("fault", "every disk loses %v", s.clients.history[i])
	s.record("every disk loses one put")
	for _, n := range s.nodes {
		n.kill()
		n.deface(s.clients.history[i])
		s.checker.hurt = s.checker.hurt.With(n.seat)
		s.after(s.between(0, time.Second), n.restart)
	}
	// The proof allows 17.5 s, of which ten are for finding the damage.
	s.Run(time.Second)
	if !s.RunUntil(7500*time.Millisecond, func() bool { return s.anyNode().view().State == consensus.StateServing }) {
		s.fail("no reset comes, though all are here and know what they lack: %s", s.describe())
	}
}

// checkEase demands that a group which has converged has also worked off its backlog.
func (g *Group) checkEase(abated time.Duration) {
	g.Run(max(abated+longestEcho-g.now, 0))
	from := len(g.clients.history)
	g.Run(ease)
	watched := g.clients.history[from:]
	g.Run(prompt)
	for _, o := range watched {
		if o.outcome != answered || o.ended-o.began > prompt {
			g.fail("long after the last fault, a request fails or is slow: %v", o)
		}
	}
	for _, n := range g.nodes {
		if n.up() && count[protocol.Write](n.mailboxes[replica.LogWriter]) > 1 {
			g.fail("long after the last fault, writes queue for the disk of %v", n)
		}
	}
}

func count[T any](mail []any) (n int) {
	for _, item := range mail {
		if _, ok := item.(T); ok {
			n++
		}
	}
	return n
}
