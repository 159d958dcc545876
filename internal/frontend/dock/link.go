package dock

import (
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

const (
	// A link says something at least once in each beatInterval. It looks at the replica's standing twice as often.
	beatInterval, lookInterval = 100 * time.Millisecond, 50 * time.Millisecond
	// standingInterval is how often it repeats a standing, which mends the gateway's copy.
	standingInterval = 5 * time.Second
	// A gateway speaks every second on the link that it uses. Any link ends after longestSilence.
	longestSilence = 15 * time.Second
	// maxHeld is the messages of about a second.
	maxHeld = 1024
	// maxUnclaimedBytes is more than a gateway's own batcher admits.
	maxUnclaimedBytes = 96 << 20
	// A gateway names its version with its first bytes. After versionWait it is taken to have none.
	versionWait = 3 * time.Second
)

var (
	errSilent  = status.Error(codes.Unavailable, "the gateway has been silent")
	errVersion = status.Error(codes.FailedPrecondition, "this gateway and the replica are of different releases; upgrade the older one")
	errSlices  = status.Error(codes.DataLoss, "the gateway's slices do not add up")
)

// A link is the handler of one call of Link.
//
// Invariant: none is needed beyond those of its parts.
// Restored: a gateway leaves a link that falls silent, and a new one inherits nothing.
type link struct {
	dock *Dock
	call *rpc.Call
	// The link's clock, which the beats show, counts from opened.
	opened time.Time
	// alarm wakes it at due.
	alarm *time.Timer
	due   time.Time
	// failure ends the link at its next step.
	failure error

	// greeted is set once the gateway has named its version. Until then nothing is said.
	greeted bool
	// heard is the gateway's clock in the message that came at heardAt.
	heard            uint64
	heardAt, spokeAt time.Time
	// arriving is how much of the next message had come at stirredAt, when the latest bytes did.
	arriving  int
	stirredAt time.Time
	// rest replaces beatInterval if it is longer.
	rest time.Duration
	// told is the standing that was sent at toldAt, without its time and members.
	told             *pb.Standing
	toldAt, lookedAt time.Time

	// While verdict is set, the gateway's seals are being judged, and its messages wait in held.
	verdict chan error
	held    []heldMessage

	// censusDue goes with the next message.
	censusDue atomic.Bool

	calls calls
	feed  feed
	lane  lane.Lane
}

type heldMessage struct {
	*pb.Upward
	cost int
}

func newLink(d *Dock, call *rpc.Call) *link {
	l := &link{dock: d, call: call, opened: time.Now(), stirredAt: time.Now(), alarm: time.AfterFunc(lookInterval, call.Wake)}
	if l.calls.link = l; !call.Caller().IsGateway() {
		l.failure = errNoGateway
	} else if l.failure = d.enter(l); l.failure == nil {
		call.Widen()
	}
	return l
}

// clock is never zero, so a message without an echo has a stale one.
func (l *link) clock(now time.Time) time.Duration { return now.Sub(l.opened) + time.Minute }

func (l *link) interval() time.Duration { return min(max(l.rest, beatInterval), standingInterval) }

// Receive implements [rpc.Handler].
func (l *link) Receive(m rpc.Message) bool {
	if l.failure != nil || l.calls.backedUp() || len(l.held) >= maxHeld {
		return false
	}
	m = m.Keep()
	in := new(pb.Upward)
	if err := nativeapi.DecodeList(m.Bytes, in); err != nil {
		l.failure = rpc.Undecodable(err)
		return true
	}
	if l.greeted = l.greeted || in.Version == pb.LinkVersion; !l.greeted {
		l.failure = errVersion
		return true
	}
	l.heard, l.heardAt, l.rest = in.Sent, time.Now(), time.Duration(in.Rest)*time.Millisecond
	if l.stirredAt = l.heardAt; in.Shown != nil && l.verdict == nil && l.feed.sieve == nil {
		l.judge(in.Shown)
	}
	if l.verdict == nil {
		l.take(in)
	} else {
		l.held = append(l.held, heldMessage{in, len(m.Bytes) + callBytes*(1+len(in.Envelopes))})
		l.call.Hold(l.held[len(l.held)-1].cost)
	}
	return true
}

// judge does for all of a gateway's clients what each does when it connects again. Theirs have stayed connected.
func (l *link) judge(shown *pb.JudgeRequest) {
	ctx, verdict := l.call.Context(), make(chan error, 1)
	l.verdict = verdict
	go func() {
		verdict <- l.dock.config.Native.JudgeAhead(ctx, nativeapi.Plausible(shown.Presented), shown.SeenIndex)
		l.call.Wake()
	}()
}

func (l *link) obeyVerdict() {
	select {
	case err := <-l.verdict:
		if err != nil {
			l.failure = status.Error(codes.Aborted, err.Error())
		}
		for _, m := range l.held {
			l.call.Hold(-m.cost)
			l.take(m.Upward)
		}
		l.verdict, l.held = nil, nil
	default:
	}
}

func (l *link) take(in *pb.Upward) {
	held := l.lane.Held()
	if in.Marks != nil && l.failure == nil {
		l.failure = l.mark(in.Marks)
	}
	if l.failure != nil {
		return
	}
	if len(in.Seals) > 0 && l.call.Caller().Err() == nil {
		for _, seal := range nativeapi.Plausible(in.Seals) {
			l.dock.config.Backend.Present(seal)
		}
	}
	if in.Slices != nil {
		if _, err := l.lane.Take(in.Slices, time.Now()); err != nil || l.lane.Held() > maxUnclaimedBytes {
			l.failure = errSlices
			return
		}
		l.calls.forget(in.Slices.Dropped)
	}
	l.failure = l.calls.obey(in)
	l.call.Hold(l.lane.Held() - held)
}

func (l *link) mark(marks *pb.Marks) error {
	if l.feed.sieve == nil && marks.Sliced {
		return errSlices
	} else if l.feed.sieve == nil {
		l.dock.attach(l)
		l.lane.Probe()
		l.call.Caller().Occupy(sieveBytes)
	}
	if marks.Sliced {
		var first pb.Marks
		if parcel, whole := l.lane.Claim(lane.Marks); !whole || len(parcel) > 2*sieveBytes || first.UnmarshalVT(parcel) != nil {
			return errSlices
		}
		l.feed.sieve.Follow(true, first.Whole, nil, first.Added)
	}
	return l.feed.mark(marks)
}

// Step implements [rpc.Handler].
func (l *link) Step() {
	l.obeyVerdict()
	now := time.Now()
	rang := !now.Before(l.due) || l.due.Sub(now) > lookInterval
	if rang && !l.due.IsZero() {
		l.lane.Late(now.Sub(l.due), now)
	}
	if arriving := l.call.Arriving(); arriving != l.arriving {
		l.arriving, l.stirredAt = arriving, now
	}
	for l.greeted && !l.call.Backlogged() && l.objection(now) == nil && l.speak(now) {
	}
	if err := l.objection(now); err != nil {
		l.close(err)
	} else if rang {
		l.due = now.Add(min(lookInterval, max(l.interval()-now.Sub(l.spokeAt), lookInterval/10)))
		l.alarm.Reset(time.Until(l.due))
	}
}

func (l *link) objection(now time.Time) error {
	switch err := l.call.Caller().Ended(); {
	case errors.Is(err, access.ErrRevoked):
		return status.Error(codes.Unauthenticated, "the gateway's certificate has been revoked")
	case err != nil:
		return status.Error(codes.Unavailable, err.Error())
	case l.dock.config.Succession > 0 && l.dock.config.Unfilled(): // A gateway that heard its standing would leave the old site for good.
		return errUnfilled
	case l.failure != nil:
		return l.failure
	case l.call.Closed() || l.call.Ended() != nil || now.Sub(l.stirredAt).Abs() > longestSilence:
		return errSilent
	case !l.greeted && now.Sub(l.opened).Abs() > versionWait:
		return errVersion
	}
	return nil
}

// speak sends a message if one is due, and reports whether it did.
func (l *link) speak(now time.Time) bool {
	out := &pb.Downward{Standing: l.news(now)}
	l.calls.take(out, now)
	urgent, err := l.feed.advance(&l.lane, l.call.Caller(), now)
	if l.failure = err; err != nil {
		return false
	}
	var sent []uint64
	out.Slices, sent = l.lane.Cut(now)
	if !urgent && out.Slices == nil && out.Standing == nil && len(out.Outcomes) == 0 && now.Sub(l.spokeAt).Abs() < l.interval() {
		return false
	}
	l.calls.conclude(out, sent)
	l.feed.take(out, &l.lane, l.dock.config.Backend)
	out.Quiet = uint32(now.Sub(l.stirredAt).Milliseconds())
	out.Beat, out.Heard, out.Held = uint64(l.clock(now).Milliseconds()), l.heard, uint32(now.Sub(l.heardAt).Milliseconds())
	l.spokeAt, out.Census = now, l.censusDue.Swap(false)
	l.call.Send(out, nil)
	return true
}

// news returns the replica's standing if the gateway should hear it.
func (l *link) news(now time.Time) *pb.Standing {
	if now.Sub(l.lookedAt).Abs() < lookInterval {
		return nil
	}
	config := &l.dock.config
	manifest, group, name := config.Backend.Manifest(), config.Backend.Group(), config.Native.Group()
	s := &pb.Standing{
		Group: name, Succession: config.Succession, Check: pb.SiteCheck(config.Native.Group(), config.Succession), Seat: int32(group.Self), Leader: int32(group.Leader),
		Weary: config.Weary(), Gateways: uint32(len(l.dock.Gateways())), Manifest: uint32(manifest), Attached: l.feed.sieve != nil,
		Wait: uint32(config.Wait().Milliseconds()), Version: pb.LinkVersion,
	}
	if err := l.trouble(); err != nil {
		s.Trouble = err.Error()
	}
	before := l.told
	if l.lookedAt = now; before != nil && sameStanding(before, s) && now.Sub(l.toldAt).Abs() < standingInterval {
		return nil
	}
	if s.Time = config.Now().UnixMilli(); before == nil || before.Manifest != s.Manifest {
		s.Members, s.Majority = addresses(group)
	}
	l.told, l.toldAt = s, now
	return s
}

func (l *link) trouble() error {
	if config := &l.dock.config; config.Stopping != nil && config.Stopping() {
		return backend.ErrStopping
	} else if err := config.Backend.Ready(); err != nil {
		return err
	}
	return l.call.Caller().Err()
}

// sameStanding overlooks a small change of the wait, since the link may be thin.
func sameStanding(a, b *pb.Standing) bool {
	const slack = 25
	return max(a.Wait, b.Wait) <= min(a.Wait, b.Wait)*5/4+slack && a.Leader == b.Leader && a.Trouble == b.Trouble && a.Weary == b.Weary && a.Gateways == b.Gateways && a.Manifest == b.Manifest && a.Attached == b.Attached
}

func addresses(group backend.Group) (urls []string, majority uint32) {
	var voters uint32
	for _, member := range group.Members {
		if urls = append(urls, member.ClientURL); !member.Standby {
			voters++
		}
	}
	return urls, voters/2 + 1
}

func (l *link) close(err error) {
	l.alarm.Stop()
	l.dock.detach(l)
	l.calls.close()
	if l.feed.sieve != nil {
		l.call.Caller().Occupy(-sieveBytes)
	}
	l.call.Finish(err)
}
