package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// api is a client library. Each method carries out op, and fills in its reply.
type api interface {
	get(ctx context.Context, op *Op) error
	put(ctx context.Context, op *Op) error
	swap(ctx context.Context, op *Op, version int64) error
	add(ctx context.Context, op *Op) error
	grant(ctx context.Context, op *Op) (lease int64, err error)
	renew(ctx context.Context, op *Op, lease int64) error
	lock(ctx context.Context, op *Op) (unlock func(context.Context), err error)
	// watch delivers the changes under a prefix until it fails or ctx ends.
	watch(ctx context.Context, prefix string, after Stamp, deliver func(Op)) error
	close()
}

// errRefused marks an error after which the request cannot have taken effect.
var errRefused = errors.New("refused")

const (
	pace           = 10 * time.Millisecond
	requestTimeout = 2 * time.Second
	leaseTTL       = 3 * time.Second
	// Keys are few, so that clients collide, and are retired often, so that no
	// key's history outgrows the search or gathers many unknown outcomes.
	liveKeys    = 4
	keyLifetime = 5 * time.Second
)

// recorder is what the clients of one run share.
type recorder struct {
	began  time.Time
	prefix string

	mutex     sync.Mutex
	ops       []Op
	answerers map[uint64]int
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) keep(op Op) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ops = append(r.ops, op)
}

// answeredBy notes which group gave an answer.
func (r *recorder) answeredBy(group uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answerers[group]++
}

// actor is one client: it makes one request at a time.
type actor struct {
	*recorder
	api     api
	name    string
	replica int
	random  *rand.Rand
	serial  int
	// wroteAt is when its latest acknowledged write was sent.
	wroteAt atomic.Int64
	// watched is the index up to which its watch has nothing more to deliver.
	watched atomic.Int64
}

// try makes one request without recording it. The run's end does not cancel
// it, since that would turn a known outcome into an unknown one.
func (a *actor) try(op Op, send func(context.Context, *Op) error) Op {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	op.Client, op.Replica, op.Outcome, op.Call = a.name, a.replica, Answered, a.now()
	err := send(ctx, &op)
	op.Return = a.now()
	if err != nil {
		op.Outcome, op.Error = Unknown, err.Error()
		if errors.Is(err, errRefused) {
			op.Outcome = Refused
		}
	}
	return op
}

func (a *actor) do(op Op, send func(context.Context, *Op) error) Op {
	op = a.try(op, send)
	a.keep(op)
	if op.wrote() {
		a.wroteAt.Store(int64(op.Call))
	}
	return op
}

func (a *actor) fresh() string {
	a.serial++
	return a.name + "#" + strconv.Itoa(a.serial)
}

func (a *actor) generation() int { return int(a.now() / keyLifetime) }

func (a *actor) key(family string, generation, number int) string {
	return fmt.Sprintf("%s%s/%d/%d", a.prefix, family, generation, number)
}

func (a *actor) count(ctx context.Context, op *Op) error {
	err := a.api.get(ctx, op)
	op.Number = number(op.Got)
	return err
}

// number reads a counter. What is not a number becomes one that no check accepts.
func number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil && text != "" {
		return -1
	}
	return n
}

// work makes one random request on the registers or the counters.
func (a *actor) work(context.Context) {
	register := a.key("register", a.generation(), a.random.IntN(liveKeys))
	counter := a.key("counter", a.generation(), a.random.IntN(liveKeys))
	switch choice := a.random.IntN(100); {
	case choice < 5:
		a.do(Op{Kind: Get, Key: a.key("register", a.random.IntN(a.generation()+1), a.random.IntN(liveKeys))}, a.api.get)
	case choice < 25:
		a.do(Op{Kind: Get, Key: register}, a.api.get)
	case choice < 50:
		a.do(Op{Kind: Put, Key: register, Value: a.fresh()}, a.api.put)
	case choice < 75:
		if seen := a.do(Op{Kind: Get, Key: register}, a.api.get); seen.answered() {
			a.do(Op{Kind: Swap, Key: register, Expect: seen.Got, Value: a.fresh()},
				func(ctx context.Context, op *Op) error { return a.api.swap(ctx, op, seen.Version) })
		}
	case choice < 95:
		a.do(Op{Kind: Add, Key: counter}, a.api.add)
	default:
		a.do(Op{Kind: Count, Key: counter}, a.count)
	}
}

// produce sends a write until it is answered. Now and then it forgets the answer, as a controller does that reboots.
func (a *actor) produce(through api) {
	op := a.do(Op{Kind: Produce, Key: a.prefix + "produced/" + a.name, Sequence: int64(a.serial) + 1}, through.add)
	if op.answered() && a.random.IntN(4) > 0 {
		a.serial++
	}
}

// lease takes a lease, renews it for a while, and then watches it run out.
func (a *actor) lease(ctx context.Context) {
	var lease int64
	key := a.prefix + "leased/" + a.fresh()
	grant := a.do(Op{Kind: Grant, Key: key, TTL: leaseTTL}, func(ctx context.Context, op *Op) (err error) {
		lease, err = a.api.grant(ctx, op)
		return err
	})
	if !grant.answered() {
		return
	}
	for renewals := a.random.IntN(5); renewals > 0 && sleep(ctx, leaseTTL/3); renewals-- {
		a.do(Op{Kind: Renew, Key: key, TTL: leaseTTL}, func(ctx context.Context, op *Op) error { return a.api.renew(ctx, op, lease) })
	}
	for sleep(ctx, 5*pace) {
		probe := a.do(Op{Kind: Probe, Key: key}, func(ctx context.Context, op *Op) error {
			err := a.api.get(ctx, op)
			op.Yes = op.Got != ""
			return err
		})
		if probe.answered() && !probe.Yes {
			return
		}
	}
}

// hold takes the lock under a lease of its own, and keeps it for a moment.
func (a *actor) hold(ctx context.Context) {
	var unlock func(context.Context)
	op := a.try(Op{Kind: Lock, Key: a.prefix + "leased/lock", TTL: leaseTTL}, func(ctx context.Context, op *Op) (err error) {
		unlock, err = a.api.lock(ctx, op)
		return err
	})
	if op.answered() {
		sleep(ctx, 3*pace)
		op.Until = a.now()
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		unlock(ctx)
	}
	a.keep(op)
}

// follow watches the registers until the watch ends.
func (a *actor) follow(ctx context.Context) {
	prefix := a.prefix + "register/"
	start := a.try(Op{Kind: Watch, Key: prefix}, a.api.get)
	if !start.answered() {
		return
	}
	start.Client = a.fresh()
	a.watched.Store(start.Index)
	err := a.api.watch(ctx, prefix, start.Stamp, func(event Op) {
		event.Client, event.Replica, event.Kind, event.Outcome, event.Call = start.Client, a.replica, Event, Answered, a.now()
		event.Return = event.Call
		a.keep(event)
		a.watched.Store(event.Version)
	})
	if start.Until = a.now(); ctx.Err() == nil {
		start.Error = fmt.Sprint("ended: ", err)
	}
	a.keep(start)
}
