package server

import (
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/store"
)

func (s *server) runScribe(ctx context.Context) {
	for in, post := s.inbox(replica.Scribe), s.Post; in.wait(ctx); {
		s.replica.Handle(replica.Scribe, in.mail, post)
	}
}

func (s *server) runMachine(ctx context.Context) {
	var reading reading
	in, post := s.inbox(replica.Machine), s.watchdog.applying(s.Post)
	machine := func(mail []any) { s.replica.Handle(replica.Machine, mail, post) }
	for in.wait(ctx) {
		if reading.handle(in.mail, machine) {
			in.box.ring()
		}
	}
}

// runKeeper also has the keeper work between its mail, no faster than it needs to.
func (s *server) runKeeper(ctx context.Context) {
	var resume time.Time
	var pace savePace
	for in, post := s.inbox(replica.Keeper), s.Post; in.wait(ctx); {
		s.replica.Handle(replica.Keeper, in.mail, post)
		start := time.Now()
		if wait := resume.Sub(start); wait > 0 && wait < time.Second {
			in.alarm.Reset(wait)
			continue
		}
		work := s.replica.Work(post)
		resume = start.Add(pace.pause(work, s.View(), len(s.config.Replicas), start))
		if work.More {
			in.alarm.Reset(time.Until(resume))
		}
	}
}

// runFront hands out replies and tells of events, so that the core need not.
func (s *server) runFront(ctx context.Context) {
	for in := s.inboxEvery(replica.Front, 4*core.TickInterval); in.wait(ctx); {
		for _, piece := range in.mail {
			switch piece := piece.(type) {
			case core.Answer:
				s.front.Answer(&piece)
			case core.Failure:
				s.front.Fail(piece)
			case core.Note:
				s.note(piece)
			case replica.Trouble:
				s.trouble(piece.Err)
			case replica.Tick:
				s.front.Expire(time.Now())
			}
		}
	}
}

// runCore also makes the core's view known, and at each tick vouches for the worker
// to its supervisor.
func (s *server) runCore(ctx context.Context, progress func(needs uint64)) error {
	c := coreLoop{server: s, in: s.inbox(replica.Core), out: bundles{server: s}, pace: pace{seat: core.Seat(s.config.Seat)}, latest: *s.View()}
	c.post = c.out.post
	settings, compared := s.settings(), time.Time{}
	for c.in.wait(ctx) {
		now, state, leader := time.Now(), c.latest.State, c.latest.Leader
		c.turn(now)
		if c.in.ticked || c.latest.State != state || c.latest.Leader != leader {
			s.publish(c.latest, time.Now())
		}
		if c.in.ticked && s.watchdog.content() {
			progress(s.allowance.bytes(&c.latest, store.Mapped()))
		}
		if c.in.ticked && now.Sub(compared).Abs() > time.Second {
			if compared = now; s.settings() != settings {
				return fmt.Errorf("%w: the configuration has changed", errDamaged)
			}
		}
	}
	return nil
}

// coreLoop is what the core's goroutine keeps between turns.
type coreLoop struct {
	*server
	in     *inbox
	out    bundles
	post   func(any)
	pace   pace
	latest core.View
}

// turn gives the core its mail at once. But the core speaks to its peers, and takes
// new batches, only as often as its pace allows; until then it is hushed.
func (c *coreLoop) turn(now time.Time) {
	in, view := c.in, &c.latest
	interval := quietInterval(c.front.Latency(), view.Gathered)
	if in.ticked {
		in.mail = append(in.mail, c.pace.review(view))
	} else {
		// Around a hub, the mail may bring news that ends the wait.
		if len(in.mail) > 0 && (view.Gathered || c.pace.wait(view, interval, now) > 0) {
			in.mail = append(in.mail, core.Hush{})
			c.step(now)
		}
		if wait := c.pace.wait(view, interval, now); wait > 0 {
			in.alarm.Reset(wait)
			return
		}
	}
	if c.pace.holds(view, interval, now) {
		in.mail = append(in.mail, core.Hush{Pulses: true})
	}
	var more bool
	if in.mail, more = c.front.Cut(in.mail, view, now); more || view.Gathered {
		in.alarm.Reset(interval)
	}
	c.step(now)
}

func (c *coreLoop) step(now time.Time) {
	c.replica.Handle(replica.Core, c.in.mail, c.post)
	clear(c.in.mail)
	c.in.mail, c.latest = c.in.mail[:0], c.replica.View()
	c.pace.observe(&c.latest, c.out.flush(), now)
}
