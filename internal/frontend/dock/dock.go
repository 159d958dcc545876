// Package dock is a replica's end of the links from gateways. Package remote is the other end.
//
// A link has three streams in one call: requests and their outcomes (calls.go), the changes that the
// gateway watches (feed.go), and the replica's standing (link.go). What is long goes by package lane.
// Package access decides what a gateway may do.
package dock

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// maxLinks bounds the links of one name with limited rights, since each costs work at every entry.
const maxLinks = 16

var (
	errNoGateway    = status.Error(codes.PermissionDenied, `this is not a gateway's certificate; "keelhaul cert issue --gateway-for" makes one`)
	errUnfilled     = status.Error(codes.Unavailable, backend.ErrReserve.Error())
	errTooManyLinks = status.Error(codes.ResourceExhausted, "too many gateways use this certificate")
)

// Config is what a Dock needs of its replica. No function may block.
type Config struct {
	Backend backend.Backend
	Native  *nativeapi.Service
	// Weary reports whether gateways would be better off at a replica that is whole and current.
	Weary func() bool
	// Stopping may be nil. It reports whether the replica is about to close its port.
	Stopping func() bool
	// Wait is what its latest batches took.
	Wait func() time.Duration
	// Now is the group's time.
	Now func() time.Time
	// Succession is as in a [pb.Standing]. Unless that is zero, Unfilled reports whether the reserve may still await its restore.
	Succession uint32
	Unfilled   func() bool
}

// Dock is the service keelhaul.v1.Gateways of one replica.
type Dock struct {
	pb.UnimplementedGatewaysServer
	config Config
	census census

	mutex sync.Mutex
	// links is true for those that gateways use, and false for those that they only consider.
	//
	// Invariant: each of them is open.
	// Restored: one whose connection has closed is dropped at the next count.
	links map[*link]bool
}

// New returns a dock that follows the backend's changes.
func New(config Config) *Dock {
	d := &Dock{config: config, links: map[*link]bool{}}
	config.Backend.Follow(d.follow)
	return d
}

// Register adds the service to a gRPC server.
func (d *Dock) Register(server grpc.ServiceRegistrar) { pb.RegisterGatewaysServer(server, d) }

// Handlers implements [rpc.Quick].
func (d *Dock) Handlers() map[string]func(*rpc.Call) rpc.Handler {
	return map[string]func(*rpc.Call) rpc.Handler{
		pb.Gateways_Link_FullMethodName: func(call *rpc.Call) rpc.Handler { return newLink(d, call) },
	}
}

// Judge is the replica's own check of a client's seals, which needs the group's secret.
func (d *Dock) Judge(ctx context.Context, request *pb.JudgeRequest) (*pb.JudgeResponse, error) {
	caller := access.From(ctx)
	if !caller.IsGateway() {
		return nil, errNoGateway
	}
	err := caller.Err()
	if err == nil {
		err = d.config.Native.Judge(ctx, nativeapi.Plausible(request.Presented), request.SeenIndex, request.Later)
	}
	if err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return new(pb.JudgeResponse), nil
}

// Screen implements [rpc.Screener].
func (d *Dock) Screen(any) func([]byte) error { return nativeapi.CountCalls }

func (d *Dock) follow(changes []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for l := range d.links {
		if l.feed.offer(changes) {
			l.call.Wake()
		}
	}
}

func (d *Dock) enter(l *link) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	name, limited := l.call.Caller().Client()
	namesakes := 0
	for other := range d.links {
		if theirs, _ := other.call.Caller().Client(); theirs == name {
			namesakes++
		}
	}
	if limited && namesakes >= maxLinks {
		return errTooManyLinks
	}
	d.links[l] = false
	return nil
}

func (d *Dock) attach(l *link) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.links[l] = true
}

func (d *Dock) detach(l *link) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.links, l)
}

// Gateways returns the names of those that use this replica.
func (d *Dock) Gateways() (names []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for l, used := range d.links {
		if caller := l.call.Caller(); caller.Closed() {
			delete(d.links, l)
		} else if used {
			name, _ := caller.Client()
			names = append(names, name)
		}
	}
	return names
}
