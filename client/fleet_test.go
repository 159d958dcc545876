package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// These tests count one controller's connections, since a fleet makes as many 20,000 times over.

const (
	// ordinaryWait is that of a loaded group on cheap hardware.
	ordinaryWait = 45 * time.Millisecond
	callPause    = 355 * time.Millisecond
)

type controller struct {
	*Client
	dials atomic.Int64
	// handshake is how long a connection takes to make.
	handshake atomic.Int64
}

// settledController has made some calls, to a group whose calls all take one time.
func settledController(t *testing.T, g *nativetest.Group, wait time.Duration) *controller {
	g.Set(faults{Delay: wait})
	c := new(controller)
	c.handshake.Store(int64(ordinaryWait / 2))
	c.Client = connect(t, g, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			c.dials.Add(1)
			if err := sleep(ctx, time.Duration(c.handshake.Load())); err != nil {
				return nil, err
			}
			return g.Dial(ctx, address)
		}
	})
	c.read(t, 20)
	return c
}

// read returns the number of connections that some calls made.
func (c *controller) read(t *testing.T, calls int) int64 {
	before := c.dials.Load()
	for range calls {
		do(t, c.Client, Get("k"))
		time.Sleep(callPause)
	}
	return c.dials.Load() - before
}

func TestAClientOfAHealthyGroupKeepsOneConnectionWhateverItsWait(t *testing.T) {
	// A first call that outlasts an election is copied.
	for milliseconds, atFirst := range map[time.Duration]int64{2: 1, 45: 1, 120: 1, 400: 1, 1200: 2, 3000: 6} {
		t.Run(fmt.Sprint(milliseconds*time.Millisecond), func(t *testing.T) {
			simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
				c := settledController(t, g, milliseconds*time.Millisecond)
				if first, later := c.dials.Load(), c.read(t, 300); first > atFirst || later > 0 {
					t.Errorf("%d connections at first, and %d later", first, later)
				}
			})
		})
	}
}

func TestAClientFollowsAWaitThatGrowsAndShrinks(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		c := settledController(t, g, 2*time.Millisecond)
		for wait := 4 * time.Millisecond; wait < time.Second; wait *= 2 {
			if g.Set(faults{Delay: wait}); c.read(t, 20) > 0 {
				t.Fatalf("made a connection when the wait doubled to %v", wait)
			}
		}
		g.Set(faults{Delay: 2 * time.Millisecond})
		c.read(t, 40)
		ranked(c.Client, g)[0].Set(faults{Paused: true})
		began := time.Now()
		if do(t, c.Client, Get("k")); time.Since(began) > 60*time.Millisecond {
			t.Errorf("left a paused replica after %v", time.Since(began))
		}
		g.Set(faults{})
	})
}

func TestAWaitThatGrowsAtOnceCostsNoConnectionIfTheReplicaExplains(t *testing.T) {
	for before, after := range map[time.Duration]time.Duration{2 * time.Millisecond: ordinaryWait, ordinaryWait: 4 * ordinaryWait} {
		simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
			c := settledController(t, g, before)
			g.Set(faults{Delay: after})
			if made := c.read(t, 40); made > 0 {
				t.Errorf("%d connections when the wait grew from %v to %v", made, before, after)
			}
		})
	}
}

func TestAStallOfTheGroupCostsFewConnections(t *testing.T) {
	for stall, allowed := range map[time.Duration]int64{300 * time.Millisecond: 0, 2 * time.Second: 3} {
		simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
			c := settledController(t, g, ordinaryWait)
			g.Set(faults{Held: true})
			time.AfterFunc(stall, func() { g.Set(faults{Delay: ordinaryWait}) })
			if made := c.read(t, 20); made > allowed {
				t.Errorf("a stall of %v cost %d connections", stall, made)
			}
		})
	}
}

func TestAWaveOfSlowHandshakesCostsFewMore(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		c := settledController(t, g, ordinaryWait)
		c.handshake.Store(int64(1500 * time.Millisecond))
		ranked(c.Client, g)[0].Disconnect()
		time.Sleep(time.Second) // One of them is a probe of its first home.
		before := c.dials.Load()
		errs := start(t.Context(), c.Client, Get("k"), 1)
		time.Sleep(1500 * time.Millisecond)
		if made := c.dials.Load() - before; made > 4 {
			t.Errorf("%d connections before the first was ready", made)
		}
		succeed(t, errs)
	})
}

func TestABriefOverloadCostsNoConnection(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		c := settledController(t, g, 2*time.Millisecond)
		g.Set(faults{Refuse: 1})
		time.AfterFunc(300*time.Millisecond, func() { g.Set(faults{}) })
		if made := c.read(t, 5); made > 0 {
			t.Errorf("%d connections", made)
		}
	})
}

func TestAClientOfASlowGroupSoonLeavesAFaultyReplica(t *testing.T) {
	for name, test := range map[string]struct {
		fault  faults
		within time.Duration
	}{
		"paused": {faults{Paused: true}, 300 * time.Millisecond},
		"slow":   {faults{Delay: 8 * ordinaryWait}, 1200 * time.Millisecond},
		"stuck":  {faults{Held: true}, 700 * time.Millisecond},
		"busy":   {faults{Refuse: 1}, 1100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
				c := settledController(t, g, ordinaryWait)
				home, began := ranked(c.Client, g)[0], time.Now()
				for home.Set(test.fault); ranked(c.Client, g)[0] == home && time.Since(began) <= test.within; {
					do(t, c.Client, Get("k"))
				}
				if time.Since(began) > test.within {
					t.Errorf("still there after %v", time.Since(began))
				}
				g.Set(faults{})
			})
		})
	}
}

func TestAShortLeaseOutlastsTheFourReplicasThatItsClientTriesFirst(t *testing.T) {
	for _, fault := range []faults{{Paused: true}, {Held: true}} {
		simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
			c := settledController(t, g, ordinaryWait/2)
			lease, err := c.KeepLease(t.Context(), 2*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			for _, one := range ranked(c.Client, g)[:4] {
				one.Set(fault)
			}
			do(t, c.Client, Get("k")) // The scout, which has time to spare.
			if time.Sleep(10 * time.Second); lease.Err() != nil {
				t.Errorf("%+v: %v", fault, lease.Err())
			}
			g.Set(faults{})
		})
	}
}

func TestCallsWithLessTimeThanPatienceLeaveAPausedReplica(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		// Each timeout leaves a copy the time to connect, present its seal and be answered.
		const wait = 120 * time.Millisecond
		settled, fresh := settledController(t, g, wait).Client, connect(t, g)
		for c, timeout := range map[*Client]time.Duration{settled: 340 * time.Millisecond, fresh: 250 * time.Millisecond} {
			home, began := ranked(c, g)[0], time.Now()
			for home.Set(faults{Paused: true}); ranked(c, g)[0] == home; {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				c.Get(ctx, "k")
				cancel()
			}
			if home.Set(faults{Delay: wait}); time.Since(began) > time.Second {
				t.Errorf("with a timeout of %v, left after %v", timeout, time.Since(began))
			}
		}
	})
}

func TestClientsOfOneProcessTakeTurnsToConnect(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		const clients, handshake = 240, 500 * time.Millisecond
		var made atomic.Int64
		fleet, shared := make([]*Client, clients), newDials()
		for i := range fleet {
			fleet[i] = connect(t, g)
			fleet[i].dials = shared
			do(t, fleet[i], Get("k"))
			fleet[i].config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				made.Add(1)
				time.Sleep(handshake)
				return g.Dial(ctx, address)
			}
		}
		readAll := func() int64 {
			var calls []<-chan error
			for _, c := range fleet {
				calls = append(calls, start(t.Context(), c, Get("k"), 1))
			}
			for _, errs := range calls {
				succeed(t, errs)
			}
			time.Sleep(deadAfter)
			return made.Swap(0)
		}

		g.Set(faults{Held: true})
		time.AfterFunc(3*handshake, func() { g.Set(faults{}) })
		if made := readAll(); made > int64(3*len(g.Replicas)*dialsAtOnce) {
			t.Errorf("a stall cost %d connections", made)
		}
		home := func(c *Client) bool { return ranked(c, g)[0] == g.Replicas[0] }
		// A third began there, but the stall may have moved a few.
		leavers := int64(len(slices.DeleteFunc(slices.Clone(fleet), func(c *Client) bool { return !home(c) })))
		g.Replicas[0].Set(faults{Paused: true})
		if made := readAll(); leavers < clients/4 || made < leavers || made > clients/2 {
			t.Errorf("%d clients left a paused replica with %d connections", leavers, made)
		}
		g.Set(faults{})
		if readAll(); !slices.ContainsFunc(fleet, home) {
			t.Error("none has gone back")
		}
		if time.Sleep(time.Minute); len(shared.lines) > 0 {
			t.Error("lines are kept:", shared.lines)
		}
	})
}

func TestACrowdFindsOutOnceThatAReplicaIsDown(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		var futile atomic.Int64
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if time.Sleep(10 * time.Millisecond); address != g.Endpoints()[0] {
				return g.Dial(ctx, address)
			}
			futile.Add(1)
			return nil, errors.New("refused")
		}
		var calls []<-chan error
		shared := newDials()
		for range 12 * dialsAtOnce {
			c := connect(t, g, func(config *Config) { config.Dial = dial })
			c.dials = shared
			calls = append(calls, start(t.Context(), c, Get("k"), 1))
		}
		for _, errs := range calls {
			succeed(t, errs)
		}
		if futile.Load() > 2*dialsAtOnce {
			t.Errorf("it was dialled %d times", futile.Load())
		}
	})
}

func TestAClientWhoseCallerWaitsForItselfSeldomWakes(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := settledController(t, g, ordinaryWait)
		g.Set(faults{Delay: 5 * time.Second})
		alarms := map[time.Time]bool{}
		for i := range 500 {
			time.AfterFunc(time.Duration(i+1)*9*time.Millisecond, func() {
				c.mutex.Lock()
				defer c.unlock()
				alarms[c.alarm.at] = true
			})
		}
		if do(t, c.Client, Get("k")); len(alarms) > 25 {
			t.Errorf("it woke %d times", len(alarms))
		}
	})
}
