package bench

import (
	"context"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// sharers is how many connections to one replica have the same stand-in.
const sharers = 32

// rightsOf are those of one connection's controllers: the shared setpoints and counters, and their own keys.
func (c config) rightsOf(connection int, groups map[string][]string) (own rights.Identity) {
	for prefix := range groups {
		k := c.layoutUnder(prefix)
		own.Read = append(own.Read, string(k.manifest))
		own.Write = append(own.Write, string(k.setpoints), string(k.counters), string(k.controllers.key(connection)))
	}
	return own
}

// ownKey lives as long as a controller's lease, and begins with its connection's.
func (r *region) ownKey(controller int) []byte {
	key := r.controllers.key(controller % r.connections())
	if turn := controller / r.connections(); turn > 0 {
		key = strconv.AppendInt(append(key, '/'), int64(turn), 10)
	}
	return key
}

// addStandIns is for connections that have only their own rights. A hasty controller borrows another's
// connection to reach a second replica, but its lease is not found there. So it takes that connection's
// stand-in, which leads to the same replica and has all rights.
func (p *pool) addStandIns(c config, endpoints []string) error {
	for i, borrowed := range p.connections {
		if first := i - i/p.replicas%sharers*p.replicas; first != i {
			borrowed.standIn = p.connections[first].standIn
			continue
		}
		secure, err := c.standIn(i)
		if err != nil {
			return err
		}
		borrowed.standIn = newConnection(c, endpoints, i, secure)
		p.standIns = append(p.standIns, borrowed.standIn)
	}
	return nil
}

func (p *pool) own(controller int) int { return controller % len(p.connections) }

// callAsOwner is [call] for a request about a lease. It begins on the controller's own
// connection whenever that answers, so that a fault does not leave the load with all rights.
func callAsOwner[Reply any](ctx context.Context, p *pool, controller int, send func(context.Context, *connection) (Reply, error)) (_ Reply, repeated bool, _ error) {
	if p.standIns == nil {
		return call(ctx, p, controller, send)
	}
	first, own := int(p.homes[controller].Load()), p.connections[p.own(controller)]
	if own.Answers() {
		first = p.own(controller)
	}
	return callFrom(ctx, p, controller, first, func(ctx context.Context, c *connection) (Reply, error) {
		if c != own {
			c = c.standIn
		}
		return send(ctx, c)
	})
}

// invokeInOwnName is [invoke] for what no stand-in can do: to take a lease, or put a key on it.
func invokeInOwnName[Reply any](ctx context.Context, d etcdDriver, controller int, method string, request proto.Message) (*Reply, bool, error) {
	if d.standIns == nil {
		return invoke[Reply](ctx, d, controller, method, request)
	}
	reply, err := unary[Reply](method, request)(ctx, d.connections[d.own(controller)])
	return reply, false, err
}
