package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// naps thins the heartbeats on a link whose two ends have nothing to do. Each heartbeat says whether
// its sender would nap. Once both have said so, they beat only every napTicks, and do not count the
// ticks between as silence. A replica that gets work, or misses a beat, beats at every tick again, and
// so has its peer do the same. Timers run on as ever, and an echo is no less fresh than it must be.
//
// Invariant: a peer's silence is excused for napTicks at most after its last echo.
// Restored: each tick clamps the excuse, and spends it. So from any state a dead peer is suspected
// within napTicks and leaderTimeout. All the rest is overwritten at each tick or heartbeat.
type naps struct {
	// rested is how long this replica has had nothing to do.
	rested ticks
	links  [MaxSeats]napLink
}

type napLink struct {
	// offered is what the peer's last heartbeat said, and told what this replica's did.
	offered, told bool
	// excuse is how much longer the peer may be silent, and sinceSkipped is the time since it was not sent a tick's heartbeat.
	excuse, sinceSkipped ticks
	// sinceTold is the time since it was sent any heartbeat. A read's does as well as a tick's.
	sinceTold ticks
}

// idle reports whether this replica serves, and waits for nothing.
func (n *Node) idle() bool {
	env, tip := &n.env, n.log.tip().Point()
	own := n.peers.own(env)
	overdue := func(q query) bool { return q.age > idleLinkDelay } // a probe is answered without a tick
	return len(n.outbox.pending) == 0 && !slices.ContainsFunc(n.reads.queries, overdue) && len(n.log.unlinked) == 0 && !n.inbox.hasUnordered(n.log.tip()) &&
		n.confirmer.confirmed.Point == tip && own.vote.Head == tip && own.vote.Counts && tip.Ballot == n.mark.promised() &&
		!n.checkpoints.Busy && n.leaderHeard() && n.accepting()
}

// tick returns the seats whose silence in this tick is excused.
func (s *naps) tick(env *environment, idle bool) (excused Seats) {
	if s.rested.up(); !idle {
		s.rested = 0
	}
	for seat := range env.others(env.all()) {
		link := &s.links[seat]
		if idle && link.excuse > 0 {
			excused = excused.With(seat)
		} else {
			link.excuse = 0
		}
		link.excuse.down(napTicks)
		link.sinceSkipped.up()
		link.sinceTold.up()
	}
	return excused
}

// offers reports whether this replica would nap on a link: it is quick, and the peer has the same log.
// On a slower link a lost beat could not be made up for within leaderTimeout.
func (s *naps) offers(env *environment, peers *peerTable, seat Seat) bool {
	p, own := &peers.seats[seat], peers.own(env)
	return s.rested >= restTicks && p.silence <= 1 && p.delay <= idleLinkDelay && p.vote.Head == own.vote.Head && p.vote.Promise == own.vote.Promise
}

// skip returns the seats that need no heartbeat at this tick.
func (s *naps) skip(env *environment, peers *peerTable) (seats Seats) {
	for seat := range env.others(env.all()) {
		link := &s.links[seat]
		if due := link.sinceTold >= napTicks || env.beat%napStatusInterval == 0; !due && link.offered && link.told && s.offers(env, peers, seat) {
			seats, link.sinceSkipped = seats.With(seat), 0
		}
	}
	return seats
}

// tell returns what a heartbeat to a seat says of naps.
func (s *naps) tell(env *environment, peers *peerTable, seat Seat) bool {
	s.links[seat].told, s.links[seat].sinceTold = s.offers(env, peers, seat), 0
	return s.links[seat].told
}

// onEcho takes a fresh heartbeat, and returns the link's delay. The echo of the last beat before a nap is older than that, by the nap at most.
func (s *naps) onEcho(peers *peerTable, from Seat, offered bool, age ticks) (delay ticks) {
	link := &s.links[from]
	if link.offered, link.excuse = offered, 0; offered {
		link.excuse = napTicks
	}
	if age > link.sinceSkipped {
		return max(min(age, peers.seats[from].delay), age-min(age, napTicks))
	}
	return age
}
