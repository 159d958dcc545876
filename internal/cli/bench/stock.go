package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// pool is the connections to one group, used as stock clients would use them: a
// controller stays with one replica until another answers it sooner.
type pool struct {
	// Connection i leads to replica i % replicas.
	connections []*connection
	// standIns is nil unless the connections have only their own rights.
	standIns   []*connection
	replicas   int
	homes      []atomic.Int32
	retryAfter time.Duration
}

type connection struct {
	*rawgrpc.Conn
	// real is nil unless calls go through etcd's own client.
	real     *clientv3.Client
	standIn  *connection
	mutex    sync.Mutex
	renewals *renewals
}

func newConnection(c config, endpoints []string, number int, secure *tls.Config) *connection {
	conn := rawgrpc.New(endpoints[(number+c.Shard-1)%len(endpoints)], secure)
	conn.Connect = c.connect
	return &connection{Conn: conn}
}

func newPool(c config, endpoints []string, secure []*tls.Config) (*pool, error) {
	p := &pool{replicas: len(endpoints), homes: make([]atomic.Int32, c.share(c.Controllers)), retryAfter: c.RetryAfter}
	for i := range secure {
		p.connections = append(p.connections, newConnection(c, endpoints, i, secure[i]))
	}
	if c.API == "clientv3" {
		p.goHome()
		return p, p.addRealClients(endpoints, secure)
	}
	if c.standIn != nil {
		if err := p.addStandIns(c, endpoints); err != nil {
			return nil, err
		}
	}
	// They all connect together, as controllers do when their network returns.
	for _, c := range p.all() {
		c.Dial()
	}
	p.goHome()
	return p, nil
}

func (p *pool) all() []*connection { return slices.Concat(p.standIns, p.connections) }

// poolOfOne sends each request once, over one connection.
func poolOfOne(c *connection) *pool {
	return &pool{connections: []*connection{c}, replicas: 1, homes: make([]atomic.Int32, 1)}
}

// goHome gives each controller its own connection, which it may have left while all were connecting.
func (p *pool) goHome() {
	for controller := range p.homes {
		p.homes[controller].Store(int32(p.own(controller)))
	}
}

func (p *pool) reconnect() {
	for _, c := range p.all() {
		c.Redial()
	}
}

func (p *pool) close() {
	for _, c := range p.all() {
		if c.Close(); c.real != nil {
			c.real.Close()
		}
	}
}

// other picks a connection to another replica, and one that is up if it soon finds one.
func (p *pool) other(than int) (pick int) {
	for range 16 {
		pick = rand.IntN(len(p.connections))
		if pick%p.replicas != than%p.replicas && !p.connections[pick].Down() {
			break
		}
	}
	return pick
}

type outcome[Reply any] struct {
	reply      Reply
	err        error
	connection int
}

// call sends a request to the controller's replica, and to others as well if
// that one is unavailable or slow. The first copy stays in the race, so that a
// group that always takes longer than retryAfter is measured as slow, not dead.
func call[Reply any](ctx context.Context, p *pool, controller int, send func(context.Context, *connection) (Reply, error)) (_ Reply, repeated bool, _ error) {
	return callFrom(ctx, p, controller, int(p.homes[controller].Load()), send)
}

func callFrom[Reply any](ctx context.Context, p *pool, controller, home int, send func(context.Context, *connection) (Reply, error)) (_ Reply, repeated bool, _ error) {
	if own := p.connections[p.own(controller)]; own.real != nil {
		reply, err := send(ctx, own)
		return reply, false, err
	}
	if p.retryAfter == 0 {
		reply, err := send(ctx, p.connections[home])
		if status.Code(err) == codes.Unavailable {
			p.homes[controller].Store(int32(p.other(home)))
		}
		return reply, false, err
	}

	race, cancel := context.WithCancel(ctx)
	defer cancel()
	rescued := make(chan outcome[Reply], 1)
	timer := time.AfterFunc(p.retryAfter, func() {
		result := rescue(race, p, home, send)
		if rescued <- result; !overloaded(result.err) {
			cancel()
		}
	})
	reply, err := send(race, p.connections[home])
	repeated = !timer.Stop()

	var result outcome[Reply]
	switch {
	case err != nil && repeated:
		result = <-rescued
	case !retriable(err):
		return reply, repeated, err
	default:
		result = rescue(race, p, home, send)
	}
	if result.err == nil {
		p.homes[controller].Store(int32(result.connection))
	}
	return result.reply, true, result.err
}

// retriable follows etcd's client, which gives up on "too many requests" whatever its code.
func retriable(err error) bool {
	return status.Code(err) == codes.Unavailable && !overloaded(err)
}

func overloaded(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) }

// rescue tries another replica now, and one more each time the wait has
// doubled, which bounds the extra load on a group that is merely overloaded.
func rescue[Reply any](ctx context.Context, p *pool, last int, send func(context.Context, *connection) (Reply, error)) outcome[Reply] {
	outcomes := make(chan outcome[Reply])
	next := time.NewTimer(time.Nanosecond) // one that is due already crashes the race detector in simulated time
	defer next.Stop()
	var refusal error
	for pause := max(p.retryAfter, retryPause); ; {
		select {
		case <-next.C:
			last = p.other(last)
			go func(pick int) {
				reply, err := send(ctx, p.connections[pick])
				select {
				case outcomes <- outcome[Reply]{reply, err, pick}:
				case <-ctx.Done():
				}
			}(last)
			next.Reset(pause)
			pause *= 2
		case result := <-outcomes:
			if !retriable(result.err) {
				return result
			}
			refusal = result.err
		case <-ctx.Done():
			return outcome[Reply]{err: cmp.Or(refusal, ctx.Err())}
		}
	}
}
