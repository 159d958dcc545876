package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// LockOptions may be left zero.
type LockOptions struct {
	// TTL is how long the lock outlives a holder that dies. The default is 10 s.
	TTL time.Duration
	// Grace is how long to wait after a new epoch, a blackout's too, which may have
	// forgotten a holder that is still at work. It must be at least the longest
	// TTL that anyone uses for this lock. The default is TTL.
	Grace time.Duration
	// Value is what [Client.Leader] shows while the lock is held, such as the holder's name or address.
	Value []byte
}

// Lock is a lock that is held. Waiters get it in the order in which they came.
// After an epoch that may have lost writes, they go to the back of the queue once,
// and nobody gets it before its [LockOptions.Grace] is over.
//
// Each holder and waiter has a key under name + "/", as with etcd's locks, which
// these exclude.
type Lock struct {
	client *Client
	lease  *Lease
	name   string
	key    string
	token  uint64
	// rivals is the queue, or the part of it between two markers that has the key.
	rivals Span
}

// Lock waits for a lock. The context covers only the wait.
func (c *Client) Lock(ctx context.Context, name string, options LockOptions) (*Lock, error) {
	return c.lock(ctx, name, options, true)
}

// TryLock is Lock, but fails with [ErrLocked] rather than wait for a holder or an earlier caller. It
// does wait out [LockOptions.Grace].
func (c *Client) TryLock(ctx context.Context, name string, options LockOptions) (*Lock, error) {
	return c.lock(ctx, name, options, false)
}

// Token is the fencing token: each holder's is above that of all before it,
// across resets too. A holder can be paused at any moment and wake without the
// lock, so have what the lock protects refuse a token below one that it has seen.
func (l *Lock) Token() uint64 { return l.token }

// Key is the holder's key in the lock's queue. With the token, it lets another process make a [Fence].
func (l *Lock) Key() string { return l.key }

// Fence is [Lock.Held] for a process that works for the holder, and has been told its key and token.
// It holds while the group has that key at the head of its queue, unless a restore has brought it back after it had ended.
func Fence(key string, token uint64) Condition {
	held := Created(Key(key), Equal, max(token, 1))
	held.also = &hold{first: Created(Prefix(key[:strings.LastIndexByte(key, '/')+1]), Greater, token-1)}
	return held
}

// Held is the fence for writes to the group itself: see [Op.Fenced], or use it in an [If].
// It holds while the lock's key is the first of its queue. A reset can bring back an earlier one.
// It can also bring back this one, so the fence fails once [Lock.Err] is set.
func (l *Lock) Held() Condition {
	held := l.queued()
	held.also = &hold{first: Created(l.rivals, Greater, l.token-1), lease: l.lease}
	return held
}

// A hold is what a fence demands beyond its key.
type hold struct {
	first Condition
	// lease is nil in a [Fence].
	lease *Lease
}

func (h *hold) isOver() bool { return h.lease != nil && h.lease.Err() != nil }

// now returns that demand. Once the hold is over, it contradicts the one on the key.
// A numbered write must stay the same, so that its repeat is known. It names the key as released instead.
func (h *hold) now(key Condition, numbered bool) *Condition {
	if numbered || !h.isOver() {
		return &h.first
	}
	key.relation = NotEqual
	return &key
}

func (l *Lock) queued() Condition { return Created(Key(l.key), Equal, l.token) }

// Until is how long the lock is sure to last; see [Lease.Until].
func (l *Lock) Until() time.Time { return l.lease.Until() }

// Context ends when the lock may have been lost; see [Lease.Context]. If another client deletes
// the lock's key, it ends when a watch shows that, or at the latest just after the next renewal.
func (l *Lock) Context() context.Context { return l.lease.Context() }

// Done is short for Context().Done().
func (l *Lock) Done() <-chan struct{} { return l.lease.Done() }

// Err returns nil while the lock is held; see [Lease.Err].
func (l *Lock) Err() error { return l.lease.Err() }

// Unlock releases the lock. If that fails, it is released when its TTL runs out.
func (l *Lock) Unlock(ctx context.Context) error { return l.lease.Revoke(ctx) }

var errLostPlace = errors.New("the place in the lock's queue was lost")

func (c *Client) lock(ctx context.Context, name string, options LockOptions, wait bool) (*Lock, error) {
	for {
		lease, err := c.KeepLease(ctx, cmp.Or(options.TTL, 10*time.Second))
		if errors.Is(err, pb.Error_ERROR_SESSION_EPOCH) {
			continue // A lease that nobody knows of does no harm.
		} else if err != nil {
			return nil, err
		}
		l := &Lock{client: c, lease: lease, name: name, key: name + "/" + lease.id.String(), rivals: Prefix(name + "/")}
		if err = l.acquire(ctx, options.Value, cmp.Or(options.Grace, lease.ttl), wait); err == nil {
			return l, nil
		}
		again := errors.Is(err, errLostPlace) || errors.Is(err, ErrLeaseNotFound) ||
			errors.Is(err, pb.Error_ERROR_SESSION_EPOCH) || lease.Err() != nil
		// Those behind should not have to wait for the lease to run out.
		leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		_ = l.Unlock(leaving)
		cancel()
		if !again {
			return nil, err
		}
	}
}

func (l *Lock) acquire(ctx context.Context, value []byte, grace time.Duration, wait bool) error {
	ctx, cancel := context.WithCancel(insist(ctx))
	defer cancel()
	defer context.AfterFunc(l.lease.ctx, cancel)()

	request := &pb.AcquireRequest{Name: []byte(l.name), Lease: int64(l.lease.id), Value: value, GraceMillis: (grace + time.Millisecond - 1).Milliseconds()}
	for {
		newest, seen := l.client.newestEpoch()
		request.KnownEpoch, request.KnownMillis = newest.Epoch, time.Since(seen).Milliseconds()
		response, err := l.client.Ask(ctx, &pb.Request{Op: &pb.Request_Acquire{Acquire: request}})
		if errors.Is(err, pb.Error_ERROR_SESSION_EPOCH) {
			continue // A step may be repeated.
		} else if err != nil {
			return err
		}
		place, at := response.GetAcquire(), stampOf(response)
		if place.GetToken() != request.Token {
			l.token, request.Token, request.Value = uint64(place.GetToken()), place.GetToken(), nil
			l.lease.guardWith(l.queued(), at.Epoch)
		}
		switch verdict := place.GetVerdict(); {
		case verdict == pb.Verdict_VERDICT_HELD:
			if l.lease.guardWith(l.Held(), at.Epoch) {
				go l.endOnDeletion()
				return l.lease.Err()
			}
		case verdict == pb.Verdict_VERDICT_EARLY:
			err = l.awaitGrace(ctx, place, at, wait)
		case verdict != pb.Verdict_VERDICT_BEHIND:
			return errLostPlace
		case strings.HasSuffix(string(place.Ahead), markerSuffix):
			request.Below = place.AheadToken
			l.passMarker(string(place.Ahead))
		case !wait:
			return ErrLocked
		default:
			err = l.awaitChange(ctx, string(place.Ahead), at)
		}
		if err != nil {
			return err
		}
	}
}

// settleInterval is about how often the group brings its time since a loss up to date.
const settleInterval = 500 * time.Millisecond

// awaitGrace waits for some of the grace, or until the client that is due next has joined the queue.
func (l *Lock) awaitGrace(ctx context.Context, place *pb.AcquireResponse, at Stamp, wait bool) error {
	if len(place.Ahead) > 0 && !wait {
		return ErrLocked
	}
	briefly, cancel := context.WithTimeout(ctx, min(time.Duration(place.WaitMillis)*time.Millisecond, settleInterval))
	defer cancel()
	if len(place.Ahead) == 0 || l.client.awaitChange(briefly, Prefix(string(place.Ahead)), at, false) != nil {
		<-briefly.Done()
	}
	if ctx.Err() != nil {
		return fmt.Errorf("keelhaul: waiting out a reset that lost data: %w", ctx.Err())
	}
	return nil
}

// newestEpoch returns the newest stamp, and when its epoch was first seen.
func (c *Client) newestEpoch() (Stamp, time.Time) {
	c.mutex.Lock()
	defer c.unlock()
	return c.witness.newest, c.witness.epochSeen
}

const (
	// watchAfter spares brief holds the cost of a watch.
	watchAfter = 250 * time.Millisecond
	// maxWatchedLocks leaves room for the program's own watches.
	maxWatchedLocks = 256
)

// endOnDeletion watches the lock's key. If it cannot, the check after each renewal still finds that gone.
func (l *Lock) endOnDeletion() {
	if l.client.watchedLocks.Add(1) <= maxWatchedLocks {
		for ctx := l.lease.ctx; sleep(ctx, watchAfter) == nil; {
			found, err := l.client.Do(ctx, If(l.queued()))
			if err == nil && !found.Succeeded {
				l.lease.loseLock(found.Stamp)
			} else if err == nil {
				err = l.awaitChange(ctx, l.key, found.Stamp)
			}
			if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrBusy) {
				break
			}
		}
	}
	l.client.watchedLocks.Add(-1)
}

// passMarker leaves a marker out of the lock's fence.
func (l *Lock) passMarker(marker string) {
	if marker < l.key {
		l.rivals = l.rivals.After(marker)
	} else {
		l.rivals.end = min(l.rivals.end, marker)
	}
}

func (l *Lock) awaitChange(ctx context.Context, key string, after Stamp) error {
	return l.client.awaitChange(ctx, Key(key), after, key == l.key)
}

func (c *Client) awaitChange(ctx context.Context, span Span, after Stamp, passive bool) error {
	for _, err := range c.watch(ctx, span, after, passive) {
		if _, reset := errors.AsType[*EpochChange](err); !reset && !errors.Is(err, ErrCompacted) {
			return err
		}
	}
	return nil
}

// markerSuffix ends the keys that earlier versions left after a loss. That of the lock "a/b" lies in
// the queue of "a", and never leaves. Only this client gets past one, and it takes up no key that a reset brought back.
const markerSuffix = ".epoch"
