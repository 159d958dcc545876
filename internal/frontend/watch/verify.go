package watch

import (
	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// One corrupt revision, key or filter here would skip, repeat or leak events, and no majority checks
// this state. So whatever outlasts a call has a checksum, which is verified before the value is
// replaced, and before the client is sent events or progress. Damage that has hidden an event is
// therefore still there to be found before the client can move past that event. A stream that fails a
// check is ended, and its client resumes from the last event that it received.

const (
	// wakePolls is far longer than a goroutine waits for a processor while the broker's own gets one.
	wakePolls = 100
	// stillPolls outlasts the time in which a loop that serves nobody ends its process.
	stillPolls = 150
	// summedKeyBytes bounds the cost of the checks that a search makes on its way. A watcher's own
	// keys and the events that it is sent are checked in full.
	summedKeyBytes = 1 << 10
)

func sumOfKey(key string) uint64 {
	return xxh3.HashString(key[:min(len(key), summedKeyBytes)]) + uint64(len(key))
}

// checksumOf is zero for zeros, so that a new broker and a dropped page pass the check.
func checksumOf(a, b int64) uint64 {
	return checksum.OfNumbers(uint64(a), uint64(b)) ^ checksum.OfNumbers(0, 0)
}

// verify reports whether the broker's epoch and index match their checksum, and its registry is not
// known to be damaged. If not, it ends all streams and starts over.
func (b *Broker) verify() bool {
	sound := b.checksum == checksumOf(int64(b.epoch), b.index) && !b.watchers.damaged
	if !sound {
		b.startOver()
	}
	return sound
}

func (b *Broker) startOver() {
	for s := range b.streams {
		s.cancel(ErrDamaged)
	}
	if b.watchers.damaged {
		b.watchers = new(registry)
	}
	b.moveTo(0, 0)
}

func (b *Broker) moveTo(epoch uint64, index int64) {
	b.epoch, b.index, b.checksum = epoch, index, checksumOf(int64(epoch), index)
	if b.advanced != nil {
		close(b.advanced)
		b.advanced = nil
	}
}

// require ends the stream unless a check has passed.
func (s *Stream) require(sound bool) {
	if !sound {
		s.cancel(ErrDamaged)
	}
}

// rouse ends a stream whose goroutine does not wake, as after damage to the runtime. If that does not wake it either, it ends the connection.
// For a stream that has none, it summons the courier again.
func (s *Stream) rouse() {
	if s.waker != nil && s.parcel.Load() == nil && (s.due.Load() || len(s.filled)+len(s.notices) > 0) {
		s.summon()
	}
	polls := s.overslept.Load()
	if polls == 0 || len(s.wake) == 0 || !s.overslept.CompareAndSwap(polls, polls+1) {
		return
	}
	if s.require(polls < wakePolls); polls%(2*wakePolls) == 0 {
		s.hangUp()
	}
}

// standsStill counts a poll against the stream's parcel. It shares no state with the sender, so it does not matter what has stopped that.
func (s *Stream) standsStill() bool {
	p := s.parcel.Load()
	if p != nil && s.waker.AwaitsClient() {
		p.unmoved.Store(0)
	}
	return p != nil && p.unmoved.Add(1) > stillPolls && s.ctx.Err() == nil
}

func (s *Stream) hangUp() {
	if s.cancel(ErrDamaged); s.client.name != "" {
		go s.caller.Close()
	}
}

// verify checks the watcher's revisions, and its first page's.
func (w *watcher) verify() {
	w.stream.require(w.checksum == checksumOf(w.next, w.live) && (len(w.pages) == 0 || w.pages[0].checksum == w.pages[0].sum()))
}

func (w *watcher) owe(next, live int64) {
	w.verify()
	w.next, w.live, w.checksum = next, live, checksumOf(next, live)
}

func (spec *Spec) sum() uint64 {
	return checksum.OfNumbers(uint64(spec.ID), checksum.OfBytes(spec.Key), checksum.OfBytes(spec.RangeEnd), uint64(spec.StartRevision), spec.Epoch,
		checksum.OfFlags(spec.PrevKV, spec.EveryPrevKV, spec.NoPut, spec.NoDelete, spec.Progress, spec.Fragment))
}

func (w *watcher) sum() uint64 {
	return checksum.OfNumbers(w.spec.sum(), xxh3.HashString(w.start), xxh3.HashString(w.end), uint64(w.floor), uint64(w.compacted))
}

// audit checks that the watcher is what the client asked for, and that it is in every table through
// which its events come.
func (w *watcher) audit() {
	s := w.stream
	w.verify()
	s.charge((len(w.start) + len(w.end)) / auditedBytesPerWork)
	if s.require(w.identity == w.sum() && s.watchers[w.spec.ID] == w); w.compacted != 0 {
		return
	}
	_, filled := s.filled[w]
	_, behind := s.behind[w]
	s.require(filled == (len(w.queue) > 0) && (filled || w.queueSum == 0) && (behind || !w.behind()))
	s.require(w.parked() || s.broker.watchers.finds(w))
}

// audit checks every watcher of the stream, and that none is missing.
func (s *Stream) audit() {
	size := 0
	s.reporting = 0
	for _, w := range s.watchers {
		w.audit()
		s.require(s.broker.marked(w.start, w.end))
		if size += w.spec.size(); w.spec.Progress && w.compacted == 0 {
			s.reporting++
		}
	}
	s.require(size == s.watchBytes)
}

func (r *Response) sum() uint64 {
	return checksum.OfNumbers(uint64(r.Kind), uint64(r.ID), r.Epoch, uint64(r.Index), uint64(r.NextRevision), uint64(r.CompactRevision),
		uint64(len(r.Events)), uint64(len(r.changes)), checksum.OfFlags(r.Fragment, r.Reason != nil))
}

// Verify returns ErrDamaged if the response, or one of its events from first up to end, has changed
// since Next. Call it just before sending, since a slow client may keep a response waiting for minutes.
func (r *Response) Verify(first, end int) error {
	if r.checksum != r.sum() {
		return ErrDamaged
	}
	for i := first; i < end; i++ {
		if c := r.changes[i]; !c.intact() || r.Events[i] != c.full && r.Events[i] != c.bare {
			return ErrDamaged
		}
	}
	return nil
}
