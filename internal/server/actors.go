package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/store"
)

// mailboxSize bounds a mailbox. The core asks again for whatever is dropped.
const mailboxSize = 1 << 14

// mailbox is a queue that never blocks its senders, and is emptied all at once.
type mailbox struct {
	mu   sync.Mutex
	mail []any
	bell chan struct{}
}

func newMailbox() *mailbox { return &mailbox{bell: make(chan struct{}, 1)} }

func (m *mailbox) post(mail any) { m.postBelow(mailboxSize, mail) }

// offer is for mail from clients, which must not crowd out the rest.
func (m *mailbox) offer(mail any) { m.postBelow(mailboxSize/64, mail) }

func (m *mailbox) postBelow(limit int, mail any) {
	m.mu.Lock()
	if len(m.mail) < limit {
		m.mail = append(m.mail, mail)
	}
	m.mu.Unlock()
	m.ring()
}

func (m *mailbox) ring() {
	select {
	case m.bell <- struct{}{}:
	default:
	}
}

// take returns all the mail, and uses the slice that it returned before for the next.
func (m *mailbox) take(before []any) []any {
	clear(before)
	m.mu.Lock()
	defer m.mu.Unlock()
	mail := m.mail
	m.mail = before[:0]
	return mail
}

// post delivers what an actor sends.
func (s *server) post(mail any) {
	switch address := replica.AddressOf(mail); address {
	case replica.Network:
		s.send(mail)
	case replica.Front:
		s.outgoing.post(mail)
	default:
		s.mailboxes[address].post(mail)
	}
}

// pacemaker makes one actor's ticks. Those that it misses are not made up for.
type pacemaker struct {
	*time.Ticker
	last time.Time
}

func newPacemaker() *pacemaker { return &pacemaker{time.NewTicker(core.TickInterval), time.Now()} }

func (p *pacemaker) tick() replica.Tick {
	now := time.Now()
	tick := replica.Tick{Clock: core.Time(max(now.UnixMicro(), 0)), Elapsed: now.Sub(p.last)}
	p.last = now
	return tick
}

// next waits until an actor has mail, a tick is due or the alarm goes off. It
// returns false when the server stops.
func (s *server) next(ctx context.Context, actor replica.Address, p *pacemaker, alarm <-chan time.Time, before []any) ([]any, bool) {
	box := s.mailboxes[actor]
	select {
	case <-ctx.Done():
		return nil, false
	case <-p.C:
		s.watchdog.fed(actor)
		return append(box.take(before), p.tick()), true
	case <-box.bell:
	case <-alarm:
	}
	return box.take(before), true
}

func (s *server) runMachine(ctx context.Context) {
	pacemaker, post := newPacemaker(), s.watchdog.applying(s.post)
	defer pacemaker.Stop()
	for mail, ok := []any(nil), true; ok; mail, ok = s.next(ctx, replica.Machine, pacemaker, nil, mail) {
		s.replica.Handle(replica.Machine, mail, post)
	}
}

func (s *server) runScribe(ctx context.Context) {
	pacemaker, post := newPacemaker(), s.post
	defer pacemaker.Stop()
	for mail, ok := []any(nil), true; ok; mail, ok = s.next(ctx, replica.Scribe, pacemaker, nil, mail) {
		s.replica.Handle(replica.Scribe, mail, post)
	}
}

func (s *server) runCore(ctx context.Context, progress func(needs uint64)) error {
	pacemaker, alarm := newPacemaker(), time.NewTimer(0)
	defer pacemaker.Stop()
	out := &bundles{server: s}
	post, view := out.post, *s.view.Load()
	pace := pace{seat: core.Seat(s.config.Seat)}
	var audited time.Time
	settings := s.settings()
	for mail, ok := []any(nil), true; ok; mail, ok = s.next(ctx, replica.Core, pacemaker, alarm.C, mail) {
		ticked := false
		if len(mail) > 0 {
			_, ticked = mail[len(mail)-1].(replica.Tick)
		}
		now, before := time.Now(), view
		step := func(mail []any) {
			s.replica.Handle(replica.Core, mail, post)
			view = s.replica.View()
			pace.observe(&view, out.flush(), now)
		}
		interval := s.front.interval(view.Gathered)
		if ticked {
			mail = append(mail, pace.review(&view))
		} else if len(mail) > 0 && (view.Gathered || pace.wait(&view, interval, now) > 0) {
			step(append(mail, core.Hush{}))
			clear(mail)
			mail = mail[:0]
		}
		if wait := pace.wait(&view, interval, now); wait > 0 && !ticked {
			alarm.Reset(wait)
		} else {
			if pace.holds(&view, interval, now) {
				mail = append(mail, core.Hush{Pulses: true})
			}
			var more bool
			if mail, more = s.front.cut(mail, &view, now); more || view.Gathered {
				alarm.Reset(interval)
			}
			step(mail)
		}

		if ticked || view.State != before.State || view.Leader != before.Leader {
			s.publish(view)
		}
		if ticked && s.watchdog.content() {
			progress(s.allowance.bytes(&view, store.Mapped()))
		}
		if ticked && now.Sub(audited).Abs() > time.Second {
			if audited = now; s.settings() != settings {
				return fmt.Errorf("%w: the configuration has changed", errDamaged)
			}
		}
	}
	return nil
}

func (s *server) runKeeper(ctx context.Context) {
	pacemaker, alarm := newPacemaker(), time.NewTimer(0)
	defer pacemaker.Stop()
	post := s.post
	var resume time.Time
	var pace savePace
	for mail, ok := []any(nil), true; ok; mail, ok = s.next(ctx, replica.Keeper, pacemaker, alarm.C, mail) {
		s.replica.Handle(replica.Keeper, mail, post)
		start := time.Now()
		if wait := resume.Sub(start); wait > 0 && wait < time.Second {
			alarm.Reset(wait)
			continue
		}
		work := s.replica.Work(post)
		resume = start.Add(pace.pause(work, s.view.Load(), len(s.config.Replicas), start))
		if work.More {
			alarm.Reset(time.Until(resume))
		}
	}
}
