package bench

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// A controller's watches.
const (
	signalWatch = iota
	ownWatch
)

// position is how far a controller has followed a key. It outlasts its connections.
type position struct {
	// number is the key's in the ledger.
	number int
	key    []byte
	// All changes up to index are accounted for, as of epoch. It is zero if the key must first be read.
	stamp
	modified, version int64
}

// session is a controller's time on one connection. Its two watches share a stream, as with etcd's own client.
type session struct {
	*controller
	ctx    context.Context
	end    context.CancelCauseFunc
	link   *etcdDriver
	stream *rawgrpc.Stream

	// Steps may wait for the group, which the connection's reader must not. So they are queued, and one
	// goroutine takes them in turn. It exists only while there are some.
	queue   sync.Mutex
	steps   []func() error
	working sync.WaitGroup

	// The rest belongs to the steps.
	watching [2]watching
	// lastID names the latest watch, and header is the stream's latest.
	lastID int64
	header stamp
}

// watching is a watch on one stream.
type watching struct {
	id int64
	// floor is the ledger's when the watch was asked for.
	floor stamp
	open  bool
}

func openSession(life context.Context, c *controller, conn *connection) *session {
	s := &session{controller: c, link: &etcdDriver{poolOfOne(conn)}}
	s.ctx, s.end = context.WithCancelCause(life)
	s.stream = conn.Open(pb.Watch_Watch_FullMethodName, func(message []byte) {
		arrived := time.Now()
		s.later(func() error { return s.receive(message, arrived) })
	})
	return s
}

// close returns when all that had arrived has been judged.
func (s *session) close() {
	s.link.close()
	s.end(nil)
	s.working.Wait()
}

func (s *session) later(step func() error) {
	s.queue.Lock()
	defer s.queue.Unlock()
	if s.steps = append(s.steps, step); len(s.steps) == 1 {
		s.working.Go(s.work)
	}
}

// work leaves a step in the queue while it runs, so that no second goroutine is started.
func (s *session) work() {
	s.queue.Lock()
	defer s.queue.Unlock()
	for ; len(s.steps) > 0; s.steps = s.steps[1:] {
		step := s.steps[0]
		s.queue.Unlock()
		if err := step(); errors.Is(err, errWrong) {
			s.fleet.abort(err)
		} else if err != nil {
			s.end(departure{"a watch failed", err})
		}
		s.queue.Lock()
	}
	s.steps = nil
}

func (s *session) watchBoth() {
	for which := range s.watches {
		s.later(func() error { return s.watch(which) })
	}
}

// watch resumes after the last change that the controller has had, and first reads the key if it must.
func (s *session) watch(which int) error {
	f, p := s.fleet, &s.watches[which]
	ctx, cancel := context.WithTimeout(s.ctx, f.GiveUpAfter)
	defer cancel()
	if p.index == 0 {
		got, err := f.readKey(ctx, s.link, 0, p.number, p.key)
		if err != nil {
			return err
		}
		s.advance(which, got.stamp, got.record, time.Now(), false)
	}
	s.lastID++
	s.watching[which] = watching{id: s.lastID, floor: f.ledger.floor()}
	return s.stream.Send(ctx, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{WatchId: s.lastID, Key: p.key, StartRevision: p.index + 1},
	}})
}

func (s *session) receive(message []byte, arrived time.Time) error {
	f, reply := s.fleet, new(pb.WatchResponse)
	if err := proto.Unmarshal(message, reply); err != nil {
		return wrong("a watch's response cannot be read: %v", err)
	}
	header := etcdStamp(reply.Header)
	if f.ledger.keelhaul {
		if header.index < s.header.index || header.epoch < s.header.epoch {
			return wrong("stamp fell on a stream of watches: epoch %d, index %d, after epoch %d, index %d", header.epoch, header.index, s.header.epoch, s.header.index)
		}
		s.header = header
	}
	which := signalWatch
	if reply.WatchId != s.watching[which].id {
		which = ownWatch
	}
	w := &s.watching[which]
	switch known := w.id != 0 && reply.WatchId == w.id; {
	case reply.Canceled && reply.CompactRevision == 0:
		return errors.New("it was cancelled: " + reply.CancelReason)
	case len(reply.Events) > 0 && !(known && (w.open || reply.Created)):
		return wrong("controller %d got events for watch %d, which is not open", s.number, reply.WatchId)
	case !known:
		return nil
	}

	if reply.Created && !reply.Canceled {
		if f.ledger.keelhaul {
			if err := f.ledger.stamped(w.floor, header); err != nil {
				return err
			}
		}
		if w.open = true; s.watching[1-which].open && s.ctx.Err() == nil {
			s.arrive(s.link)
		}
	}
	for _, event := range reply.Events {
		if err := s.changed(which, header, event, arrived); err != nil {
			return err
		}
	}
	if reply.CompactRevision == 0 {
		return nil
	}
	*w, s.watches[which].stamp = watching{}, stamp{}
	s.lapse()
	f.tally.watchesRestarted.Add(1)
	return s.watch(which)
}

// changed judges an event.
func (s *session) changed(which int, header stamp, event *mvccpb.Event, arrived time.Time) error {
	f, p, got := s.fleet, &s.watches[which], etcdRecord(event.Kv)
	if event.Type != mvccpb.PUT || !bytes.Equal(got.key, p.key) {
		return wrong("a watch of %s saw a %v of %q, at index %d", p.key, event.Type, got.key, got.modified)
	}
	if err := follows(p.key, p.index, p.version, got); err != nil {
		return err
	}
	if got.modified > header.index || f.ledger.keelhaul && header.epoch < p.epoch {
		return wrong("a watch of %s in epoch %d saw a change of index %d under epoch %d, index %d", p.key, p.epoch, got.modified, header.epoch, header.index)
	}
	// What one controller has heard, no later reply may lack.
	at := stamp{header.epoch, got.modified}
	if err := errors.Join(f.ledger.stamped(stamp{}, at), f.ledger.read(p.number, p.key, at, got)); err != nil {
		return err
	}
	f.tally.events.Add(1)
	s.advance(which, at, got, arrived, true)
	return nil
}

// advance takes a key's state. The signal's stands for every dispatch up to its own.
func (c *controller) advance(which int, at stamp, got record, arrived time.Time, byEvent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &c.watches[which]
	p.stamp, p.modified, p.version = at, got.modified, got.version
	if which == signalWatch {
		c.signal, c.arrived = dispatchIn(got.value), arrived
		c.countSignal(byEvent)
	}
}

// countSignal needs the mutex.
func (c *controller) countSignal(byEvent bool) {
	if census := c.fleet.census.Load(); census != nil {
		c.heard = census.hear(c.heard, c.signal, c.arrived, byEvent)
	}
}
