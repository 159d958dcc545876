// Package access enforces clients' rights, and limits the connections and memory that clients may
// hold on a replica.
//
// The listener calls [Controller.Arrive] for each connection, whatever its protocol, and gets a
// [Caller]. The APIs pass every request through [Caller.Submit] or an [Exchange], and every watch
// through [Caller.MayWatch], which check the caller's rights. Memory that the replica holds for a
// connection is charged to its caller, so that the controller knows which connections to close when
// a limit is exceeded.
package access

import (
	"context"
	"crypto/ecdsa"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/top"
)

const reviewInterval = 500 * time.Millisecond

// Config describes a controller. The zero Config is for plain text, with the default limits.
type Config struct {
	Limits Limits
	// Authority is set if clients show certificates.
	Authority *ecdsa.PublicKey
	// Gateway is set in a gateway that has a certificate. Its clients get no more than the replicas would give it.
	Gateway *rights.Identity
	// Now is the time by which certificates expire. It defaults to this machine's.
	Now func() time.Time
	// Installed reads the list of revocations that is among the replica's credentials.
	Installed func() []byte
	// Progress, if set, returns a number that changes whenever the replica learns of an entry, or of its seal.
	Progress func() uint64
	// Lasts reports whether the credentials have all that a list says of replicas.
	Lasts func(*rights.Revocations) bool
	// Keep writes the list to the replica's own disks, and Kept reads each copy there.
	Keep func(signed []byte)
	Kept func() [][]byte
	// Evicted is told of connections that were closed for want of room.
	Evicted func(principal string, connections int)
	// Label returns a new label with the time of an audited write, or nil while that is unknown. The default has this machine's.
	Label func() *pb.AuditLabel
}

// Controller tracks the rights and the resource use of all callers on one listener.
type Controller struct {
	config Config
	// relieving lets only one goroutine at a time choose callers to evict.
	relieving sync.Mutex
	// catchingUp lets a principal's connections share one wait for the runtime.
	catchingUp singleflight.Group
	rounds     rounds
	neglect    neglect

	// mutex also guards each caller's account.
	mutex      sync.Mutex
	totals     [pools]int64
	callers    map[*Caller]struct{}
	entered    uint64
	principals map[string]*principal
	giants     giants
	guests     guestbook
	// heaviest is the principal that holds most passing bytes.
	heaviest *principal
	shut     bool
	top      top.Meter

	// refused counts the refusals that callers have been told of, by reason.
	refused [pb.Refusals]atomic.Uint64

	revocations atomic.Pointer[rights.Revocations]
	// informed is set once the group's list of revoked certificates has been read.
	informed atomic.Bool
	// adopted tells of a change to revocations.
	adopted chan struct{}
	// storing guards stored and installed, and spreading lets one goroutine at a time replace the group's list.
	storing, spreading sync.Mutex
	stored             storedList
	// vetting is held while a gateway's list is verified.
	vetting sync.Mutex
	// installed is the last list that was adopted from the credentials.
	installed []byte
	// looks counts the looks at the group's list, and looked is when the latest good one began.
	looks  atomic.Uint32
	looked atomic.Pointer[time.Time]
	held   heldRequests
}

// New returns a controller. The caller must start Run.
func New(config Config) *Controller {
	config.Limits = config.Limits.orDefaults()
	if config.Now == nil {
		config.Now = time.Now
	}
	ctl := &Controller{config: config, callers: map[*Caller]struct{}{}, principals: map[string]*principal{}}
	ctl.adopted = make(chan struct{}, 1)
	ctl.revocations.Store(new(rights.Revocations))
	ctl.informed.Store(config.Authority == nil)
	return ctl
}

// Run reviews the callers periodically until ctx ends, and then closes them all. If clients show
// certificates, Run also follows the group's list of revocations.
func (ctl *Controller) Run(ctx context.Context, group backend.Backend) {
	var running sync.WaitGroup
	if ctl.config.Authority != nil {
		running.Go(func() { ctl.followRevocations(ctx, group) })
	}
	for sleep(ctx, reviewInterval) {
		if ctl.rounds.isDue(ctl.Held().Connections) {
			ctl.review()
		}
	}
	ctl.mutex.Lock()
	ctl.shut = true
	ctl.mutex.Unlock()
	for _, c := range ctl.list() {
		c.Close()
	}
	running.Wait()
}

func sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Enter registers a new connection, and charges it cost bytes for as long as it is open. If there
// is no room for the connection, the returned caller is already closed.
func (ctl *Controller) Enter(conn io.Closer, from net.Addr, cost int) *Caller {
	if ctl.config.Authority != nil {
		return ctl.Arrive(conn, from, cost)
	}
	return ctl.enter(conn, from, cost, hostOf(from))
}

func (ctl *Controller) enter(conn io.Closer, from net.Addr, cost int, name string) *Caller {
	c := &Caller{controller: ctl, conn: conn, done: make(chan struct{}), source: SourceOf(from), stranger: ctl.config.Authority != nil}
	ctl.mutex.Lock()
	c.join(name)
	c.account.held[connections] = 1
	c.count(connections, 1)
	ctl.entered++
	c.serial = ctl.entered
	ctl.callers[c] = struct{}{}
	shut := ctl.shut
	if ctl.mutex.Unlock(); shut {
		c.Close()
	}
	ctl.relieve(connections, ctl.config.Limits.Connections, anyCaller)
	c.Occupy(cost)
	return c
}

func (ctl *Controller) list() []*Caller {
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	list := make([]*Caller, 0, len(ctl.callers))
	for c := range ctl.callers {
		list = append(list, c)
	}
	return list
}
