package watch

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// Changes that arrive beyond these limits are dropped, and read from history later.
	maxFeedEntries = 4096
	maxFeedBytes   = 32 << 20

	maxQueuedInStream = 1 << 15
	maxQueuedInBroker = 1 << 22
	// No queue outlives two sweeps, so all queues together keep about twice this much.
	sweepBytes = 16 << 20
)

// A change is an event, made ready to be shared by many watchers.
type change struct {
	full, bare *v1.Event // with and without the previous value
	// Events may wait here for seconds, long after their entry was checked.
	checksum uint64
	// label is a cheaper checksum, of only what decides who gets the event.
	label uint64
	size  int
}

// changeOverhead is about what the decoded form of an event adds to its bytes.
const changeOverhead = 400

// newChange takes its checksums before it copies the event. The caller must then check what the event was decoded from.
func newChange(event *v1.Event) *change {
	c := &change{full: event, bare: &v1.Event{Type: event.Type, Kv: event.Kv}}
	c.checksum, c.label, c.size = c.sum(), c.labelSum(), event.SizeVT()+changeOverhead
	detach(event)
	return c
}

// detach gives an event bytes of its own, so that a small one does not keep its whole
// entry or page in memory for as long as a client takes to read it.
func detach(event *v1.Event) {
	for _, pair := range [...]*v1.KeyValue{event.Kv, event.PrevKv} {
		if pair != nil {
			own := slices.Concat(pair.Key, pair.Value)
			pair.Key, pair.Value = own[:len(pair.Key):len(pair.Key)], own[len(pair.Key):]
		}
	}
}

func (c *change) key() []byte     { return c.full.GetKv().GetKey() }
func (c *change) revision() int64 { return c.full.GetKv().GetModRevision() }

func (c *change) labelSum() uint64 {
	key := c.key()
	return checksum.OfNumbers(xxh3.Hash(key[:min(len(key), summedKeyBytes)]), uint64(len(key)), uint64(c.revision()), uint64(c.full.Type))
}

func (c *change) intact() bool {
	return c.sum() == c.checksum && c.bare.Kv == c.full.Kv && c.bare.PrevKv == nil
}

func (c *change) sum() uint64 {
	sum := uint64(c.full.Type)<<32 | uint64(c.bare.Type)
	for _, pair := range [...]*v1.KeyValue{c.full.Kv, c.full.PrevKv} {
		numbers := make([]byte, 0, 32)
		for _, n := range [...]int64{pair.GetCreateRevision(), pair.GetModRevision(), pair.GetVersion(), pair.GetLease()} {
			numbers = binary.LittleEndian.AppendUint64(numbers, uint64(n))
		}
		sum = xxh3.HashSeed(numbers, xxh3.HashSeed(pair.GetKey(), sum)) ^ xxh3.Hash(pair.GetValue())
	}
	return sum
}

// lookBehindRevisions makes each previous value the one before the event's
// revision, as in etcd. It differs when a transaction puts a key and deletes it,
// and the value in between is one that no reader could have seen. It reports whether it changed any.
func lookBehindRevisions(events []*v1.Event) (changed bool) {
	twice := func(e *v1.Event) bool { return e.GetPrevKv().GetModRevision() == e.GetKv().GetModRevision() }
	if changed = slices.ContainsFunc(events, twice); changed {
		latest := map[string]*v1.Event{}
		for _, event := range events {
			key := string(event.GetKv().GetKey())
			if twice(event) {
				event.PrevKv = latest[key].GetPrevKv()
			}
			latest[key] = event
		}
	}
	return changed
}

// follow runs on the backend's goroutine, so it only queues the changes for dispatch.
func (b *Broker) follow(changes []byte) {
	if b.listening.Load() && b.feedBytes.Load() <= maxFeedBytes {
		b.offer(changes)
	}
}

func (b *Broker) offer(changes []byte) {
	select {
	case b.feed <- changes:
		b.feedBytes.Add(int64(len(changes)))
	default:
	}
}

func (b *Broker) dispatch() {
	for {
		select {
		case <-b.life.Done():
			return
		case encoded := <-b.feed:
			b.unseen[dispatching].Store(0)
			b.feedBytes.Add(-int64(len(encoded)))
			// Changes that cannot be decoded are skipped, and read from history like any gap.
			sum := xxh3.Hash(encoded)
			if changes, err := b.decode(encoded); err == nil {
				b.publish(changes, encoded, sum)
			}
		}
	}
}

// publish queues the events of whole, consecutive revisions. They share the bytes of encoded, which had this sum before it was checked.
func (b *Broker) publish(changes kvapi.Changes, encoded []byte, sum uint64) {
	first, last := int64(changes.First), int64(changes.Last)
	lookBehindRevisions(changes.Events)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.verify(); changes.Epoch > b.epoch {
		ring(b.newEpoch)
	}
	if changes.Epoch != b.epoch || last <= b.index {
		return
	}
	b.skipTo(first - 1)
	visits := 0
	for _, event := range changes.Events {
		if event.GetKv().GetModRevision() <= b.index {
			continue
		}
		var shared *change
		var throttled []*watcher // the registry cannot change during a visit
		b.watchers.visit(event.GetKv().GetKey(), func(w *watcher) {
			// Very many clients, each within its share, can still make one entry take seconds.
			if visits++; visits%(4*workPerPoll) == 0 {
				b.excused.Store(true)
			}
			if w.stream.charge(1); w.stream.throttled() {
				throttled = append(throttled, w)
				return
			}
			if w.verify(); event.GetKv().GetModRevision() < max(w.next, w.live) || !w.wants(event) {
				return
			}
			if shared == nil {
				shared = newChange(event)
			}
			if w.enqueue(shared); w.stream.queued > maxQueuedInStream {
				w.stream.spill(last + 1)
			}
		})
		for _, w := range throttled {
			w.park(last + 1)
		}
		if b.queued > maxQueuedInBroker {
			b.sweep(last + 1)
		}
	}
	if b.unswept += len(encoded); b.unswept > sweepBytes {
		b.sweep(last + 1)
	}
	// Damage since the check may have got a fresh checksum, or have kept an event from its watchers.
	if b.fed = true; xxh3.Hash(encoded) != sum {
		b.startOver()
	} else if b.verify() {
		b.moveTo(b.epoch, last)
	}
}

// sweep spills the queues of the streams that have not been drained since the last sweep.
func (b *Broker) sweep(live int64) {
	b.unswept = 0
	for s := range b.streams {
		if s.stale {
			s.spill(live)
		}
		s.stale = len(s.filled) > 0
	}
}

// skipTo leaves the revisions up to index to history, for every watcher.
func (b *Broker) skipTo(index int64) {
	if index <= b.index {
		return
	}
	if b.spillAll(index + 1); b.verify() {
		b.moveTo(b.epoch, index)
	}
}

func (b *Broker) spillAll(live int64) {
	for s := range b.streams {
		for _, w := range s.watchers {
			w.spill(live)
		}
	}
}
