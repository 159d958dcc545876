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
	debts   debts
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

// mayHaveMissed reports whether a heartbeat is to be ignored, since this machine may have stood still.
func (n *Node) mayHaveMissed(from Seat, h *Heartbeat) bool {
	if t := &n.thaw; t.clocks[from].precede(h.Beat) && !t.onRestart(from, h) && h.Vote.Counts {
		n.peers.onBeat(from, &Heartbeat{Beat: h.Beat}) // without an echo the peer might never send its status
		return true
	}
	leapt := n.thaw.onHeartbeat(&n.env, from, h)
	if leapt {
		n.thaw.debts.note(from, &h.Vote, n.mark.promised(), n.log.tip().Point())
	}
	return leapt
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
	if t.debts.due = unheard == 0 && (t.debts.due || leapt.Count() > steady.Count()); !t.debts.due {
		t.debts = debts{}
	}
	t.seats, t.clocks, t.waited = [MaxSeats]sighting{}, [MaxSeats]peerClocks{}, 0
	return unheard
}

func (n *Node) tickThaw(uptime time.Duration) {
	env := &n.env
	unheard := n.thaw.tick(env, uptime)
	if unheard |= n.thaw.debts.tick(env, &n.peers); unheard != 0 && n.mark.recovered() {
		n.mark.newIncarnation(env)
		n.peers.clearOwnVote(env)
		n.leadership.stepDown()
		env.notify(NoticeReturned, "its machine has stood still, and %v are away; joining as incarnation %x", unheard, n.mark.Incarnation)
	}
}
