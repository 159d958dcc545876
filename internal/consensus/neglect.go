package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A leader whose own link is too thin for the batches still sends heartbeats, and commits all that it
// orders, so it sees nothing wrong. The followers do: the batches reach them, and are not ordered.
// They alone also see a newcomer that is not admitted, because its link to the leader is dead.

// neglect says whether this replica could do work that the leader does not. If so it takes part in an election as if
// the leader were dead. That takes a majority's pre-votes, so a minority that is corrupt, or hears badly, cannot cause it.
//
// Invariant: none is needed, since an election is always safe.
// Restored: the timers are clamped, and run out unless batches keep waiting.
type neglect struct {
	// passedOver runs for each seat from the last time that a batch of its was seen waiting for over a second.
	passedOver [MaxSeats]ticks
	// orderable does so for a batch that this replica could have put in the next entry.
	orderable [MaxSeats]ticks
	// served runs from the last time that a batch of the seat's was ordered, and ordered is that batch's number.
	served  [MaxSeats]ticks
	ordered [MaxSeats]uint64
	// spent runs for a seat that has cost a leader its place, until its batches have long been in time.
	// The thin link may be its own, and then every leader would pass it over.
	spent [MaxSeats]ticks
	// duration rises while most writers are passed over and this replica has nothing to do, and otherwise falls.
	duration ticks
	// unadmitted is how long a newcomer that this replica could admit has heard no leader.
	unadmitted ticks
	// tenure is how long leaders have been at work, less neglectTimeout for each new ballot.
	// straggles is set if the leader should give way to a prompter replica.
	tenure    ticks
	straggles bool
}

const spentTimeout = 3600 * oneSecond

// content reports whether there is a leader that is alive and does its work.
func (g *neglect) content(leader *leaderWatch) bool {
	return leader.trusted() && max(g.duration, g.unadmitted) <= neglectTimeout && !g.straggles
}

// tickTenure lets few leaders give way in a row. If it is the leading that makes a replica late, each leader in turn straggles.
func (g *neglect) tickTenure(atWork, straggler bool) {
	if atWork {
		g.tenure.up()
	}
	g.straggles = straggler && g.tenure > neglectTimeout
}

func (g *neglect) forget() {
	for seat, timer := range g.orderable {
		if timer > 0 && g.duration > neglectTimeout/2 {
			g.spent[seat] = spentTimeout
		}
	}
	*g = neglect{ordered: g.ordered, spent: g.spent, tenure: min(max(g.tenure, neglectTimeout)-neglectTimeout, 2*neglectTimeout)}
}

// tickAdmission makes a candidate only of a replica that hears the newcomer. So each such election admits one, and they end.
func (g *neglect) tickAdmission(stranded bool) {
	if g.unadmitted.up(); !stranded {
		g.unadmitted = 0
	}
}

// strandsNewcomer reports whether a newcomer hears a majority but not the leader, and another replica could lead.
func (n *Node) strandsNewcomer() bool {
	env := &n.env
	stranded := n.peers.among(n.peers.newcomers(env, n.mark.promised()).Without(env.self()), func(_ Seat, p *peer) bool {
		return p.status.Leaderless && !p.status.Isolated && !p.status.Stalled
	})
	return stranded != 0 && n.leaderHeard() && n.ifAvoidable(1<<n.mark.leaderSeat()) != 0
}

// turn is how long a replica whose own batches a live leader has passed over leaves to other candidates.
// The thin link may be its own, or the one between those two.
func (g *neglect) turn(env *environment, leader *leaderWatch) ticks {
	if leader.trusted() && g.orderable[env.self()] > 0 {
		return candidateStagger * ticks(env.members().Size())
	}
	return 0
}

// tickWriters reports whether a majority of the seats is passed over, or most of the followers that write.
// The latter count only by batches that could be ordered, since an origin with a bad link also sends some that cannot.
func (g *neglect) tickWriters(env *environment, in *inbox, best *Entry, own *outbox) bool {
	var passedOver, orderable, served, spent Seats
	for seat := range env.seats() {
		last := best.LastSequence[seat]
		waits := func(p pendingBatch) bool { return p.age > oneSecond && !reached(last, p.Sequence) }
		isNext := func(p pendingBatch) bool { return p.age > oneSecond/2 && p.Follows(last) && p.Epoch == best.Epoch }
		has := func(test func(pendingBatch) bool) bool {
			return slices.ContainsFunc(in[seat], test) || seat == env.self() && slices.ContainsFunc(own.pending, test)
		}
		run := func(timer *ticks, running *Seats, restart bool) {
			if timer.down(requestTimeout); restart {
				*timer = requestTimeout
			}
			if *timer > 0 {
				*running = running.With(seat)
			}
		}
		run(&g.passedOver[seat], &passedOver, has(waits))
		run(&g.orderable[seat], &orderable, has(isNext))
		run(&g.served[seat], &served, last != g.ordered[seat] && seat != best.Certificate.Ballot.Seat)
		if g.spent[seat].down(spentTimeout); g.spent[seat] > 0 {
			if spent = spent.With(seat); (passedOver | orderable).Has(seat) {
				g.spent[seat] = spentTimeout
			}
		}
	}
	return env.isMajority(passedOver) || (orderable&^spent).Count() > (served&^passedOver&^orderable).Count()
}

func (g *neglect) tick(env *environment, in *inbox, log *chainLog, state *applier, own *outbox) {
	best := log.best()
	// If disks or state machines are what holds the leader back, another leader would not help.
	applied := state.State.Position
	idle := applied >= log.committed().Position && best.Position-applied <= uint64(env.Pipeline/2) && state.roomInLog(env, best)
	if g.tickWriters(env, in, best, own) && idle {
		g.duration = min(g.duration, neglectTimeout+oneSecond) + 1
	} else {
		g.duration.down(neglectTimeout + oneSecond)
	}
}
