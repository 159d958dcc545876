package consensus

import (
	"cmp"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A machine that is resumed from a snapshot of its memory has forgotten all that it promised and acknowledged after
// the snapshot, and has not booted. But its uptime has stood still meanwhile, so its peers' beats *leap*. They do not
// after a partition, or a pause of the process alone. A peer that has restarted has new beats, so its clocks must show the leap.
//
// A machine that was only frozen sees the same leap. So it keeps its vote if it hears enough peers to learn of any
// write that it has forgotten. Otherwise it gives the vote up, as after a boot.

// thaw ignores the peers whose beats have leapt, until that is decided. They get no echo, and so ignore this replica too.
//
// Invariant: none is needed, since it is safe to lose heartbeats, and to give up a vote.
// Restored: a sighting counts only with its checksum. Once a majority is heard, all are dropped within thawTimeout.
type thaw struct {
	// uptimes has the uptime at each recent beat, and now the latest.
	uptimes [peerTimeout]time.Duration
	now     time.Duration
	seats   [MaxSeats]sighting
	clocks  [MaxSeats]peerClocks
	// waited is how long some beat has been too far ahead.
	waited ticks
}

// sighting says that a peer was at a beat no earlier than some uptime of this replica's.
type sighting struct {
	beat, sum uint64
	at        time.Duration
	// bridged is how many ticks of that time the peer's clocks had counted by that beat, if it has restarted.
	bridged uint64
	// latest is the beat that the peer last sent, age ticks ago.
	latest uint64
	age    ticks
	// leaptAt is the uptime at which a tick found it too far ahead, or zero. The time since makes up for nothing.
	leaptAt time.Duration
}

func (s *sighting) checksum() uint64 {
	return checksum.OfNumbers(s.beat, s.bridged, uint64(s.at), uint64(s.leaptAt))
}

// continues reports whether the latest beat is of the same process. Beats start at random.
func (s *sighting) continues(now time.Duration) bool {
	return s.latest-s.beat <= math.MaxUint32 && 0 < s.at && s.at <= now && s.sum == s.checksum()
}

// leapt allows for beats that come twice as fast, and for clocks that gain an eighth, which is more than Linux slews them by.
func (s *sighting) leapt(now time.Duration) bool {
	now = cmp.Or(s.leaptAt, now)
	passed := uint64((now - s.at) / TickInterval)
	gain := passed
	if s.bridged != 0 {
		gain /= 8
	}
	return s.bridged+s.latest-s.beat > passed+gain+uint64(peerTimeout) && s.continues(now)
}

// peerClocks is a sighting that outlasts the peer's process: what its clocks showed while it was last heard as a voter.
type peerClocks struct {
	incarnation Incarnation
	clock       Time
	uptime      uint64
	// at is as in a sighting. A process that has been paused may send an old reading
	// with a fresh echo, so at comes from the echo of the reading before, and next from this one's.
	at, next time.Duration
	// beat is one of the last process whose clocks have been compared.
	beat, sum uint64
}

func (c *peerClocks) checksum() uint64 {
	return checksum.OfNumbers(uint64(c.incarnation), uint64(c.clock), c.uptime, uint64(c.at), uint64(c.next), c.beat)
}

func (c *peerClocks) known() bool { return c.at > 0 && c.sum == c.checksum() }

// precede reports whether a beat is that of a new process, whose clocks have yet to be compared.
func (c *peerClocks) precede(beat uint64) bool {
	return min(beat-c.beat, c.beat-beat) > math.MaxUint32 && c.known()
}

func (c *peerClocks) read(h *Heartbeat, echoed time.Duration) {
	s, at := h.Status, echoed
	if s == nil || !s.Voter || s.Uptime == c.uptime {
		return
	}
	if c.known() {
		at = c.next
	}
	*c = peerClocks{incarnation: s.Incarnation, clock: s.Clock, uptime: s.Uptime, at: at, next: echoed, beat: h.Beat}
	c.sum = c.checksum()
}

// until returns the ticks up to a later status. A wall clock can be set, so it alone counts only if the machine may have booted.
func (c *peerClocks) until(s *Status) uint64 {
	passed := uint64((max(s.Clock, c.clock) - c.clock) / (Second / Time(oneSecond)))
	if s.Incarnation == c.incarnation {
		return min(passed, max(s.Uptime, c.uptime)-c.uptime)
	}
	return passed
}

// onRestart carries a sighting over to the peer's new process, and reports whether the heartbeat says enough for that.
// A peer without a vote cannot help to hide a write.
func (t *thaw) onRestart(from Seat, h *Heartbeat) bool {
	s, c := &t.seats[from], &t.clocks[from]
	if h.Status == nil || h.Status.Condition == Starting {
		return false
	}
	if h.Status.Voter {
		*s = sighting{beat: h.Beat, at: c.at, bridged: c.until(h.Status)}
		s.sum = s.checksum()
	}
	c.beat = h.Beat
	c.sum = c.checksum()
	return true
}

// mayHaveMissed reports whether a heartbeat is to be ignored, since this machine may have stood still.
func (n *Node) mayHaveMissed(from Seat, h *Heartbeat) bool {
	if t := &n.thaw; t.clocks[from].precede(h.Beat) && !t.onRestart(from, h) && h.Vote.Counts {
		n.peers.onBeat(from, &Heartbeat{Beat: h.Beat}) // without an echo the peer might never send its status
		return true
	}
	return n.thaw.onHeartbeat(&n.env, from, h)
}

func (t *thaw) onHeartbeat(env *environment, from Seat, h *Heartbeat) (leapt bool) {
	s := &t.seats[from]
	if s.latest, s.age = h.Beat, 0; s.leapt(t.now) {
		return env.all().Has(from)
	}
	if env.beat-h.Echo < uint64(peerTimeout) {
		s.beat, s.at, s.bridged, s.leaptAt = h.Beat, t.uptimes[h.Echo%uint64(peerTimeout)], 0, 0
		s.sum = s.checksum()
		t.clocks[from].read(h, s.at)
	}
	return false
}

// tick returns the seats that may alone hold a write which this replica has forgotten, if it is to give up its vote.
func (t *thaw) tick(env *environment, uptime time.Duration) (unheard Seats) {
	t.now, t.uptimes[env.beat%uint64(peerTimeout)] = uptime, uptime
	t.waited.up()
	var suspect, leapt, steady Seats
	for seat := range env.others(env.all()) {
		s := &t.seats[seat]
		if s.age.up(); s.leapt(uptime) {
			suspect, s.leaptAt = suspect.With(seat), cmp.Or(s.leaptAt, uptime)
			s.sum = s.checksum()
		}
		switch {
		case s.age > min(t.waited/2, peerTimeout): // the snapshot may have had heartbeats in it
			unheard = unheard.With(seat)
		case t.clocks[seat].precede(s.latest): // it is still reading its disk
			unheard = unheard.With(seat)
		case suspect.Has(seat):
			leapt = leapt.With(seat)
		case s.continues(uptime): // it may have been resumed too
			steady = steady.With(seat)
		}
	}
	switch {
	case suspect == 0:
		t.waited = 0
		return 0
	case unheard == 0 || !env.isMajority((unheard | steady).With(env.self())):
		unheard = 0
	case !env.isMajority(^unheard):
		t.waited = min(t.waited, thawTimeout-dialWait)
		return 0
	case t.waited <= thawTimeout:
		return 0
	case leapt.Count() <= steady.Count(): // it is those peers whose clocks have jumped
		unheard = 0
	}
	t.seats, t.clocks, t.waited = [MaxSeats]sighting{}, [MaxSeats]peerClocks{}, 0
	return unheard
}

func (n *Node) tickThaw(uptime time.Duration) {
	env := &n.env
	if unheard := n.thaw.tick(env, uptime); unheard != 0 && n.mark.recovered() {
		n.mark.newIncarnation(env)
		n.peers.clearOwnVote(env)
		n.leadership.stepDown()
		env.notify(NoticeReturned, "its machine has stood still, and %v are away; joining as incarnation %x", unheard, n.mark.Incarnation)
	}
}
