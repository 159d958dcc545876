package server

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/monotonic"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func (s *server) runLogWriter(ctx context.Context) {
	for in, post := s.inbox(replica.LogWriter), s.Post; in.wait(ctx); {
		s.replica.Handle(replica.LogWriter, in.mail, post)
	}
}

func (s *server) runStateMachine(ctx context.Context) {
	var reading pace.Reading
	in, post := s.inbox(replica.StateMachine), s.watchdog.applying(s.Post)
	handle := s.stopwatch.timing(func(mail []any) { s.replica.Handle(replica.StateMachine, mail, post) })
	machine := pace.Machine{Handle: s.precedence.resting(s.bypassed, handle), Uptime: uptime, Abandoned: s.batcher.Abandoned, Urgent: s.batcher.Urgent}
	for in.wait(ctx) {
		s.precedence.setApplying(true)
		if reading.Handle(in.mail, machine) {
			in.box.wake()
		}
		s.batcher.NoteReadsWait(reading.Waited(uptime()))
		s.precedence.setApplying(!in.box.empty())
		s.metrics.state.note(s.replica.Figures())
	}
}

// bypassed reports whether clients' requests are on their way through peers, and no write waits for this replica's state machine.
func (s *server) bypassed() bool {
	return s.batcher.Lagging() && s.View().Pending == 0 && s.batcher.Pending() > 0
}

// runCheckpointer handles the checkpointer's mail, and in between runs its background work. That gives way
// to requests, unless they wait for it: for a repair, or for a cold state.
func (s *server) runCheckpointer(ctx context.Context) {
	low, post := startBackground(), s.Post
	defer low.stop()
	step := func() bool { return s.replica.Work(post) }
	work := func(mail []any) (more bool) {
		if view := s.View(); view.Cold || s.replica.SavepointIsLate() || view.State != consensus.StateServing && view.State != consensus.StateCatchingUp {
			return step()
		}
		if runtime.GOMAXPROCS(0) >= leastProcessors {
			return low.run(uptime(), step)
		}
		// A thread of low priority would keep one of Go's few processors while it waited for a core.
		if !s.replica.CheckpointerIsPressed() && !slices.ContainsFunc(mail, isFromPeer) {
			s.precedence.awaitIdle()
		}
		return step()
	}
	for in := s.inbox(replica.Checkpointer); in.wait(ctx); {
		s.thrift.review(uptime(), readUsage)
		if s.replica.Handle(replica.Checkpointer, in.mail, post); work(in.mail) {
			in.box.wake()
		}
	}
}

func isFromPeer(mail any) bool {
	_, ok := mail.(replica.BlobsReceived)
	return ok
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
	c := nodeLoop{server: s, in: s.inbox(replica.Consensus), out: bundles{server: s}, latest: *s.View()}
	c.post = c.out.post
	settings, compared := s.settings(), time.Time{}
	for c.in.wait(ctx) {
		now, state, leader := time.Now(), c.latest.State, c.latest.Leader
		if c.in.ticked {
			s.stopwatch.read()
			s.precedence.noteTick(c.in.late)
			c.pacer.Thrifty = s.thrift.on.Load()
		}
		if alarm := c.pacer.Turn(&c, c.in.mail, uptime()); alarm > 0 {
			c.in.alarm.Reset(alarm)
		}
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

// nodeLoop is the state that the node's goroutine keeps between turns. It is the pacer's [pace.Host].
type nodeLoop struct {
	*server
	in     *inbox
	out    bundles
	post   func(any)
	pacer  pace.Pacer
	lag    pace.Lag
	latest consensus.View
}

func (c *nodeLoop) Step(mail []any) (spoke bool) {
	c.replica.Handle(replica.Consensus, mail, c.post)
	clear(mail)
	c.latest = c.replica.View()
	c.lag.Review(&c.latest, c.Latency(), uptime())
	return c.out.flush()
}

func (c *nodeLoop) Latest() *consensus.View { return &c.latest }
func (c *nodeLoop) Latency() time.Duration  { return c.batcher.Latency() }

func (c *nodeLoop) Cut(mail []any) (_ []any, more bool) {
	view := c.latest
	view.Ahead = c.lag.Quicker(&view)
	return c.batcher.Cut(mail, &view, time.Now())
}

// bootToStart is how long the machine had been up at processStart.
var processStart, bootToStart = time.Now(), monotonic.Now()

// uptime is the monotonic clock for package pace.
func uptime() time.Duration { return time.Since(processStart) }
