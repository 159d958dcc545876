// Package backendtest is a group of one replica with no log, disk or network,
// for testing what stands in front of a backend.
package backendtest

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	tick      = 25 * time.Millisecond
	queueSize = 1 << 16
	horizon   = 1 << 62
)

// Backend is a backend.Backend on the real state machine. Replies and changes
// come from one goroutine of its own.
type Backend struct {
	queue   chan call
	stop    chan struct{}
	stopped sync.WaitGroup

	// applying is held while the machine runs and its changes are told.
	applying sync.Mutex
	machine  *kv.Machine

	mu                 sync.Mutex
	group              backend.Group
	manifest           int
	notReady           error
	closed             bool
	dropping, skipping bool
	followers          []func([]byte)
	presented          [][]byte
}

type call struct {
	backend.Request
	done func(backend.Reply, error)
}

// New starts a backend, which must be closed. The zero Limits will do.
func New(limits kv.Limits) *Backend {
	limits.Members = protocol.Founding(1)
	b := &Backend{
		queue:   make(chan call, queueSize),
		stop:    make(chan struct{}),
		machine: kv.New(merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{})}), &limits),
		group:   backend.Group{ID: 1, Members: []backend.Member{{Name: "r1"}}},
	}
	b.stopped.Go(b.run)
	return b
}

// Close answers what was submitted, and refuses the rest.
func (b *Backend) Close() {
	b.locked(func() {
		if !b.closed {
			b.closed = true
			close(b.stop)
		}
	})
	b.stopped.Wait()
}

// SetReady makes Ready return a reason, and Submit refuse, until it is given nil.
func (b *Backend) SetReady(reason error) { b.locked(func() { b.notReady = reason }) }

// DropReplies makes requests take effect but end in backend.ErrUnknown.
func (b *Backend) DropReplies(drop bool) { b.locked(func() { b.dropping = drop }) }

// SkipFollow withholds changes from followers, as a repair does.
func (b *Backend) SkipFollow(skip bool) { b.locked(func() { b.skipping = skip }) }

// SetGroup sets what Group returns.
func (b *Backend) SetGroup(group backend.Group) { b.locked(func() { b.group = group }) }

// NewEpoch resets the group, and lifts the index by a thousand. It loses
// nothing, but says that it may have if lossy is set.
func (b *Backend) NewEpoch(lossy bool) (epoch uint64) { return b.open(kv.Reset{Lossy: lossy}, 0) }

// RollCall opens an epoch as a blackout does. It loses nothing, but does not vouch for so many of the last revisions.
func (b *Backend) RollCall(unsealed uint64) (epoch uint64) {
	return b.open(kv.Reset{Lossy: true, RollCall: true}, unsealed)
}

func (b *Backend) open(r kv.Reset, unsealed uint64) (epoch uint64) {
	b.applying.Lock()
	defer b.applying.Unlock()
	r.Epoch, r.Index, r.Horizon, r.Kept = b.machine.Epoch()+1, b.machine.Index()+1000, horizon, b.machine.Index()-unsealed
	r.Rules = format.Current
	outcome := b.machine.Reset(r)
	b.tell(outcome.Changes)
	return outcome.Epoch
}

// Pass has time go by for the leases, at once.
func (b *Backend) Pass(duration time.Duration) {
	for range duration / tick {
		b.expire(tick)
	}
}

// Presented returns the seals that Present was given.
func (b *Backend) Presented() (seals [][]byte) {
	b.locked(func() { seals = append(seals, b.presented...) })
	return seals
}

// Submit implements backend.Backend.
func (b *Backend) Submit(request backend.Request, done func(backend.Reply, error)) {
	var reason error
	b.locked(func() {
		if reason = b.ready(); reason == nil && len(b.queue) == queueSize {
			reason = errOverloaded
		}
		if reason == nil {
			b.queue <- call{request, done}
		}
	})
	if reason != nil {
		done(backend.Reply{}, backend.Refuse(backend.ErrNotServing, reason))
	}
}

// Precheck implements [backend.Backend].
func (*Backend) Precheck(backend.Request) error { return nil }

// Follow implements backend.Backend.
func (b *Backend) Follow(follower func(changes []byte)) {
	b.locked(func() { b.followers = append(b.followers, follower) })
}

// Ready implements backend.Backend.
func (b *Backend) Ready() (reason error) {
	b.locked(func() { reason = b.ready() })
	return reason
}

// Present implements backend.Backend.
func (b *Backend) Present(seal []byte) {
	b.locked(func() { b.presented = append(b.presented, bytes.Clone(seal)) })
}

// Compare implements backend.Backend. These seals name no history.
func (b *Backend) Compare(_, _ []byte) backend.Kinship { return backend.Unrelated }

// Seal implements backend.Backend.
func (b *Backend) Seal(epoch, index uint64) []byte {
	return fmt.Appendf(nil, "seal %d %d", epoch, index)
}

// ChangeMembers puts a new manifest in force.
func (b *Backend) ChangeMembers(members ...backend.Member) {
	b.locked(func() { b.group.Members, b.manifest = members, b.manifest+1 })
}

// Manifest implements backend.Backend.
func (b *Backend) Manifest() (number int) {
	b.locked(func() { number = b.manifest })
	return number
}

// Group implements backend.Backend.
func (b *Backend) Group() (group backend.Group) {
	b.locked(func() { group = b.group })
	return group
}

var (
	errClosed     = errors.New("backend is closed")
	errOverloaded = errors.New("backend is overloaded")
)

func (b *Backend) ready() error {
	if b.closed {
		return errClosed
	}
	return b.notReady
}

func (b *Backend) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *Backend) run() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case c := <-b.queue:
			b.serve(c)
		case <-ticker.C:
			elapsed := time.Since(last)
			last = last.Add(elapsed)
			b.expire(elapsed)
		case <-b.stop:
			for len(b.queue) > 0 {
				b.serve(<-b.queue)
			}
			return
		}
	}
}

func (b *Backend) serve(c call) {
	var reply backend.Reply
	b.applying.Lock()
	if c.ReadOnly {
		reply.Wrapped = b.machine.ReadBatch(c.Owner.AppendRequest(nil, c.Wrapped))[0]
	} else {
		reply.Wrapped = b.apply(c.Owner.AppendRequest(nil, c.Wrapped))
	}
	reply.Seal = fmt.Appendf(nil, "seal %d %d", b.machine.Epoch(), b.machine.Index())
	b.applying.Unlock()

	var drop bool
	if b.locked(func() { drop = b.dropping }); drop {
		c.done(backend.Reply{}, fmt.Errorf("%w: reply dropped", backend.ErrUnknown))
		return
	}
	c.done(reply, nil)
}

func (b *Backend) expire(elapsed time.Duration) {
	b.applying.Lock()
	defer b.applying.Unlock()
	if votes := b.machine.Tick(elapsed); votes != nil {
		b.apply(votes)
	}
	if claims := b.machine.Claim(); claims != nil {
		b.apply(claims)
	}
}

// apply takes a batch of one request.
func (b *Backend) apply(batch []byte) (wrapped []byte) {
	outcome := b.machine.Apply([]kv.Batch{{Data: batch}}, 0)
	b.tell(outcome.Changes)
	return outcome.Responses[0][0]
}

func (b *Backend) tell(changes []byte) {
	var followers []func([]byte)
	b.locked(func() {
		if changes != nil && !b.skipping {
			followers = b.followers
		}
	})
	for _, follower := range followers {
		follower(changes)
	}
}
