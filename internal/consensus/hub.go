package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// When every replica sends to every other, a round is 72 messages among nine. On quick links
// under load that is most of the work. So there the leader acts as a hub: between ticks the
// others send to the leader alone, which forwards their batches, votes and confirmations.
// That takes no trust, since each replica still checks the signatures for itself. And at
// every tick all replicas send to all, as if there were no hub.

// hub is what each seat's last heartbeat said about forwarding.
//
// Invariant: a replica relies on a hub only while the hub offers to forward.
// Restored: each heartbeat overwrites the offer, and silence ends it.
type hub struct {
	// offers is the size up to which each seat would forward batches if it led.
	offers [MaxSeats]uint64
	// usesHub is set for the seats that rely on a hub.
	usesHub [MaxSeats]bool
	// news is the seats whose votes this replica, as a hub, has yet to forward.
	news Seats
}

// route says how this replica's messages travel between ticks.
type route struct {
	// hubLimit is the size up to which the hub forwards batches, or zero if there is no hub.
	hubLimit uint64
	isHub    bool
	// audience is the seats to which this replica sends its news directly.
	audience Seats
}

func (h *hub) route(env *environment, peers *peerTable, mark *markState, leader *leaderWatch) route {
	r := route{audience: env.all()}
	if leader.trusted() && peers.seats[mark.leaderSeat()].silence < hubTimeout {
		r.hubLimit = h.offers[mark.leaderSeat()]
	}
	r.isHub = r.hubLimit > 0 && mark.promised().Seat == env.self()
	if r.hubLimit > 0 && !r.isHub {
		direct := peers.where(env, func(seat Seat, p *peer) bool { return !h.usesHub[seat] && p.silence < hubTimeout })
		r.audience = direct.With(mark.promised().Seat)
	}
	return r
}

func (h *hub) setOffer(seat Seat, limit uint64) { h.offers[seat] = limit }
func (h *hub) setUsesHub(seat Seat, uses bool)  { h.usesHub[seat] = uses }
func (h *hub) onNews(from Seat)                 { h.news = h.news.With(from) }

// takeNews returns the votes that have not been forwarded yet.
func (h *hub) takeNews(env *environment, peers *peerTable) (votes []RelayedVote) {
	for seat := range env.seats() {
		if h.news.Has(seat) {
			votes = append(votes, RelayedVote{Seat: seat, Vote: peers.seats[seat].vote})
		}
	}
	h.news = 0
	return votes
}
