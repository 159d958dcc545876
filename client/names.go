package client

import (
	"context"
	"net"
)

// systemKeepAlive leaves the times to the system, as gRPC does. Go's own would cost an idle device a packet every 15 s.
var systemKeepAlive = net.KeepAliveConfig{Enable: true, Idle: -1, Interval: -1, Count: -1}

// dial connects to the address of a name whose turn it is. A name has as many places among the endpoints as it has
// hosts, so a call that is late at one of them is copied to the next.
func (c *Client) dial(ctx context.Context, endpoint string) (net.Conn, error) {
	conn, err := c.names.Dial(ctx, endpoint)
	if hosts := c.names.Hosts(endpoint); hosts > 1 {
		c.mutex.Lock()
		defer c.unlock()
		c.replicas.multiply(endpoint, hosts)
	}
	return conn, err
}

// multiply gives an endpoint at least so many places, if it has one.
func (r *replicas) multiply(endpoint string, places int) {
	var model *replica
	for _, one := range r.order {
		if one.address == endpoint {
			model, places = one, places-1
		}
	}
	for ; model != nil && places > 0; places-- {
		r.order = append(r.order, &replica{address: endpoint, learned: model.learned})
	}
}
