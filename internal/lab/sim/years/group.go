package main

import (
	"math"
	"math/rand/v2"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	seats    = 9
	majority = seats/2 + 1
	// writeInterval is the time between the clients' writes.
	writeInterval seconds = 0.1
	// These are the protocol's waits for absent replicas, before a reset and before a precaution.
	grace, bootGrace seconds = 10, 15
)

var never = math.Inf(1)

// settings are those of the configuration file.
type settings struct {
	oldDisks    int
	giveUpAfter seconds
}

// tally is what the faults have cost.
type tally struct {
	// noMajority is the time out of service that no setting can avoid. Waiting is the
	// rest: a majority is present, and does not serve.
	noMajority, waiting seconds
	// longWaits counts the outages with more than an hour of waiting.
	longWaits, epochs int
	// A loss is announced if it comes with a new epoch.
	announcedLosses, silentLosses, writesLost int
}

// machine is a replica that is never in the middle of anything. It catches up, and is
// admitted, at the moment when it reaches a group that serves.
type machine struct {
	voter, returned bool
	// head is the time of the last write in its log.
	head seconds
	// The machine is absent from left until back.
	left, back seconds
}

type group struct {
	settings
	*tally
	random   *rand.Rand
	machines [seats]machine
	now      seconds
	serving  bool
	// lastWrite is the time of the last write that was acknowledged.
	lastWrite seconds
	// waitingSince is when a majority began to wait, and waited how long it has in this outage.
	waitingSince, waited seconds
}

func newGroup(s settings, t *tally, random *rand.Rand) *group {
	g := &group{settings: s, tally: t, random: random}
	g.serve()
	return g
}

// run goes on until every fault has ended.
func (g *group) run(faults []absence) {
	for next := g.now; next != never; {
		g.advance(next)
		for ; len(faults) > 0 && faults[0].from == g.now; faults = faults[1:] {
			g.strike(faults[0])
		}
		if next = g.decide(); len(faults) > 0 {
			next = min(next, faults[0].from)
		}
		for _, m := range g.machines {
			if m.back > g.now {
				next = min(next, m.back)
			}
		}
	}
}

func (g *group) present() []*machine {
	present := make([]*machine, 0, seats)
	for seat := range g.machines {
		if m := &g.machines[seat]; m.back <= g.now {
			present = append(present, m)
		}
	}
	return present
}

// advance lets time pass in which nothing changes. The last write is always left on
// a bare majority, which is the worst case.
func (g *group) advance(to seconds) {
	switch present := g.present(); {
	case g.serving:
		g.lastWrite = to
		for rank, i := range g.random.Perm(len(present)) {
			if present[i].head = to; rank >= majority {
				present[i].head = to - writeInterval
			}
		}
	case len(present) < majority:
		g.noMajority += to - g.now
		g.waitingSince = to
	default:
		g.waiting += to - g.now
		g.waited += to - g.now
	}
	g.now = to
}

func (g *group) strike(a absence) {
	m := &g.machines[a.seat]
	if m.back <= g.now {
		m.left = g.now
	}
	m.back = max(m.back, a.until)
	if a.boots {
		m.voter, m.returned = false, m.voter || m.returned
	}
	if m.head = min(m.head, g.now-a.rollback); a.wiped {
		m.returned, m.head = false, -year
	}
}

// decide does what the protocol's decision calls for, and returns when a reset will be due.
func (g *group) decide() (due seconds) {
	if g.serving {
		g.serving, g.waitingSince = false, g.now
	}
	switch decision := consensus.Decide(protocol.Founding(seats), g.reports(), g.oldDisks); decision {
	case consensus.Wait:
		return never
	case consensus.Elect, consensus.RollCall:
		g.countLoss(&g.silentLosses)
	default:
		if due = g.resetDue(decision); due > g.now {
			return due
		}
		g.epochs++
		g.countLoss(&g.announcedLosses)
	}
	g.serve()
	return never
}

func (g *group) reports() []consensus.Report {
	reports := make([]consensus.Report, seats)
	for seat, m := range g.machines {
		head := protocol.Point{Position: uint64((m.head + year) * 1e3)}
		// The voter flag tells all that a roster would, so every incarnation is left at zero.
		summary := protocol.StatusSummary{Voter: m.voter, Returned: m.returned, Condition: protocol.Whole}
		reports[seat] = consensus.Report{Present: m.back <= g.now, StatusSummary: summary, Head: head, Tip: head}
	}
	return reports
}

// resetDue returns when every absent machine has had its time to return.
func (g *group) resetDue(decision consensus.Decision) (due seconds) {
	wait := never
	if g.giveUpAfter > 0 {
		wait = g.giveUpAfter
	}
	if decision == consensus.Precaution {
		wait = min(wait, bootGrace)
	} else if decision != consensus.Doubt {
		wait = grace
	}
	for _, m := range g.machines {
		if m.back > g.now {
			due = max(due, max(m.left, g.waitingSince)+wait)
		}
	}
	return due
}

// countLoss adds to a counter if the best log that is present lacks acknowledged writes.
func (g *group) countLoss(losses *int) {
	best := -year
	for _, m := range g.present() {
		best = max(best, m.head)
	}
	if best < g.lastWrite {
		*losses++
		g.writesLost += max(1, int(math.Round((g.lastWrite-best)/writeInterval)))
	}
}

func (g *group) serve() {
	if g.waited > hour {
		g.longWaits++
	}
	g.serving, g.waited, g.lastWrite = true, 0, g.now
	for _, m := range g.present() {
		m.voter, m.returned, m.head = true, false, g.now
	}
}
