package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

const (
	// A replica answers or refuses within a few seconds, so a connection that
	// owes a reply and is silent for this long is dead.
	deadAfter = 10 * time.Second
	// spareLife is how long an unused connection, other than home's, is kept.
	spareLife = 5 * time.Second
)

var errSilent = errors.New("the replica is silent")

// connection is one stream of calls to one replica. It is never reopened: after
// a failure, the replica gets a new one.
type connection struct {
	replica *replica
	serial  uint64
	ctx     context.Context
	close   context.CancelCauseFunc
	wake    chan struct{}
	// api may be used once open is closed.
	open chan struct{}
	api  pb.KeelhaulClient
	// Whoever has sent to testifying may use testified.
	testifying chan struct{}
	testified  bool

	// The client's mutex guards the rest.
	queue []*attempt
	// large counts the large attempts that await a reply.
	large int
	// seals are to be presented with the next message.
	seals [][]byte
	probe probe

	used, answered time.Time
	// owing is when it was first given a call since it was last heard, or zero.
	owing time.Time
	// asked is whether one of those calls has been sent.
	asked bool
}

func (c *Client) connect(to *replica, now time.Time) *connection {
	if to.connection != nil {
		return to.connection
	}
	connection := &connection{replica: to, wake: make(chan struct{}, 1), open: make(chan struct{}), used: now}
	connection.testifying = make(chan struct{}, 1)
	connection.ctx, connection.close = context.WithCancelCause(c.life)
	connection.present(c.witness.seals)
	to.connection = connection
	c.replicas.connections++
	c.replicas.made++
	connection.serial = c.replicas.made
	c.goroutines.Go(func() { c.broke(connection, c.run(connection)) })
	return connection
}

func (n *connection) present(seals seals) { n.seals = seals.list() }

func (n *connection) enqueue(a *attempt, now time.Time) {
	if len(n.queue) == cap(n.queue) {
		// Calls that have ended must not pile up behind a stream that is stuck.
		n.queue = slices.DeleteFunc(n.queue, func(a *attempt) bool { return a.call == nil })
	}
	n.queue = append(n.queue, a)
	n.used = now
	if n.owing.IsZero() {
		n.owing = now
	}
	n.wakeWriter()
}

func (n *connection) wakeWriter() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

func (c *Client) broke(connection *connection, err error) {
	c.mutex.Lock()
	defer c.unlock()
	trouble := errors.New(status.Convert(err).Message())
	if connection.replica.connection == connection && status.Code(err) == codes.Unauthenticated {
		// The first may be of a certificate that has since been renewed, or be due to one corrupt replica.
		// So may be those of all connections that were made before it.
		if c.replicas.rebuffed == 0 {
			c.replicas.rebuffed = c.replicas.made
		} else if connection.serial > c.replicas.rebuffed {
			trouble = ErrRevoked
		}
	}
	c.fail(connection, trouble, time.Now())
	for trouble == ErrRevoked && c.calls.oldest != nil {
		c.giveUp(c.calls.oldest, ErrRevoked)
	}
}

// closeUseless closes the connections that are dead, and those that are spare.
func (c *Client) closeUseless(now time.Time) {
	if c.replicas.connections == 0 {
		return
	}
	for rank, one := range slices.Clone(c.replicas.order) {
		switch connection := one.connection; {
		case connection == nil:
		case !connection.owing.IsZero() && now.Sub(connection.owing) > deadAfter:
			c.fail(connection, errSilent, now)
		case rank > 0 && connection.owing.IsZero() && now.Sub(connection.used) > spareLife:
			c.disconnect(connection, errSilent, now)
		}
	}
}

// fail closes a connection, and gives its replica a rest.
func (c *Client) fail(connection *connection, trouble error, now time.Time) {
	one := connection.replica
	if one.connection != connection {
		return
	}
	one.failures++
	one.rested = now.Add(backoff(one.failures, 50*time.Millisecond, time.Second))
	one.trouble = &replicaError{one.address, trouble}
	c.replicas.demote(one, now)
	c.disconnect(connection, trouble, now)

	// Once a majority has failed the group is down, and a fleet that dialled every
	// replica in turn would keep it down with handshakes. Try one at a time.
	c.replicas.failures++
	rested := now.Add(backoff(max(c.replicas.failures-len(c.replicas.order)/2, 0), 10*time.Millisecond, time.Second))
	for _, other := range c.replicas.order {
		if other.connection == nil && other.rested.Before(rested) {
			other.rested = rested
		}
	}
}

func (c *Client) disconnect(connection *connection, trouble error, now time.Time) {
	connection.replica.connection = nil
	c.replicas.connections--
	connection.close(trouble)
	for _, a := range c.calls.attempts {
		if a.connection != connection {
			continue
		}
		if a.call == c.hedge.scout && len(a.call.attempts) > 1 {
			c.hedge.next = now
			c.wakeBy(now)
		}
		// The replica rests, so the call need not.
		a.call.failures = 0
		c.retry(a, false, trouble, now)
	}
}
