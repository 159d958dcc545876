package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/httpcall"
)

// crew is some goroutines that are stopped together.
type crew struct {
	sync.WaitGroup
	ctx  context.Context
	stop context.CancelFunc
}

func newCrew(ctx context.Context) *crew {
	c := new(crew)
	c.ctx, c.stop = context.WithCancel(ctx)
	return c
}

func (c *crew) repeat(gap time.Duration, step func(context.Context), last func()) {
	c.Go(func() {
		defer last()
		for step(c.ctx); sleep(c.ctx, gap); {
			step(c.ctx)
		}
	})
}

func (c *crew) dismiss() {
	c.stop()
	c.Wait()
}

func (r *run) actor(name string, replica int, api api) *actor {
	return r.seededActor(name, replica, api, r.random.Uint64())
}

func (r *run) seededActor(name string, replica int, api api, seed uint64) *actor {
	return &actor{recorder: r.recorder, api: api, name: name, replica: replica, random: rand.New(rand.NewPCG(r.Seed, seed))}
}

// startClients ties each stock client to one replica, so that a replica which
// is cut off or corrupt goes on being asked. Keelhaul's own clients roam.
func (r *run) startClients(load, watches *crew) error {
	turn := 0
	for _, role := range []struct {
		name  string
		own   bool
		count int
		crew  *crew
		step  func(*actor, context.Context)
		list  *[]*actor
	}{
		{"etcd-work", false, max(9, len(r.Endpoints)), load, (*actor).work, &r.writers},
		{"etcd-lease", false, 3, load, (*actor).lease, nil},
		{"etcd-lock", false, 3, load, (*actor).hold, nil},
		{"etcd-watch", false, 2, watches, (*actor).follow, &r.watchers},
		{"own-work", true, 4, load, (*actor).work, &r.writers},
		{"own-lease", true, 2, load, (*actor).lease, nil},
		{"own-lock", true, 2, load, (*actor).hold, nil},
		{"own-watch", true, 1, watches, (*actor).follow, &r.watchers},
	} {
		for i := 0; i < role.count && !(role.own && r.Etcd); i++ {
			var api api
			var err error
			replica := 0
			if role.own {
				api, err = r.dialOwn(r.Endpoints)
			} else {
				replica, turn = turn%len(r.Endpoints)+1, turn+1
				api, err = r.dialEtcd(r.Etcd, r.Endpoints[replica-1])
			}
			if err != nil {
				return err
			}
			a := r.actor(fmt.Sprint(role.name, "-", i), replica, api)
			if role.list != nil {
				*role.list = append(*role.list, a)
			}
			role.crew.repeat(pace, func(ctx context.Context) { role.step(a, ctx) }, api.close)
		}
	}
	if r.Etcd {
		return nil
	}
	r.startHTTPClients(load, watches)
	return r.startProducers(load)
}

// startHTTPClients ties each to one replica too.
func (r *run) startHTTPClients(load, watches *crew) {
	for i, step := range []func(*actor, context.Context){(*actor).follow, (*actor).work, (*actor).work, (*actor).lease, (*actor).hold} {
		replica, c := i%len(r.Endpoints), load
		a := r.seededActor(fmt.Sprint("http-", i), replica+1, httpAPI{httpcall.To(r.Endpoints[replica], nil)}, uint64(i))
		if i == 0 {
			c, r.watchers = watches, append(r.watchers, a)
		}
		c.repeat(pace, func(ctx context.Context) { step(a, ctx) }, a.api.close)
	}
}

// startProducers sends each copy of a write through Keelhaul's own client, or over HTTP to any replica.
func (r *run) startProducers(load *crew) error {
	for i := range 3 {
		own, err := r.dialOwn(r.Endpoints)
		if err != nil {
			return err
		}
		a, ways := r.seededActor(fmt.Sprint("producer-", i), 0, own, uint64(i)), []api{own}
		for _, endpoint := range r.Endpoints {
			ways = append(ways, httpAPI{httpcall.To(endpoint, nil)})
		}
		load.repeat(pace, func(context.Context) { a.produce(ways[a.random.IntN(len(ways))]) }, func() {
			for _, way := range ways {
				way.close()
			}
		})
	}
	return nil
}

// sleep reports whether it slept for the whole time.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

// await reports whether a condition came true in time.
func await(ctx context.Context, limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); !condition(); {
		if time.Now().After(deadline) || !sleep(ctx, 2*pace) {
			return false
		}
	}
	return true
}
