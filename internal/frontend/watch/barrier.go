package watch

import (
	"context"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// feedGrace is how long a barrier waits for the feed before turning to history.
const feedGrace = 25 * time.Millisecond

// steadyPolls spares a gateway's link, which may be thin: only one silent poll in so many runs a barrier.
const steadyPolls = 5

// A gateway with farGrace is far from its group, and runs up to maxOverlapping barriers at once.
const farGrace, maxOverlapping = 3 * pollInterval, 8

// poll runs a barrier when the feed is silent, since silence may mean either no changes or a
// replica under repair. The feed of one that lags counts as silent, since its reads go to a peer. It also runs a barrier before progress is reported, so that the report is
// not stale, and when the feed shows a new epoch.
func (b *Broker) poll() {
	began, overlapping := time.Now(), make(chan struct{}, maxOverlapping)
	for polls := uint(0); ; polls++ {
		var newEpoch bool
		select {
		case <-b.life.Done():
			return
		case <-b.newEpoch:
			newEpoch = true
		case <-time.After(pollInterval):
		}
		b.unseen[polling].Store(0)
		silent, due := b.survey(time.Now())
		silent = silent || backend.Lags(b.backend)
		if b.remote != nil && b.remote.Steady() && polls%steadyPolls != 0 {
			silent = false
		}
		if !b.listening.Load() || !silent && !newEpoch && len(due) == 0 || b.backend.Ready() != nil {
			continue
		}
		if b.remote == nil || b.remote.Grace() < farGrace {
			b.report(due, func() { schedule(due, time.Now()) })
			continue
		}
		// A far gateway's barrier takes longer than a beat, so the next must not wait for it. All streams share each, since the link may be thin.
		b.mutex.Lock()
		schedule(due, time.Now().Add(-time.Since(began)%beatInterval))
		b.mutex.Unlock()
		overlapping <- struct{}{}
		b.running.Go(func() {
			b.report(due, func() {})
			<-overlapping
		})
	}
}

// report runs a barrier, and then passed under the mutex. If it fails, a later poll tries again.
// It is urgent, since clients that heard no beat would all connect again.
func (b *Broker) report(due []*Stream, passed func()) {
	_ = b.barrier(b.life, backend.Urgent{Backend: b.backend}, b.mutex.Lock, func(*standing) {
		passed()
		for _, s := range due {
			s.reportDue = true
			s.signal()
		}
	})
}

// beatBehind has the streams beat whose watchers are all behind. Such a beat claims no progress, so it needs no barrier. At a
// gateway that may wait for seconds behind changes, and its client would leave and begin again. It needs the mutex.
func (b *Broker) beatBehind() {
	for _, s := range b.restless {
		if s.beats && len(s.behind) > 0 && len(s.behind) == len(s.watchers) {
			s.reportDue = true
			s.signal()
		}
	}
}

// schedule counts the time until the streams' next reports from a moment. It needs the mutex.
func schedule(streams []*Stream, from time.Time) {
	for _, s := range streams {
		if s.beats {
			s.reportFrom(from.Add(beatInterval))
		} else {
			s.reportFrom(from.Add(progressInterval))
		}
	}
}

// survey reports whether the feed has been silent, and which streams are due a progress report. It
// also recomputes the totals, so a corrupt total lasts for one poll, and audits the streams in turn.
func (b *Broker) survey(now time.Time) (silent bool, due []*Stream) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.verify()
	silent, b.fed = !b.fed, false
	b.listening.Store(!b.watchers.empty())
	if len(b.feed) == 0 {
		b.feedBytes.Store(0)
	}
	b.queued, b.unswept = 0, max(b.unswept, 0)
	b.rota.turn(now, func(s *Stream) {
		_, listed := b.streams[s]
		s.require(listed)
		s.audit()
		s.stir()
	})
	var still *Stream
	for _, s := range b.restless {
		s.queued, s.bulk = 0, max(s.bulk, 0)
		for w := range s.filled {
			s.queued += len(w.queue)
		}
		b.queued += s.queued
		if s.rouse(); s.standsStill() {
			still = s
		}
		if s.reportIsDue(now) {
			due = append(due, s)
		}
	}
	if still != nil { // one at a time, since a crowd most likely waits for the processor
		still.hangUp()
	}
	return silent, due
}

// standing is what a barrier has learned of the history in the broker's epoch.
type standing struct {
	compacted int64
	gaps      kvapi.Gaps
}

// barrier brings the broker up to every write that was acknowledged before the
// call, and then runs then under the mutex, which lock takes.
func (b *Broker) barrier(ctx context.Context, via backend.Backend, lock func(), then func(*standing)) error {
	for {
		if passed, err := b.tryBarrier(ctx, via, lock, then); passed || err != nil {
			return err
		}
	}
}

// tryBarrier does not pass if a new epoch overtakes it.
func (b *Broker) tryBarrier(ctx context.Context, via backend.Backend, lock func(), then func(*standing)) (passed bool, _ error) {
	b.listening.Store(true)
	lock()
	epochBefore, indexBefore := b.epoch, b.index
	b.mutex.Unlock()

	response, _, err := b.read(ctx, via, askStatus)
	if err != nil {
		return false, err
	}
	epoch, index := response.GetHeader().GetEpoch(), int64(response.GetHeader().GetIndex())
	known, err := b.gapsIn(ctx, epoch)
	if err != nil || known.epoch != epoch {
		return false, err
	}

	lock()
	defer b.mutex.Unlock()
	if b.verify(); epoch < epochBefore || epoch == epochBefore && index < indexBefore {
		// The group never goes back, so our own numbers were wrong.
		b.startOver()
	}
	compacted := response.GetStatus().GetCompactRevision()
	b.enter(known, index, compacted)
	for b.verify() && epoch == b.epoch && b.index < index {
		if b.watchers.empty() || backend.Lags(b.backend) || !b.awaitFeed(lock) && epoch == b.epoch {
			b.skipTo(index)
		}
	}
	if b.epoch > epoch {
		return false, nil
	}
	then(&standing{compacted, known.gaps})
	return true, nil
}

func askStatus() (*v1.Request, error) {
	return &v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}}, nil
}

// awaitFeed releases the mutex for a moment, and reports whether the feed is alive.
func (b *Broker) awaitFeed(lock func()) bool {
	if b.advanced == nil {
		b.advanced = make(chan struct{})
	}
	advanced := b.advanced
	b.mutex.Unlock()
	defer lock()
	select {
	case <-advanced:
		b.unseen[polling].Store(0) // waiting for a feed that is far behind counts as progress
		return true
	case <-time.After(feedGrace):
		return len(b.feed) > 0 && b.life.Err() == nil
	}
}
