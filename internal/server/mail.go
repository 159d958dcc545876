package server

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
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

// Post delivers what an actor sends.
func (s *server) Post(mail any) {
	if address := replica.AddressOf(mail); address == replica.Network {
		s.send(mail)
	} else {
		s.mailboxes[address].post(mail)
	}
}

// Offer implements [front.Host].
func (s *server) Offer(mail core.Event) { s.mailboxes[replica.Core].offer(mail) }

// Wake implements [front.Host].
func (s *server) Wake() { s.mailboxes[replica.Core].ring() }

// inbox is one goroutine's end of its mailbox.
type inbox struct {
	// mail is what the last wait took. If ticked is set, it ends with a [replica.Tick].
	mail   []any
	ticked bool
	// alarm ends a wait when there is no mail.
	alarm *time.Timer

	box *mailbox
	// Ticks that are missed are not made up for.
	ticker   *time.Ticker
	lastTick time.Time
	onTick   func()
}

func (s *server) inbox(address replica.Address) *inbox {
	return s.inboxEvery(address, core.TickInterval)
}

func (s *server) inboxEvery(address replica.Address, tick time.Duration) *inbox {
	return &inbox{
		box: s.mailboxes[address], alarm: time.NewTimer(0),
		ticker: time.NewTicker(tick), lastTick: time.Now(), onTick: func() { s.watchdog.fed(address) },
	}
}

// wait returns true when there is mail, a tick or an alarm, and false when ctx ends.
func (in *inbox) wait(ctx context.Context) bool {
	in.ticked = false
	select {
	case <-ctx.Done():
		return false
	case <-in.ticker.C:
		in.ticked = true
	case <-in.box.bell:
	case <-in.alarm.C:
	}
	if in.mail = in.box.take(in.mail); in.ticked {
		now := time.Now()
		in.mail = append(in.mail, replica.Tick{Clock: core.Time(max(now.UnixMicro(), 0)), Elapsed: now.Sub(in.lastTick)})
		in.lastTick = now
		in.onTick()
	}
	return true
}
