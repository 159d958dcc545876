package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// A roll call or a reset waits for the best log. A peer whose heartbeats arrive, but whose records never
// do, would hold them up for ever. So its heartbeats are ignored, which is as safe as losing them. The
// peer is then absent, and the rules for the absent say whether the group may go on without it.

// shunning picks the peers whose heartbeats are ignored. It picks none that knows of a seal beyond this
// replica's log, since that peer may have the last copy of an acknowledged write.
//
// Invariant: a peer is shunned only while it leaves a fetch unanswered, and for shunLinger afterwards.
// Restored: a count that is out of range starts again, and so does any count when the peer answers.
type shunning struct {
	// unanswered is how long each seat has owed an answer.
	unanswered [MaxSeats]ticks
}

func (s *shunning) seats() (shunned Seats) {
	for seat, waited := range s.unanswered {
		if waited > resetGrace && waited <= resetGrace+shunLinger {
			shunned = shunned.With(Seat(seat))
		}
	}
	return shunned
}

func (s *shunning) onAnswer(from Seat) { s.unanswered[from] = 0 }

// tick counts the wait for each seat that some gap has asked. slow is set while large replies are known to take about as long.
func (s *shunning) tick(env *environment, peers *peerTable, log *chainLog, slow bool) {
	var asked Seats
	for _, gap := range log.gaps {
		asked |= gap.asked
	}
	if slow || asked != 0 && log.backlogged(env) { // a replica that is backlogged does not ask again
		asked = 0
	}
	shunned := s.seats()
	for seat := range env.seats() {
		waited, status := &s.unanswered[seat], &peers.seats[seat].status
		tip := log.tip().Point()
		switch {
		case *waited > resetGrace+shunLinger:
			*waited = 0
		case asked.Has(seat) && !status.Seal.Above(tip) && !status.Ahead.Above(tip) && env.validSeal(&status.Seal):
			*waited = min(*waited+1, resetGrace+shunLinger)
		case shunned.Has(seat):
			*waited--
		default:
			*waited = 0
		}
	}
}
