package lookup

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// nextAfter is how long one address has to itself. A later one that connects first is taken.
const nextAfter = 250 * time.Millisecond

// mostHosts is how many of a name's hosts count. No group has more replicas.
const mostHosts = 12

// Turns dials the addresses of a name in turn. A replica that is paused or cut off still accepts
// connections, so a dialer that always began with the first address would never get past it. The zero value is ready.
type Turns struct {
	// Dialer makes each connection.
	Dialer net.Dialer

	mutex sync.Mutex
	// queues has each endpoint's addresses, and first that which has waited longest.
	queues map[string][]netip.Addr
}

// Dial connects to host:port by TCP.
func (t *Turns) Dial(ctx context.Context, endpoint string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(endpoint)
	if _, notIP := netip.ParseAddr(host); err != nil || notIP == nil || host == "" {
		return t.Dialer.DialContext(ctx, "tcp", endpoint)
	}
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	queue := t.take(endpoint, found)
	conn, winner, err := t.race(ctx, queue, port)
	if winner > 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.putLast(endpoint, queue[1:winner+1]...)
	}
	return conn, err
}

// Hosts returns how many an endpoint stood for when it was last dialled. A host may have an address of each family.
func (t *Turns) Hosts(endpoint string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	four := 0
	for _, address := range t.queues[endpoint] {
		if address.Unmap().Is4() {
			four++
		}
	}
	return min(max(four, len(t.queues[endpoint])-four, 1), mostHosts)
}

// take returns the addresses in the order of their turns, and gives the first its turn.
func (t *Turns) take(endpoint string, found []netip.Addr) []netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues = map[string][]netip.Addr{}
	}
	waiting := t.queues[endpoint]
	slices.SortStableFunc(found, func(a, b netip.Addr) int { return slices.Index(waiting, a) - slices.Index(waiting, b) })
	t.queues[endpoint] = slices.Clone(found)
	t.putLast(endpoint, found[0])
	return found
}

func (t *Turns) putLast(endpoint string, tried ...netip.Addr) {
	t.queues[endpoint] = append(slices.DeleteFunc(t.queues[endpoint], func(a netip.Addr) bool { return slices.Contains(tried, a) }), tried...)
}

// race returns the first connection, and the place of its address, or else the first error.
func (t *Turns) race(ctx context.Context, addresses []netip.Addr, port string) (_ net.Conn, winner int, failure error) {
	type result struct {
		conn  net.Conn
		place int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	for begun, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if place := begun; place < len(addresses) {
			begun, next = begun+1, time.After(nextAfter)
			go func() {
				conn, err := t.Dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[place].Unmap().String(), port))
				select {
				case results <- result{conn, place, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, r.place, nil
			}
			failure, failed = cmp.Or(failure, r.err), failed+1
		}
	}
	return nil, 0, failure
}
