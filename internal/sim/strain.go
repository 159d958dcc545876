package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Some bugs feed on their own backlog, and are gone as soon as a queue runs empty.
// Others need more log than can be looked through in a tick. Ordinary seeds have
// neither, so those of class Strain are shaped more like a group in the field.

const (
	// inFlight is how many batches of writes the server's front allows.
	inFlight = 16
	// longestEcho is how long a storm's last stragglers, and its faults' ends, may take to come.
	longestEcho = 3 * time.Second
	// ease is how long a group is watched once it has converged. It is longer than any
	// request is worked on, so that a failure which leads to the next comes round again.
	ease = 3500 * time.Millisecond
	// prompt is the longest that a request may take meanwhile.
	prompt = 250 * time.Millisecond
	// roomyMark holds any mark, as what ships does. Only here do entries have dozens of batches.
	roomyMark = 2304
)

// toil is what a node's work takes. With none, its actors empty their mailboxes at once.
type toil struct {
	write, apply time.Duration
	// The disk does nothing until stalled, and the machine is slow until slowed.
	stalled, slowed time.Duration
	// spent is set while an actor's next piece of work has had its time.
	spent [replica.Actors]bool
}

func (t *toil) hampered(now time.Duration) bool { return now < max(t.stalled, t.slowed) }

// getsThrough returns how much of its mail an actor handles now, and has it come back for the rest.
func (n *node) getsThrough(actor replica.Address, mail []any) int {
	g, t := n.group, &n.toil
	busy := func(d time.Duration) {
		n.scheduled[actor] = true
		g.schedule(d, n.turns[actor])
	}
	if g.now < t.stalled && (actor == replica.Scribe || actor == replica.Keeper) {
		busy(core.TickInterval)
		return 0
	}
	for i, piece := range mail {
		var takes time.Duration
		switch piece.(type) {
		case core.Write:
			takes = t.write
		case core.Apply:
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
	class, l := pick(g, Crashes, Crashes, Minority, Wreck), core.DefaultLimits
	l.Window, l.Confirmations, l.Log = pick(g, 2*inFlight, l.Window), 256, pick(g, 1<<10, 4<<10)
	// The longer log puts off a review for as many ticks as the one that ships.
	l.FewStrays, l.ManyStrays = 16, 32
	l.EntryBytes, l.SaveBytes, l.Unwritten = pick(g, 1<<10, 16<<10), pick[uint64](g, 128<<10, 1<<20), pick(g, 128<<10, 2<<20)
	if class == Wreck {
		l.Log, l.SaveBytes = 4<<10, 1<<20
	}
	write := g.between(time.Millisecond, 25*time.Millisecond)
	g.reconfigure(func(n *node) {
		n.config.Core, n.toil = l, toil{write: g.between(write/2, write), apply: g.between(100*time.Microsecond, time.Millisecond)}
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
			if g.clients.interval != 0 && n.running() && n.view().Pending < inFlight {
				g.put(n, keyName(g.random.IntN(keys)))
			}
			g.after(g.between(interval/2, 3*interval/2), next)
		}
		next()
	}
	return class
}

// strains last longer than other faults, since the core asks again each second and gives up after three.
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
	if s.Run(s.between(0, 2*time.Second)); !s.referee.strict && s.chance(0.7) {
		s.Run(2 * time.Second)
		s.holeInEveryLog()
	}
}

// holeInEveryLog takes one of the first puts from all disks, which makes strays of nearly all the rest.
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
		s.referee.hurt = s.referee.hurt.With(n.seat)
		s.after(s.between(0, time.Second), n.restart)
	}
	// The proof allows 17.5 s, of which ten are for finding the damage.
	s.Run(time.Second)
	if !s.RunUntil(7500*time.Millisecond, func() bool { return s.anyNode().view().State == core.StateServing }) {
		s.fail("no reset comes, though all are here and know what they lack: %s", s.describe())
	}
}

// checkEase demands of a group that has converged that it has also caught up with its work.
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
		if n.up() && count[core.Write](n.mailboxes[replica.Scribe]) > 1 {
			g.fail("long after the last fault, writes queue for the disk of %v", n)
		}
	}
}

func count[T any](mail []any) (n int) {
	for _, piece := range mail {
		if _, ok := piece.(T); ok {
			n++
		}
	}
	return n
}
