//go:build controllers

package controllers

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var (
	replicas = flag.Int("replicas", 3, "the size of the examples' group")
	rounds   = flag.Int("rounds", 1, "how often the examples meet each fault")
)

func TestTheGuidesPrograms(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		s.put("setpoints/7", "230")
		for range 2 {
			p := start(s.T, s.environment("client", s.Endpoints()), s.language, "guide")
			await(s.T, "the program to end", func() bool { return !p.running() })
			if got := fmt.Sprint(p.said("")); got != "[setpoint 230; energy 250;]" || s.value("switch") != "open" {
				s.Fatalf("it said %s, and the switch is %q", got, s.value("switch"))
			}
		}
	})
}

// It runs before the cases, and alone.
func TestTheExamplesThroughFaults(t *testing.T) {
	r := startRegion(t)
	stop := r.feed()
	r.awaitWork()
	var hangs [][2]time.Time
	for range *rounds {
		for seat := range *replicas { // Each controller's replica is among them.
			began, resume := time.Now(), r.Pause(seat)
			time.Sleep(3 * time.Second)
			r.awaitWork()
			hangs = append(hangs, [2]time.Time{began, time.Now()})
			resume()
			r.awaitServing()
		}
		r.killMinority()
		for _, c := range r.controllers {
			r.pauseHolder(c)
			r.restart(c)
		}
		r.blackout()
	}
	stop()
	r.judgeReadings()
	r.judgeHolds()
	r.judgeSetpoints(hangs)
}

// region is a group with an example controller in each language.
type region struct {
	*group
	controllers []*controller
	readings    uint64 // of each controller
	energy      int64
}

type controller struct {
	name, dir string // The name is the language.
	runs      []*process
	// confirmed has the time at which each setpoint, from 0, was confirmed.
	confirmed []time.Time
}

func (c *controller) latest() *process { return c.runs[len(c.runs)-1] }

func (c *controller) said(prefix string) (lines []line) {
	for _, run := range c.runs {
		lines = append(lines, run.said(prefix)...)
	}
	return lines
}

func startRegion(t *testing.T) *region {
	r := &region{group: startGroup(t, *replicas, true)}
	for _, language := range languages {
		c := &controller{name: language, dir: t.TempDir()}
		check(t, os.WriteFile(filepath.Join(c.dir, "readings"), nil, 0o600))
		r.keelhaul("cert", "issue", c.name, "--dir", ".", "--read", "setpoints/", "--write", "region/", "--write", "locks/", "--write", "online/")
		r.controllers = append(r.controllers, c)
		r.launch(c)
	}
	return r
}

func (r *region) launch(c *controller) {
	c.runs = append(c.runs, start(r.t, r.environment(c.name, r.Endpoints()), c.name, "controller", c.name, c.dir))
}

// feed plays the meters, and the control room.
func (r *region) feed() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var feeders sync.WaitGroup
	every := func(interval time.Duration, step func()) {
		feeders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				step()
			}
		})
	}
	every(100*time.Millisecond, func() {
		for _, c := range r.controllers {
			reading := rand.Int64N(1 << 40) // so that one that is missed and one that counts twice do not cancel
			log, _ := os.OpenFile(filepath.Join(c.dir, "readings"), os.O_WRONLY|os.O_APPEND, 0)
			fmt.Fprintln(log, reading)
			log.Close()
			r.energy += reading
		}
		r.readings++
	})
	for _, c := range r.controllers {
		every(100*time.Millisecond, func() {
			if _, err := r.operator.Put(ctx, "setpoints/"+c.name, fmt.Append(nil, len(c.confirmed))); err == nil {
				c.confirmed = append(c.confirmed, time.Now())
			}
		})
	}
	stop = func() { cancel(); feeders.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// awaitMore runs a fault, and waits until each controller has said something once more than before it.
func (r *region) awaitMore(prefix string, fault func(), controllers ...*controller) {
	r.t.Helper()
	before := map[*controller]int{}
	for _, c := range controllers {
		before[c] = len(c.said(prefix))
	}
	fault()
	for _, c := range controllers {
		await(r.t, fmt.Sprintf("%s to say %q", c.name, prefix), func() bool { return len(c.said(prefix)) > before[c] })
	}
}

func (r *region) awaitWork() {
	r.t.Helper()
	r.awaitMore("setpoint ", func() {}, r.controllers...)
	r.awaitMore("done ", func() {}, r.controllers...)
}

func (r *region) killMinority() {
	leader := 0
	for seat, endpoint := range r.Endpoints() {
		if cluster.ReadStatus(endpoint).Leader == cluster.Name(seat) {
			leader = seat
		}
	}
	defer r.awaitServing()
	for i := range (*replicas - 1) / 2 {
		defer r.Kill((leader + i) % *replicas)()
	}
	r.awaitWork()
}

// pauseHolder stops a controller as it takes the lock, until another has had it.
func (r *region) pauseHolder(c *controller) {
	r.awaitMore("switching ", func() {}, c)
	other := r.controllers[(slices.Index(r.controllers, c)+1)%len(r.controllers)]
	r.awaitMore("switching ", func() { c.latest().Process.Signal(syscall.SIGSTOP) }, other)
	r.awaitMore("switching ", func() { c.latest().Process.Signal(syscall.SIGCONT) }, c)
}

// restart kills a controller twice, the second time while it has readings to catch up on.
func (r *region) restart(c *controller) {
	sequence := func() uint64 { return r.do(client.InspectProducer(c.name)).Producers[0].Sequence }
	c.latest().kill()
	time.Sleep(time.Second)
	before := sequence()
	r.launch(c)
	await(r.t, "a reading", func() bool { return sequence() > before })
	c.latest().kill()
	r.awaitMore("the setpoint was ", func() { r.launch(c) }, c)
}

func (r *region) blackout() {
	r.awaitWork()
	r.awaitMore("epoch ", func() {
		for seat := range *replicas {
			defer r.Reboot(seat)()
		}
	}, r.controllers...)
	r.awaitServing()
	r.awaitWork()
}

func (r *region) judgeReadings() {
	for _, c := range r.controllers {
		await(r.t, c.name+" to be online, with all its readings counted", func() bool {
			return r.do(client.InspectProducer(c.name)).Producers[0].Sequence == r.readings && r.do(client.Get("online/"+c.name)).Found()
		})
	}
	if got := r.value("region/energy"); got != fmt.Sprint(r.energy) {
		r.t.Errorf("the readings add up to %d, and the group counted %s", r.energy, got)
	}
	r.t.Logf("%d readings", r.readings*uint64(len(r.controllers)))
}

// A hold lasts until its holder was done, or for as long as its client said that it was safe.
func (r *region) judgeHolds() {
	type hold struct {
		holder      string
		token       uint64
		from, until float64
	}
	byToken := map[uint64]hold{}
	for _, c := range r.controllers {
		for _, said := range c.said("switching with token ") {
			h := hold{holder: c.name}
			_, err := fmt.Sscanf(said.text, "%d at %f, safe for %f s", &h.token, &h.from, &h.until)
			check(r.t, err)
			if h.until += h.from; byToken[h.token] != (hold{}) {
				r.t.Errorf("%+v and %+v have one token", h, byToken[h.token])
			}
			byToken[h.token] = h
		}
		for _, said := range c.said("done with token ") {
			var done hold
			_, err := fmt.Sscanf(said.text, "%d at %f", &done.token, &done.until)
			check(r.t, err)
			h := byToken[done.token]
			h.until = min(h.until, done.until)
			byToken[done.token] = h
		}
	}
	holds := slices.SortedFunc(maps.Values(byToken), func(a, b hold) int { return cmp.Compare(a.token, b.token) })
	for i, next := range holds[1:] {
		if next.from < holds[i].until {
			r.t.Errorf("%+v begins before %+v has ended", next, holds[i])
		}
	}
	r.t.Logf("%d holds of the lock", len(holds))
}

// Setpoints never go back, and the last one arrives. How late they are is only reported.
func (r *region) judgeSetpoints(hangs [][2]time.Time) {
	for _, c := range r.controllers {
		number := func(said line) int {
			n, _ := strconv.Atoi(said.text)
			return n
		}
		await(r.t, c.name+"'s last setpoint", func() bool {
			return slices.ContainsFunc(c.said("setpoint "), func(said line) bool { return number(said) >= len(c.confirmed)-1 })
		})
		applied := c.said("setpoint ")
		if !slices.IsSortedFunc(applied, func(a, b line) int { return number(a) - number(b) }) {
			r.t.Errorf("%s went back to an earlier setpoint: %v", c.name, applied)
		}
		var delays []time.Duration
		for n, at := range c.confirmed {
			if slices.ContainsFunc(hangs, func(hang [2]time.Time) bool { return at.After(hang[0].Add(-time.Second)) && at.Before(hang[1]) }) {
				first, _ := slices.BinarySearchFunc(applied, n, func(said line, n int) int { return number(said) - n })
				delays = append(delays, applied[first].at.Sub(at).Round(time.Millisecond))
			}
		}
		slices.Sort(delays)
		r.t.Logf("%s: of %d setpoints while a replica hung, the median was %v late, and the worst %v", c.name, len(delays), delays[len(delays)/2], slices.Max(delays))
	}
}
