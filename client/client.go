package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/lookup"
)

// Config says how to reach one group. Only the endpoints are required. Each of Endpoints, MembersFile, Group and TLS
// that is left out comes from its own variable: see [ConfigFromEnvironment].
type Config struct {
	// Endpoints are the replicas' client addresses, as host:port or as URLs.
	// List them all: the client fails over among these. Once the group's members
	// have changed, it also learns their addresses from the replica that answers.
	// From a gateway it learns the other gateways.
	Endpoints []string

	// MembersFile is where the addresses that the client has learned outlive the program, with the id and
	// the epoch of their group. The file counts only with the same Endpoints and Group. Its failures go to [log/slog].
	MembersFile string

	// Group is the group's id in hexadecimal, as `keelhaul init` prints it. The
	// client then uses no other. Without it, the client belongs to the group that
	// most endpoints are of when it first connects, among those that TLS trusts.
	Group string

	// OnlyEndpoints keeps the client from learning addresses, which spares it
	// attempts at those that it cannot reach. It is off so that a client outlives
	// all the replicas that it was given. Set it behind a proxy, or to test one
	// replica. See journal/protocol/members-change-by-signed-manifests.md.
	OnlyEndpoints bool

	// ForReserve is for a program that restores a reserve, which answers nobody else until it is filled. It is
	// off because such a client cannot use the old site afterwards. See journal/protocol/a-reserve-bears-its-groups-id.md.
	ForReserve bool

	// TLS secures the connections; see [LoadTLS]. If it is nil they are plain
	// text, unless an endpoint begins with https://.
	TLS *tls.Config

	// NoEnvironment ignores those variables. It is off so that they keep any program from a wrong group and from plain
	// text. Set it in a program that uses several groups. See journal/bugs/clients-ignored-their-variables.md.
	NoEnvironment bool

	// Timeout ends a call whose context has no deadline. The default is 30 s.
	Timeout time.Duration

	// Patient has a call that an overload refuses repeated within a quarter of a second, however few are answered.
	// It is off because a fleet that did so would keep the overload going. Set it in an operator's tool, of which
	// few run at once. See journal/bugs/commands-gave-up-in-a-short-overload.md.
	Patient bool

	// HedgeAfter is the least time that a call waits for one replica before it
	// tries another as well. It waits three times as long as the group usually
	// takes if that is more, and 300 ms until it knows. The default is 25 ms.
	HedgeAfter time.Duration

	// Heartbeat is how often a quiet watch hears from its replica, from a second to a minute. One that hangs is
	// left 2 s after that, or as soon as a call finds it slow. The default is a second, which suits a server.
	// On a metered link choose 10 s: see journal/clients/an-idle-device-hears-less.md.
	Heartbeat time.Duration

	// MaxInFlight bounds the calls that have begun and not ended. Further ones
	// fail with [ErrBusy]. The default is 16,384.
	MaxInFlight int

	// OnEpoch is told when replies begin to come from a new epoch. It is called
	// from one goroutine at a time, shortly after the first such reply, and may
	// use the client but not close it.
	OnEpoch func(*EpochChange)

	// Dial replaces the TCP dialer, which uses no proxy.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client talks to one group. It connects when first used, normally to just one
// replica, and an idle Client runs no timers.
type Client struct {
	shortcuts
	config      Config
	dials       *dials
	names       lookup.Turns
	tlsSessions tls.ClientSessionCache
	// Whoever has sent to counting takes the census.
	counting chan struct{}

	// saving is held while the file of members is written.
	saving sync.Mutex

	sequences    sequences
	watchedLocks atomic.Int32

	// life ends at Close, which waits for the goroutines.
	life       context.Context
	end        context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards everything below. Release it with unlock.
	mutex    sync.Mutex
	closed   bool
	calls    callTable
	alarm    alarm
	session  session
	replicas replicas
	hedge    hedge
	witness  witness
	roster   roster
	ration   ration
}

// New returns a client. It does not connect, so it fails only for a bad Config.
func New(config Config) (*Client, error) {
	if config.Timeout < 0 || config.HedgeAfter < 0 || config.MaxInFlight < 0 {
		return nil, errors.New("keelhaul: Timeout, HedgeAfter and MaxInFlight must not be negative")
	}
	if config.Heartbeat != 0 && (config.Heartbeat < time.Second || config.Heartbeat > time.Minute) {
		return nil, errors.New("keelhaul: Heartbeat must be from a second to a minute")
	}
	if err := config.fillFromEnvironment(); err != nil {
		return nil, err
	}
	config.MembersFile = absolute(config.MembersFile)
	config.Timeout = cmp.Or(config.Timeout, 30*time.Second)
	config.HedgeAfter = cmp.Or(config.HedgeAfter, 25*time.Millisecond)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, 16384)
	addresses, secure, err := parseEndpoints(SplitEndpoints(config.Endpoints...))
	if err != nil {
		return nil, err
	}
	group, err := parseGroup(config.Group)
	if err != nil {
		return nil, err
	}
	if secure && config.TLS == nil {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}

	config.Endpoints = addresses
	c := &Client{config: config, replicas: newReplicas(addresses), dials: processDials, counting: make(chan struct{}, 1)}
	if config.Dial != nil {
		c.dials = newDials() // An address may mean anything to it.
	}
	c.names.Dialer.KeepAliveConfig = systemKeepAlive
	c.tlsSessions = tls.NewLRUClientSessionCache(keptSessions)
	c.shortcuts, c.witness.group = shortcuts{c}, group
	c.hedge.minDelay, c.hedge.waits.doubt = config.HedgeAfter, firstPatience
	c.loadMembers()
	c.life, c.end = context.WithCancel(context.Background())
	return c, nil
}

// SplitEndpoints returns the endpoints in lists, as the clients of every language read them. Commas, spaces, tabs,
// line ends, no-break spaces and byte order marks all part one from the next.
func SplitEndpoints(lists ...string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(r rune) bool { return strings.ContainsRune(", \t\r\n\u00a0\ufeff", r) })
}

func parseEndpoints(endpoints []string) (addresses []string, secure bool, err error) {
	if len(endpoints) == 0 {
		return nil, false, errors.New("keelhaul: no endpoints")
	}
	for _, endpoint := range endpoints {
		address, https := strings.CutPrefix(endpoint, "https://")
		address = strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.ContainsFunc(address, func(r rune) bool { return r == '/' || r <= ' ' || r > '~' }) {
			return nil, false, fmt.Errorf("keelhaul: endpoint %q is not host:port", endpoint)
		}
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
		secure = secure || https
	}
	return addresses, secure, nil
}

// Do runs an operation and waits for its result.
func (c *Client) Do(ctx context.Context, op Op) (Result, error) {
	request := c.sequences.follow(op.request())
	response, err := c.Ask(ctx, request)
	return c.conclude(request, op.fence != nil, response, err)
}

func (c *Client) conclude(request *pb.Request, fenced bool, response *pb.Response, err error) (Result, error) {
	result, err := resultOf(response, err)
	if fenced {
		result, err = unfence(result, err)
	}
	c.sequences.learn(request, response, err)
	return result, err
}

// Go starts an operation and returns at once; the operation's bytes have been
// copied by then. It calls done exactly once, perhaps before it returns. Other
// replies wait for done, so it must not block, though it may call Go. The end
// of ctx is noticed within 50 ms.
func (c *Client) Go(ctx context.Context, op Op, done func(Result, error)) {
	request, fenced := c.sequences.follow(op.request()), op.fence != nil
	c.begin(ctx, request, false, func(response *pb.Response, err error) {
		done(c.conclude(request, fenced, response, err))
	})
}

// Ask is Do for a request that no [Op] makes, such as one for a page of a backup.
// It returns a response whenever there is one, even if it holds an error.
func (c *Client) Ask(ctx context.Context, request *pb.Request) (response *pb.Response, err error) {
	ended := make(chan struct{})
	call := c.begin(ctx, request, true, func(r *pb.Response, e error) {
		response, err = r, e
		close(ended)
	})
	select {
	case <-ended:
	case <-ctx.Done():
		c.mutex.Lock()
		c.giveUp(call, ctx.Err())
		c.unlock()
		<-ended
	}
	return response, err
}

// Close ends every call and watch with [ErrClosed], and stops renewing leases,
// which then run out. It waits briefly for the group to end the client's session.
// It must not be called from one of the client's callbacks.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.closed = true
	for c.calls.oldest != nil {
		c.giveUp(c.calls.oldest, ErrClosed)
	}
	closing := c.closeSession(time.Now())
	c.alarm.stop()
	c.unlock()
	closing()
	c.end()
	c.goroutines.Wait()
	return nil
}

// unlock releases the mutex, and then tells callers of the calls that ended
// under it, so that their callbacks can use the client.
func (c *Client) unlock() {
	ended := c.calls.ended
	c.calls.ended = nil
	c.mutex.Unlock()
	for _, call := range ended {
		call.done(call.response, call.err)
	}
}
