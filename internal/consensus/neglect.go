package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A leader whose own link is too thin for the batches still sends heartbeats, and commits all that it
// orders, so it sees nothing wrong. The followers do: the batches reach them, and are not ordered.

// neglect says whether this replica could order the batches that the leader does not. If so it takes part
// in an election as if the leader were dead. It takes batches from a majority of the seats, so a minority
// with bad links cannot cause that, and a majority's pre-votes, so a corrupt minority cannot either.
//
// Invariant: none is needed, since an election is always safe.
// Restored: the timers are clamped, and run out unless batches keep waiting.
type neglect struct {
	// passedOver runs for each seat from the last time that a batch of its was seen waiting for over a second.
	passedOver [MaxSeats]ticks
	// duration rises while a majority is passed over and this replica has nothing to do, and otherwise falls.
	duration ticks
	// tenure is how long leaders have been at work, less neglectTimeout for each new ballot.
	// straggles is set if the leader should give way to a prompter replica.
	tenure    ticks
	straggles bool
}

// content reports whether there is a leader that is alive and does its work.
func (g *neglect) content(leader *leaderWatch) bool {
	return leader.trusted() && g.duration <= neglectTimeout && !g.straggles
}

// tickTenure lets few leaders give way in a row. If it is the leading that makes a replica late, each leader in turn straggles.
func (g *neglect) tickTenure(atWork, straggler bool) {
	if atWork {
		g.tenure.up()
	}
	g.straggles = straggler && g.tenure > neglectTimeout
}

func (g *neglect) forget() {
	*g = neglect{tenure: min(max(g.tenure, neglectTimeout)-neglectTimeout, 2*neglectTimeout)}
}

func (g *neglect) tick(env *environment, in *inbox, log *chainLog, state *applier, own *outbox) {
	best, count := log.best(), 0
	for seat := range env.seats() {
		waits := func(p pendingBatch) bool { return p.age > oneSecond && !reached(best.LastSequence[seat], p.Sequence) }
		g.passedOver[seat].down(requestTimeout)
		if slices.ContainsFunc(in[seat], waits) || seat == env.self() && slices.ContainsFunc(own.pending, waits) {
			g.passedOver[seat] = requestTimeout
		}
		if g.passedOver[seat] > 0 {
			count++
		}
	}
	// If disks or state machines are what holds the leader back, another leader would not help.
	applied := state.State.Position
	idle := applied >= log.committed().Position && best.Position-applied <= uint64(env.Pipeline/2) && state.roomInLog(env, best)
	if count >= env.majority() && idle {
		g.duration = min(g.duration, neglectTimeout+oneSecond) + 1
	} else {
		g.duration.down(neglectTimeout + oneSecond)
	}
}
