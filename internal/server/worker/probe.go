package worker

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

const probeInterval, probeTimeout = 2 * time.Second, batcher.LongestWait + time.Second

const maxFailedProbes, promptly = 4, time.Second / 2

// Probes look at a process's ports from outside.
type Probes struct {
	Clients, Web net.Addr
	// TLS is nil for plain text. Announce is told where each of their connections comes from.
	TLS      *tls.Config
	Announce func(from net.Addr)
	// Check returns any other sign of damage.
	Check    func(context.Context) error
	Registry *prometheus.Registry
	// Refused counts the clients' requests that were refused, and Evicted their connections that were closed for want of room.
	Refused prometheus.Counter
	Evicted *atomic.Uint64
}

// Probe repeatedly connects to the process's own ports, as a new client or peer would, to
// detect a hang. Any reply counts as healthy, even a refusal, and so does a failure to connect: only
// silence shows a hang. One silent probe is tolerated, because a replica that is merely overloaded
// must not restart. It calls passed whenever all are healthy.
func (p *Probes) Probe(ctx context.Context, passed func()) error {
	port := door{p.Clients, p.TLS, p.Announce}
	for {
		if err := p.Check(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		// A histogram whose count is corrupt makes this spin for ever, which is a hang like any other.
		_, _ = p.Registry.Gather()
		if p.passes(func() bool { return !port.silent(ctx) }, func() bool { return showsStatus(ctx, p.Web) }) {
			passed()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(probeInterval):
		}
	}
}

// passes reports whether all the checks pass, or the replica refuses a crowd of calls during one that fails.
// Its port is then only busy, and a restart would add every client's handshake to that.
func (p *Probes) passes(checks ...func() bool) bool {
	const crowd = 2000
	for _, check := range checks {
		if refused := CountOf(p.Refused); !check() {
			return CountOf(p.Refused)-refused >= crowd
		}
	}
	return true
}

// Examine demands real answers of what needs no other replica. It runs beside Probe, so that a slow
// port does not starve the watchdog. In a flood its calls may fail, but then connections are being evicted.
func (p *Probes) Examine(ctx context.Context) error {
	port := door{p.Clients, p.TLS, p.Announce}
	for failures := uint(0); ; {
		evicted := p.Evicted.Load()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(probeInterval):
		}
		_, err := p.Registry.Gather()
		err = errors.Join(err, port.answers(ctx))
		if failures++; err == nil || p.Evicted.Load() != evicted || ctx.Err() != nil {
			failures = 0
		}
		if failures >= maxFailedProbes {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
}

// showsStatus probes the HTTP port. It demands a valid status and not just any reply, because that
// page depends on no other replica.
func showsStatus(ctx context.Context, address net.Addr) bool {
	dial, reached := dialer()
	var status struct{ State string }
	err := getJSON(ctx, &http.Transport{DisableKeepAlives: true, DialContext: dial}, "http://"+address.String()+"/status", &status)
	return !reached.Load() || err == nil && status.State != ""
}

// door is the client port, as a new client sees it.
type door struct {
	address net.Addr
	// tls is nil for plain text.
	tls *tls.Config
	// announce is told where each connection comes from.
	announce func(from net.Addr)
}

func (d door) dialer() (dial dialFunc, reached *atomic.Bool) {
	plain, reached := dialer()
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := plain(ctx, network, address)
		if err == nil {
			d.announce(conn.LocalAddr())
		}
		return conn, err
	}, reached
}

// call makes a gRPC call on a new connection. It returns nil if it could not connect.
func (d door) call(ctx context.Context, method string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	security := insecure.NewCredentials()
	if d.tls != nil {
		security = credentials.NewTLS(d.tls)
	}
	dial, reached := d.dialer()
	connection, err := grpc.NewClient("passthrough:///"+d.address.String(), grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return dial(ctx, "tcp", address) }))
	if err != nil {
		return nil
	}
	defer connection.Close()
	if err := connection.Invoke(ctx, method, request, response); reached.Load() {
		return err
	}
	return nil
}

func (d door) silent(ctx context.Context) bool {
	began := time.Now()
	// Status goes through the read index like any read, and is the only request that a peer's
	// certificate permits.
	err := d.call(ctx, etcdserverpb.Maintenance_Status_FullMethodName, new(etcdserverpb.StatusRequest), new(etcdserverpb.StatusResponse))
	return err != nil && time.Since(began) > probeTimeout*9/10
}

// answers returns an error if gRPC or JSON fails a call that needs no other replica. A port that is
// slow may only be overloaded, so then it returns nil.
func (d door) answers(ctx context.Context) error {
	began := time.Now()
	err := d.call(ctx, grpc_health_v1.Health_Check_FullMethodName, new(grpc_health_v1.HealthCheckRequest), new(grpc_health_v1.HealthCheckResponse))
	if time.Since(began) > promptly {
		return nil
	} else if err != nil {
		return fmt.Errorf("the client port fails gRPC: %w", err)
	}
	scheme := "http://"
	if d.tls != nil {
		scheme = "https://"
	}
	dial, reached := d.dialer()
	var version struct{ Etcdserver string }
	err = getJSON(ctx, &http.Transport{DisableKeepAlives: true, DialContext: dial, TLSClientConfig: d.tls}, scheme+d.address.String()+"/version", &version)
	if reached.Load() && version.Etcdserver == "" && time.Since(began) < 2*promptly {
		return errors.Join(errors.New("the client port fails JSON"), err)
	}
	return nil
}

func getJSON(ctx context.Context, via *http.Transport, url string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into)
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// dialer returns a dial function that records whether it connected. A failure to connect is the
// fault of a firewall or the kernel, which a restart would not cure.
func dialer() (dial dialFunc, reached *atomic.Bool) {
	reached = new(atomic.Bool)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		reached.Store(err == nil)
		return connection, err
	}, reached
}
