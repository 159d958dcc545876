package server

import (
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func (s *server) runLogWriter(ctx context.Context) {
	for in, post := s.inbox(replica.LogWriter), s.Post; in.wait(ctx); {
		s.replica.Handle(replica.LogWriter, in.mail, post)
	}
}

func (s *server) runStateMachine(ctx context.Context) {
	reading := reading{abandoned: s.batcher.Abandoned}
	in, post := s.inbox(replica.StateMachine), s.watchdog.applying(s.Post)
	machine := s.stopwatch.timing(func(mail []any) { s.replica.Handle(replica.StateMachine, mail, post) })
	for in.wait(ctx) {
		if reading.handle(in.mail, machine) {
			in.box.wake()
		}
		s.dataBytes.Store(s.replica.DataBytes())
	}
}

// runCheckpointer handles the checkpointer's mail. In between it runs the checkpointer's background
// work, no faster than necessary.
func (s *server) runCheckpointer(ctx context.Context) {
	var resume time.Time
	var pace savePace
	for in, post := s.inbox(replica.Checkpointer), s.Post; in.wait(ctx); {
		s.replica.Handle(replica.Checkpointer, in.mail, post)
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

// runFrontend delivers replies and logs events, which keeps that work off the node's goroutine.
func (s *server) runFrontend(ctx context.Context) {
	for in := s.inboxEvery(replica.Frontend, 4*protocol.TickInterval); in.wait(ctx); {
		for _, item := range in.mail {
			switch item := item.(type) {
			case protocol.Answer:
				s.batcher.Answer(&item)
			case protocol.Failure:
				s.batcher.Fail(item)
			case protocol.Notice:
				s.notice(item)
			case replica.Trouble:
				s.trouble(item.Err)
			case replica.Tick:
				s.batcher.Expire(time.Now())
			}
		}
	}
}

// runNode runs the consensus node and publishes its view. At each tick it also reports progress to
// the supervisor, unless the watchdog has found a goroutine stuck. Once a second it checks that the
// configuration in memory is unchanged.
func (s *server) runNode(ctx context.Context, progress func(needs uint64)) error {
	c := nodeLoop{server: s, in: s.inbox(replica.Consensus), out: bundles{server: s}, pace: pace{seat: protocol.Seat(s.config.Seat)}, latest: *s.View()}
	c.post = c.out.post
	settings, compared := s.settings(), time.Time{}
	for c.in.wait(ctx) {
		now, state, leader := time.Now(), c.latest.State, c.latest.Leader
		if c.in.ticked {
			s.stopwatch.read()
		}
		c.turn(now)
		if c.in.ticked || c.latest.State != state || c.latest.Leader != leader {
			s.publishLatest(c.latest, time.Now())
		}
		if c.in.ticked && s.watchdog.healthy() {
			progress(s.allowance.bytes(&c.latest, merkle.Mapped()))
		}
		if c.in.ticked && now.Sub(compared).Abs() > time.Second {
			if compared = now; s.settings() != settings {
				return fmt.Errorf("%w: the configuration has changed", errDamaged)
			}
		}
	}
	return nil
}

// nodeLoop is the state that the node's goroutine keeps between turns.
type nodeLoop struct {
	*server
	in     *inbox
	out    bundles
	post   func(any)
	pace   pace
	latest consensus.View
}

// turn gives the node its mail at once. But the node may send to its peers, and take new batches,
// only as often as the pace allows. Until then its mail includes a [protocol.DeferSend].
func (c *nodeLoop) turn(now time.Time) {
	in, view := c.in, &c.latest
	interval := quietInterval(c.batcher.Latency(), view.UsesHub)
	if in.ticked {
		in.mail = append(in.mail, c.pace.review(view))
	} else {
		// When a hub is in use, the mail may end the wait, so the node must see the mail first.
		if len(in.mail) > 0 && (view.UsesHub || c.pace.wait(view, interval, now) > 0) {
			in.mail = append(in.mail, protocol.DeferSend{})
			c.step(now)
		}
		if wait := c.pace.wait(view, interval, now); wait > 0 {
			in.alarm.Reset(wait)
			return
		}
	}
	if c.pace.holds(view, interval, now) {
		in.mail = append(in.mail, protocol.DeferSend{Heartbeats: true})
	}
	var more bool
	if in.mail, more = c.batcher.Cut(in.mail, view, now); more || view.UsesHub {
		in.alarm.Reset(interval)
	}
	c.step(now)
}

func (c *nodeLoop) step(now time.Time) {
	c.replica.Handle(replica.Consensus, c.in.mail, c.post)
	clear(c.in.mail)
	c.in.mail, c.latest = c.in.mail[:0], c.replica.View()
	c.pace.observe(&c.latest, c.out.flush(), now)
}
