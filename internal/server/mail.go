package server

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// mailboxSize bounds a mailbox. Further mail is dropped, and the node repeats whatever is still
// needed.
const mailboxSize = 1 << 14

// mailbox is a queue that never blocks its senders, and is emptied all at once.
type mailbox struct {
	mu     sync.Mutex
	mail   []any
	wakeup chan struct{}
}

func newMailbox() *mailbox { return &mailbox{wakeup: make(chan struct{}, 1)} }

func (m *mailbox) post(mail any) { m.postBelow(mailboxSize, mail) }

// offer posts mail from clients. Its lower limit keeps clients from crowding out the replica's own
// mail.
func (m *mailbox) offer(mail any) { m.postBelow(mailboxSize/64, mail) }

func (m *mailbox) postBelow(limit int, mail any) {
	m.add(limit, mail)
	m.wake()
}

// add wakes nobody, so it is for the goroutine that is about to take the mail.
func (m *mailbox) add(limit int, mail any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.mail) < limit {
		m.mail = append(m.mail, mail)
	}
}

func (m *mailbox) wake() {
	select {
	case m.wakeup <- struct{}{}:
	default:
	}
}

func (m *mailbox) empty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.mail) == 0
}

// take returns all queued mail. before is the result of the previous call, whose memory is reused
// for the queue.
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

// Offer implements [local.Host].
func (s *server) Offer(mail protocol.Event) { s.mailboxes[replica.Consensus].offer(mail) }

// Wake implements [local.Host].
func (s *server) Wake() { s.mailboxes[replica.Consensus].wake() }

// inbox is the receiving end of a mailbox, and belongs to one goroutine.
type inbox struct {
	// mail is what the last call of wait received. If ticked is set, it ends with a [replica.Tick].
	mail   []any
	ticked bool
	// late is how long the last tick waited.
	late time.Duration
	// alarm ends a wait when there is no mail.
	alarm *time.Timer

	box *mailbox
	// ticker drops the ticks that the goroutine misses.
	ticker *time.Ticker
	onTick func()
	// peers is set for the node's goroutine, which reads the control lanes itself.
	peers *listening
}

func (s *server) inbox(address replica.Address) *inbox {
	in := s.inboxEvery(address, protocol.TickInterval)
	if address == replica.Consensus && s.network != nil {
		in.peers = &listening{network: s.network, latency: s.batcher.Latency, timer: time.NewTimer(0)}
	}
	return in
}

func (s *server) inboxEvery(address replica.Address, tick time.Duration) *inbox {
	return &inbox{
		box: s.mailboxes[address], alarm: time.NewTimer(0),
		ticker: time.NewTicker(tick), onTick: func() { s.watchdog.markAlive(address) },
	}
}

// wait returns true when there is mail, a tick or an alarm, and false when ctx ends.
func (in *inbox) wait(ctx context.Context) bool {
	in.ticked = false
	rested := false
	select {
	case <-in.peers.await():
		rested = true
	case <-ctx.Done():
		return false
	case due := <-in.ticker.C:
		in.ticked, in.late = true, time.Since(due)
	case <-in.box.wakeup:
	case <-in.alarm.C:
	}
	in.peers.read(rested)
	if in.mail = in.box.take(in.mail); in.ticked {
		in.mail = append(in.mail, replica.Tick{Clock: protocol.Time(max(time.Now().UnixMicro(), 0)), Uptime: bootToStart + uptime()})
		in.onTick()
	}
	return true
}
