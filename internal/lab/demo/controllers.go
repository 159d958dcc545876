package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/client"
)

const (
	setpointsEach, setpointBytes = 40, 4000
	// pace is the time between a controller's requests.
	pace = 250 * time.Millisecond
)

// tally is what the controllers saw.
type tally struct {
	// unknown counts the failures that may yet have had an effect.
	answered, failed, unknown int
	longest                   time.Duration
	// lost counts the values that went missing with an announcement, and broken
	// lists all that went wrong without one.
	lost   int
	broken []string
}

// controller keeps a counter and some setpoints, and remembers what was confirmed.
type controller struct {
	*client.Client
	name  string
	fleet *fleet
	// seen is the stamp of its last reply.
	seen client.Stamp
	// count was confirmed with the stamp counted; unsure additions may have come on top.
	count, unsure int64
	counted       client.Stamp
	// written has the stamp of each setpoint.
	written [setpointsEach]client.Stamp
}

type fleet struct {
	controllers []*controller
	mutex       sync.Mutex
	tally       tally
}

func newFleet(endpoints []string, size int) (*fleet, error) {
	f := new(fleet)
	for i := range size {
		c, err := client.New(client.Config{NoEnvironment: true, Endpoints: endpoints, Timeout: patience + 10*time.Second})
		if err != nil {
			return nil, err
		}
		f.controllers = append(f.controllers, &controller{Client: c, name: fmt.Sprint("feeder/", i+1), fleet: f})
	}
	return f, nil
}

func (f *fleet) close() {
	for _, c := range f.controllers {
		c.Close()
	}
}

func (f *fleet) update(change func(*tally)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change(&f.tally)
}

// take returns the tally, and begins the next.
func (f *fleet) take() (taken tally) {
	f.update(func(t *tally) { taken, *t = *t, tally{} })
	return taken
}

// everySetpoint goes through all setpoints, a few controllers at a time.
func (f *fleet) everySetpoint(ctx context.Context, do func(*controller, context.Context, int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(32)
	for _, c := range f.controllers {
		all.Go(func() (err error) {
			for i := 0; i < setpointsEach && err == nil; i++ {
				err = do(c, ctx, i)
			}
			return err
		})
	}
	return all.Wait()
}

// work keeps the controllers busy until it is stopped. Requests under way are seen through.
func (f *fleet) work(ctx context.Context) (stop func()) {
	shift, cancel := context.WithCancel(ctx)
	var all sync.WaitGroup
	for _, c := range f.controllers {
		all.Go(func() {
			for sleep(shift, rand.N(2*pace)) {
				// Failures are in the tally.
				if rand.IntN(2) == 0 {
					_ = c.add(ctx)
				} else {
					_ = c.read(ctx, rand.IntN(setpointsEach))
				}
			}
		})
	}
	return func() { cancel(); all.Wait() }
}

func (c *controller) do(ctx context.Context, op client.Op) (client.Result, error) {
	began := time.Now()
	result, err := c.Do(ctx, op)
	c.fleet.update(func(t *tally) {
		if t.longest = max(t.longest, time.Since(began)); err != nil {
			t.failed++
			return
		}
		if t.answered++; result.Stamp.Epoch < c.seen.Epoch || result.Stamp.Index < c.seen.Index {
			t.broken = append(t.broken, fmt.Sprintf("%s was answered with %v after %v", c.name, result.Stamp, c.seen))
		}
		c.seen = result.Stamp
	})
	return result, err
}

func (c *controller) wrong(format string, args ...any) {
	c.fleet.update(func(t *tally) { t.broken = append(t.broken, fmt.Sprintf(format, args...)) })
}

// missed is for a confirmed write that is gone, which only an epoch's record excuses.
func (c *controller) missed(ctx context.Context, key string, written client.Stamp) {
	switch change, err := c.Since(ctx, written); {
	case err != nil:
		c.wrong("%s, confirmed at %v, is gone, and the group does not say why: %v", key, written, err)
	case change == nil || !change.MayHaveLost(key, written):
		c.wrong("%s, confirmed at %v, is gone, and no epoch announced it", key, written)
	default:
		c.fleet.update(func(t *tally) { t.lost++ })
	}
}

func (c *controller) add(ctx context.Context) error {
	key := c.name + "/reports"
	result, err := c.do(ctx, client.Add(key, 1))
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		c.unsure++
		c.fleet.update(func(t *tally) { t.unknown++ })
	}
	if err != nil {
		return err
	}
	switch extra := result.Counter - c.count - 1; {
	case extra < 0:
		c.missed(ctx, key, c.counted)
	case extra > c.unsure:
		c.wrong("%s went from %d to %d", key, c.count, result.Counter)
	default:
		c.unsure -= extra
	}
	c.count, c.counted = result.Counter, result.Stamp
	return nil
}

func (c *controller) setpoint(i int) (key string, value []byte) {
	key = fmt.Sprintf("%s/setpoint/%d;", c.name, i)
	return key, bytes.Repeat([]byte(key), setpointBytes)[:setpointBytes]
}

func (c *controller) write(ctx context.Context, i int) error {
	result, err := c.do(ctx, client.Put(c.setpoint(i)))
	c.written[i] = result.Stamp
	return err
}

// read writes a setpoint again if it has been lost, as a real controller would.
func (c *controller) read(ctx context.Context, i int) error {
	key, value := c.setpoint(i)
	result, err := c.do(ctx, client.Get(key))
	switch {
	case err != nil:
		return err
	case !result.Found():
		c.missed(ctx, key, c.written[i])
		return c.write(ctx, i)
	case !bytes.Equal(result.Value(), value):
		c.wrong("%s has a value that nobody wrote", key)
	}
	return nil
}

// readBack reads everything that was ever confirmed.
func (f *fleet) readBack(ctx context.Context) error {
	return f.everySetpoint(ctx, func(c *controller, ctx context.Context, i int) error {
		if i == 0 {
			return errors.Join(c.add(ctx), c.read(ctx, i))
		}
		return c.read(ctx, i)
	})
}
