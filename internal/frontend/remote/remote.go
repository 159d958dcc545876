// Package remote is the [backend.Backend] of a gateway. It gives a batcher's batches to one replica, over a
// link whose other end is package dock, and moves to another when that one fails, lags or has too many gateways.
//
// One goroutine, [Backend.Run], owns a carrier, which has all the rules and neither goroutines nor sockets:
//
//	calls.go     when a request may be sent, sent again, or called unknown
//	crossing.go  how a long request or reply crosses in slices, and for how long it may
//	echo.go      whether the client of a slow write still waits
//	choice.go    which replica to use
//	link.go      what is known of one link
//	seen.go      what a new link must not go back from
//	blackout.go  whether the group is down, or this gateway is cut off
//
// The rest is wire.go, which carries a link over gRPC, witnesses.go, which asks other gateways, and marks.go, which has the keys that are watched.
package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/lookup"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

const (
	tick = 25 * time.Millisecond
	// Requests gather for an eighth of the time that they take anyway, and at most for longestGathering.
	longestGathering = 4 * time.Millisecond
	// firstSeat is the seat that gateways count theirs from, so that none is taken for a replica.
	firstSeat = 128
)

// Config describes a gateway's way to its group.
type Config struct {
	// Endpoints are some replicas' client addresses, as HOST:PORT. Nobody may change them.
	Endpoints []string
	// TLS is for replicas, and GatewayTLS for other gateways. Both are nil for plain text.
	TLS, GatewayTLS *tls.Config
	// Dial may be nil, for TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// hosts tells how many an address leads to, in turn. If it is nil, each leads to one.
	hosts func(address string) int
	// Gateways are the URLs that clients are told in place of the members', this gateway's first.
	Gateways []string
	Access   *access.Controller
	Log      *slog.Logger
}

// Backend is a batcher whose destination is a replica in another process.
type Backend struct {
	*batcher.Batcher
	marks

	config  Config
	carrier *carrier
	wake    access.Bell
	// events are from the links' goroutines, which running counts, and seals are for Present.
	events  chan event
	running sync.WaitGroup
	seals   chan []byte

	witnesses witnesses
	// endpoints replace the configuration's.
	endpoints atomic.Pointer[[]string]

	view   atomic.Pointer[View]
	outage backend.Outage[View]
	sealed atomic.Pointer[pb.SealedIndex]
	joined chan struct{}

	// reporting is held while a lost revision is reported, and answering during a census.
	reporting, answering sync.Mutex
	followers            atomic.Pointer[[]func([]byte)]
}

// View is how a gateway stands with its group. Nobody may change it.
type View struct {
	// Group is zero until the gateway has joined one.
	Group uint64
	// Replica is the address of the one in use, or empty. Seat is its seat, and Leader the leader's or -1.
	Replica      string
	Seat, Leader int
	RoundTrip    time.Duration
	// Moves counts the changes of replica.
	Moves uint64
	// Trouble says why requests are held back. It has lasted for Outage.
	Trouble error
	Outage  time.Duration

	steady, blackout, crossing bool
	grace, silence             time.Duration
	// check is the [pb.SiteCheck] of the group and its succession.
	succession uint32
	check      string
	// The group's time was groupTime at timeAt.
	groupTime, timeAt time.Time
	judge             pb.GatewaysClient
}

// New returns a backend, which does nothing until Run.
func New(config Config, registry prometheus.Registerer) *Backend {
	if config.Dial == nil {
		names := new(lookup.Turns)
		config.Dial, config.hosts = names.Dial, names.Hosts
	}
	b := &Backend{config: config, wake: access.NewBell(), events: make(chan event, 64), seals: make(chan []byte, 64), joined: make(chan struct{})}
	b.Batcher = batcher.New(b, registry)
	b.SetEndpoints(config.Endpoints)
	b.followers.Store(new([]func([]byte)))
	b.view.Store(&View{Leader: -1, Trouble: errStarting})
	with := promauto.With(registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_gateway_round_trip_seconds", Help: "The round trip to the replica in use."},
		func() float64 { return b.View().RoundTrip.Seconds() })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "keelhaul_gateway_moves_total", Help: "Changes of the replica in use."},
		func() float64 { return float64(b.View().Moves) })
	return b
}

// Run carries requests until ctx ends, and then fails them all. It calls alive at each tick. Its only error is damage to its memory.
func (b *Backend) Run(ctx context.Context, alive func()) error {
	ctx, stop := context.WithCancel(ctx)
	b.carrier = newCarrier(host{b, ctx}, &b.marks, b.config)
	b.carrier.hosts = b.config.hosts
	defer b.running.Wait()
	defer b.Close()
	defer stop()
	ticker, gathered := time.NewTicker(tick), time.NewTimer(tick)
	defer ticker.Stop()
	defer gathered.Stop()
	for wake, c := b.wake, b.carrier; ; {
		select {
		case <-ctx.Done():
			return nil
		case e := <-b.events:
			if c.handle(e, time.Now()); e.message.GetSlices() != nil {
				b.Wake() // to acknowledge them, or to send more
			}
		case seal := <-b.seals:
			c.present(seal)
		case due := <-ticker.C:
			if c.current != nil {
				c.current.lane.Late(time.Since(due), time.Now())
			}
			c.endpoints = *b.endpoints.Load()
			if err := c.tick(time.Now()); err != nil {
				return err
			}
			view := c.view()
			view.succession, view.check = c.succession, c.groupCheck
			b.publish(view)
			b.consult(ctx, c.outage > askAfter && c.outage < longestBlackout && c.group != "")
			b.Expire(time.Now())
			b.send()
			alive()
		case <-gathered.C:
			wake = b.wake
		case <-wake:
			if b.send(); b.Latency() > 0 {
				wake = nil
				gathered.Reset(min(b.Latency()/8, longestGathering))
			}
		}
	}
}

func (b *Backend) send() {
	if b.Cut(b.carrier, time.Now()) && b.carrier.Takes(true) {
		time.AfterFunc(time.Millisecond, b.Wake) // some wait for news of their clients, or did not fit
	}
	b.carrier.dispatch(time.Now())
}

func (b *Backend) publish(view *View) {
	if before := b.view.Swap(view); before.Group == 0 && view.Group != 0 {
		close(b.joined)
	}
}

// host is what a carrier has of the world.
type host struct {
	*Backend
	ctx context.Context
}

func (h host) connect(l *link) wire { return h.dial(h.ctx, l) }

func (h host) othersAreOut() bool { return h.witnesses.areOut() }

func (h host) tell(changes [][]byte, sealed *pb.SealedIndex) {
	if sealed != nil {
		h.sealed.Store(sealed)
	}
	for _, piece := range changes {
		for _, follow := range *h.followers.Load() {
			follow(piece)
		}
	}
}

// SetEndpoints replaces those of the configuration, for the links that are opened later. Nobody may change them.
func (b *Backend) SetEndpoints(endpoints []string) { b.endpoints.Store(&endpoints) }

// View returns the latest view.
func (b *Backend) View() *View { return b.view.Load() }

// Joined is closed once Group knows the group's ID.
func (b *Backend) Joined() <-chan struct{} { return b.joined }

// Now returns the group's time, or this machine's until that has been heard.
func (b *Backend) Now() time.Time {
	if view := b.View(); !view.timeAt.IsZero() {
		return view.groupTime.Add(time.Since(view.timeAt))
	}
	return time.Now()
}

// Refusal implements [batcher.Destination]. Requests wait through a short outage, so that clients do not notice it.
func (b *Backend) Refusal() error {
	if view := b.View(); view.Trouble != nil && view.Outage > batcher.ReplyTimeout {
		return b.outage.Refusal(view, func() error { return view.Trouble })
	}
	return nil
}

// Condition implements [batcher.Destination].
func (b *Backend) Condition() batcher.Condition {
	if b.View().Trouble != nil {
		return batcher.Condition{Standing: admission.Behind}
	}
	return batcher.Condition{}
}

// Wake implements [batcher.Destination].
func (b *Backend) Wake() { b.wake.Wake() }

// Follow implements [backend.Backend]. Only one goroutine may call it.
func (b *Backend) Follow(follow func([]byte)) {
	b.followers.Store(new(append(slices.Clip(*b.followers.Load()), follow)))
}

// Ready implements [backend.Backend].
func (b *Backend) Ready() error {
	if err := b.View().Trouble; err != nil {
		return err
	}
	return b.config.Access.Ready()
}

// Present implements [backend.Backend].
func (b *Backend) Present(seal []byte) {
	select {
	case b.seals <- slices.Clone(seal):
	default:
	}
}

// Compare implements [backend.Backend]. Without the secret a gateway can tell nothing, so the APIs call Judge.
func (b *Backend) Compare(_, _ []byte) backend.Kinship { return backend.LogDecides }

var errUnjudged = errors.New("no replica has checked the client's seal in time")

// Judge implements [backend.Remote]. It asks whichever replica is in use, until one has a verdict.
func (b *Backend) Judge(ctx context.Context, presented [][]byte, seenIndex int64, later []byte) error {
	ctx, cancel := context.WithTimeout(ctx, batcher.LongestWait)
	defer cancel()
	for request := (&pb.JudgeRequest{Presented: presented, SeenIndex: seenIndex, Later: later}); ctx.Err() == nil; time.Sleep(tick) {
		if view := b.View(); view.Trouble == nil {
			if _, err := view.judge.Judge(ctx, request); err == nil {
				return nil
			} else if status.Code(err) == codes.Aborted {
				return errors.New(status.Convert(err).Message())
			}
		}
	}
	return errUnjudged
}

// ReportLost has a replica count a revision that a client has named, and only a lost write can have had.
// It does not wait, and drops the report if another is under way.
func (b *Backend) ReportLost(revision int64) {
	if b.reporting.TryLock() {
		go func() {
			defer b.reporting.Unlock()
			_ = b.Judge(context.Background(), nil, revision, nil) // the client will name it again
		}()
	}
}

// Steady implements [backend.Remote].
func (b *Backend) Steady() bool { return b.View().steady }

// Succession implements [backend.Moving].
func (b *Backend) Succession() uint32 {
	if v := b.View(); v.succession > 0 && pb.SiteCheck(strconv.FormatUint(v.Group, 16), v.succession) == v.check {
		return v.succession
	}
	return 0
}

// Crossing implements [backend.Distant].
func (b *Backend) Crossing() bool { return b.View().crossing }

// Silence implements [backend.Listening].
func (b *Backend) Silence() time.Duration { return b.View().silence }

// Blackout implements [backend.Remote].
func (b *Backend) Blackout() bool { return b.View().blackout }

// Grace implements [backend.Remote].
func (b *Backend) Grace() time.Duration { return b.View().grace }

// Seal implements [backend.Backend].
func (b *Backend) Seal(epoch, index uint64) []byte {
	if sealed := b.sealed.Load(); sealed.GetEpoch() == epoch && sealed.GetIndex() >= index {
		return sealed.GetSeal()
	}
	return nil
}

// Group implements [backend.Backend]. Its members are gateways, so that a client which came by one stays with them.
// Stock clients look for the leader among the members, so the first stands for it.
func (b *Backend) Group() backend.Group {
	view := b.View()
	group := backend.Group{ID: view.Group, Leader: -1}
	if view.Leader >= 0 {
		group.Leader = firstSeat
	}
	for i, url := range slices.Sorted(slices.Values(b.config.Gateways)) { // so that all give each other the same seats
		if url == b.config.Gateways[0] {
			group.Self = firstSeat + i
		}
		group.Members = append(group.Members, backend.Member{Seat: firstSeat + i, Name: fmt.Sprint("gateway-", i+1), ClientURL: url, PeerURL: url})
	}
	return group
}

// Manifest implements [backend.Backend]. Those members never change, but clients must be told of any others.
func (b *Backend) Manifest() int { return max(len(b.config.Gateways)-1, 0) }
