package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// Spared reports whether a majority serves without this replica, and has everything on disks that work.
// A replica can serve from memory, so otherwise all could give up their files, each trusting the others.
func (n *Node) Spared() bool { return n.env.isMajority(n.othersServing(Point{})) }

// othersServing returns the peers that serve, and whose heads are not below a point.
func (n *Node) othersServing(head Point) Seats {
	env := &n.env
	return n.peers.live(env) & n.peers.where(env, func(seat Seat, p *peer) bool {
		s := &p.status
		return seat != env.self() && s.Voter && s.Accepting && !s.Leaderless && soundDisk(s) && !head.Above(s.Head)
	})
}

// Relief is how far the logs go of a majority that serves without a replica. It is zero if there is none.
type Relief struct {
	// Highest is the highest of their heads, which covers every acknowledged write. A majority has reached Stored.
	Highest, Stored Point
}

// Relief returns how far the logs go of those by whom the replica is [Node.Spared].
func (n *Node) Relief() (r Relief) {
	if !n.Spared() {
		return r
	}
	for seat := range n.othersServing(Point{}).Each() {
		head := n.peers.seats[seat].status.Head
		if head.Above(r.Highest) {
			r.Highest = head
		}
		if head.Above(r.Stored) && n.env.isMajority(n.othersServing(head)) {
			r.Stored = head
		}
	}
	return r
}

// ReliefWait is the wait of a replica that is off for the others to store what it may have acknowledged.
type ReliefWait struct {
	// owed is the highest head of a majority that has served without this replica in this wait, or zero.
	owed Point
}

// Over reports whether a majority that serves has stored all that any of it had at an earlier look.
func (w *ReliefWait) Over(r Relief) bool {
	if w.owed.Position == 0 || w.owed.Above(r.Highest) {
		w.owed = r.Highest
		return false
	}
	return !w.owed.Above(r.Stored)
}

// StoredByOthers reports whether a majority without this replica has whole logs that go as far as a point,
// on disks that work. After a power cut such a majority cannot serve until this replica has started.
func (n *Node) StoredByOthers(head Point) bool {
	env := &n.env
	holders := n.peers.live(env) & n.peers.where(env, func(seat Seat, p *peer) bool {
		s := &p.status
		return seat != env.self() && !s.Blank() && !s.Alarm && !s.Overtaken && soundDisk(s) && s.Head.Compare(head) >= 0
	})
	return env.isMajority(holders)
}

func soundDisk(s *Status) bool { return s.Condition == Whole && !s.Stalled && !s.DiskErrors }
