package remote

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
)

const (
	// A replica beats every 100 ms. A link is given leastPatience, and two round trips: see patience.
	leastPatience, longestRoundTrip = 500 * time.Millisecond, time.Second
	// firstWord is how long a new link has to connect.
	firstWord = 5 * time.Second
	// A gateway says something at least once in each wordInterval.
	wordInterval = time.Second
	// freshLook is for how long a look at a client holds, apart from the time that the news takes. A replica allows its own looks as much.
	freshLook = 50 * time.Millisecond
	// A link is given time to carry a message at thinnest bytes a second. Half a second's worth makes it a long one.
	thinnest = 8000
)

// A wire carries one link. No method may block.
type wire interface {
	// send may be called unless the wire is full.
	send(m *pb.Upward, size int)
	full() bool
	// backlog is the bytes that it has yet to send, and received those that have come.
	backlog() int
	received() uint64
	// judge may be called once a message has come.
	judge() pb.GatewaysClient
	close()
}

// An event is a message of a link's, or the error that has ended it.
type event struct {
	link    *link
	message *pb.Downward
	err     error
}

// A link leads to one replica. At first it is a candidate, which only listens. It may then be chosen, and
// later be left. One that has been left stays until its writes have outcomes.
//
// Invariant: beat is a reading of the replica's clock from no later than beatAt.
// Restored: every message replaces both, and the replica refuses an echo from its future.
type link struct {
	address string
	wire    wire
	opened  time.Time
	// chosen stays set when the link is left. begun is set once it has had its first marks, and ended once it is closed.
	chosen, begun, ended bool
	// unmarked is set while the replica's sieve is empty, and the first marks have yet to be sent whole.
	unmarked bool

	// standing is nil until the first message, which came at greeted. The latest came at standingAt.
	standing            *pb.Standing
	greeted, standingAt time.Time
	members             []string
	majority            int
	beat                uint64
	beatAt              time.Time
	seal                []byte
	// permitted is when its writes last got new permits.
	permitted time.Time
	// roundTrip is quick to rise, and quickest slow.
	roundTrip, quickest time.Duration

	// spoke is this end's clock in its latest message, and heard that in the latest which has arrived.
	spoke, heard uint64
	// long has the long messages that may be on their way. Those that were sent up to queued have waited behind a very long one.
	long   []longMessage
	queued uint64
	// No byte has come for silent, and none has been heard for deaf. They count ticks, so that a pause of this process
	// is not held against the replica. Its word that it has heard may be held up, so deaf is never more than it has said.
	silent, deaf time.Duration
	quiet        time.Duration
	// received is the wire's count at the last tick.
	received uint64
	// luck breaks ties, so that gateways which move at once do not all choose alike.
	luck float64

	calls map[uint64]*call
	lane  lane.Lane
	// taken is the number of the latest slices that the replica has acknowledged.
	taken uint64
}

type longMessage struct {
	sent  uint64
	bytes int
}

// patience is how long the link may be silent.
func (l *link) patience() time.Duration {
	return leastPatience + 2*min(max(l.roundTrip, 0), longestRoundTrip)
}

// deafness is how long the replica may hear nothing new. It hears bytes only when their frame is whole.
func (l *link) deafness() time.Duration {
	var crossing time.Duration
	for _, m := range l.long {
		crossing = max(crossing, time.Duration(m.bytes)*time.Second/thinnest)
	}
	return max(2*l.patience(), min(l.patience()+crossing, batcher.ReplyTimeout))
}

// permit is for how long after the latest beat a write may start, if its client is found waiting after now. The beat took
// one way, and the permit takes the other. So a write starts hardly later than the news of a hang-up could have come.
func (l *link) permit(now time.Time) time.Duration {
	return now.Sub(l.beatAt) + min(max(l.quickest, 0), longestRoundTrip)*5/4 + freshLook
}

// queueing is about how long messages wait on the link. Permits at each tick would add to that, and lapse.
func (l *link) queueing() time.Duration { return min(l.roundTrip-l.quickest, leastPatience/2) }

func (l *link) clock(now time.Time) uint64 { return uint64(now.Sub(l.opened).Milliseconds()) + 1 }

func (l *link) hear(m *pb.Downward, now time.Time) {
	if l.beat, l.beatAt, l.silent = m.Beat, now, 0; l.greeted.IsZero() {
		l.greeted, l.roundTrip, l.quickest = now, now.Sub(l.opened)/2, now.Sub(l.opened)/2
	}
	if l.quiet = time.Duration(m.Quiet) * time.Millisecond; m.Heard != l.heard {
		l.heard, l.deaf = m.Heard, 0
		l.measure(time.Duration(m.Held)*time.Millisecond, now)
	}
	if m.Standing != nil {
		l.standing, l.standingAt = m.Standing, now
	}
	if members := m.Standing.GetMembers(); members != nil {
		l.members, l.majority = members, int(m.Standing.Majority)
	}
}

// measure takes the round trip of the latest message that was heard, unless that shows the link's width more than its length.
func (l *link) measure(held time.Duration, now time.Time) {
	l.long = slices.DeleteFunc(l.long, func(m longMessage) bool {
		if m.sent <= l.heard && m.bytes > messageBytes {
			l.queued = l.clock(now)
		}
		return m.sent < l.heard || m.sent > l.clock(now)
	})
	if l.queued = min(l.queued, l.clock(now)); l.heard <= l.queued {
		return
	}
	sample := min(max(time.Duration(l.clock(now)-l.heard)*time.Millisecond-held, 0), longestRoundTrip)
	l.roundTrip = min(max(l.roundTrip, 0), longestRoundTrip)
	l.quickest = min(sample, max(l.quickest, 0)*7/8+sample/8)
	l.roundTrip += max((sample-l.roundTrip)/2, (sample-l.roundTrip)/8)
}

// tick reports whether any bytes have come.
func (l *link) tick() (stirred bool) {
	l.silent, l.deaf = max(l.silent, 0)+tick, max(l.deaf, 0)+tick
	received := l.wire.received()
	if stirred, l.received = received != l.received, received; stirred && l.standing != nil { // part of a long message
		l.silent = 0
	}
	if l.deaf = min(l.deaf, l.quiet); l.heard == l.spoke {
		l.deaf = 0
	}
	return stirred
}

func (l *link) send(m *pb.Upward, now time.Time) {
	l.spoke = l.clock(now)
	if m.Echo, m.Sent = l.beat, l.spoke; len(m.Envelopes)+len(m.Awaited) > 0 {
		m.Permit = uint32(l.permit(now).Milliseconds())
	}
	size := m.SizeVT()
	l.wire.send(m, size)
	l.noteSize(size, now)
}

func (l *link) noteSize(bytes int, now time.Time) {
	if bytes > thinnest/2 {
		l.long = append(l.long, longMessage{l.clock(now), bytes})
	}
}

// A grade says how well a link would serve.
type grade int

const (
	dead grade = iota
	troubled
	weary
	good
)

func (l *link) grade() grade {
	switch {
	case l == nil || l.ended || l.standing == nil || l.silent > l.patience() || l.deaf > l.deafness():
		return dead
	case l.standing.Trouble != "":
		return troubled
	case l.standing.Weary:
		return weary
	}
	return good
}

// wait is what its replica's latest batches took.
func (l *link) wait() time.Duration { return time.Duration(l.standing.GetWait()) * time.Millisecond }

func (l *link) slowerThan(other *link) bool {
	return l.wait() > max(2*other.wait()+slowWait/4, slowWait)
}

// hopeless reports whether a new connection would do better, since TCP waits ever longer to try again.
func (l *link) hopeless() bool {
	if l.standing == nil {
		return l.silent > firstWord
	}
	return l.silent > 4*l.patience() || l.deaf > max(4*l.patience(), l.deafness())
}

func (l *link) end() {
	if !l.ended {
		l.ended = true
		l.wire.close()
	}
}
