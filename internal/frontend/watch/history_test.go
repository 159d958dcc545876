package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// A read takes a few round trips of 10 ms, in which a busy group makes so many revisions.
	slowRead, writtenInRead = 40 * time.Millisecond, 680
	backlog                 = 100_000
)

// keyAt is the key of a revision in a backlog: each of 10,000 in turn.
func keyAt(revision int64) string { return fmt.Sprintf("%04d", revision%10_000) }

func (s *fixture) writeBacklog() {
	s.with(func() { s.silent, s.roundTrip = true, slowRead })
	for s.put(nil, keyAt(s.index+1)) < backlog {
	}
	s.with(func() { s.silent = false })
}

// resume reads all of the backlog that a watch is owed, on a stream of its own.
func (s *fixture) resume(spec Spec, step int64) {
	stream := s.broker.Open(s.Context())
	defer stream.Close()
	err := stream.Create(spec)
	for next := spec.StartRevision; next <= backlog && err == nil; {
		var responses []Response
		responses, err = stream.Next()
		for _, response := range responses {
			for _, event := range response.Events {
				if event.Kv.ModRevision != next {
					err = fmt.Errorf("got revision %d, want %d", event.Kv.ModRevision, next)
				}
				next += step
			}
		}
	}
	if err != nil {
		s.Error(err)
	}
}

// expectPace checks how many times faster than a busy group the backlog was read.
func (s *fixture) expectPace(least int) {
	s.Logf("%d reads of %d revisions gave %d events", s.historyReads, s.revisionsRead, s.eventsRead)
	if pace := backlog / (s.historyReads * writtenInRead); pace < least {
		s.Errorf("it caught up %d times as fast as the group writes, want %d", pace, least)
	}
}

func TestWatchOfOneKeyPaysOnlyForItsOwnEvents(t *testing.T) {
	tell(t, func(s *fixture) {
		s.writeBacklog()
		s.resume(Spec{Key: []byte(keyAt(2)), StartRevision: 2}, 10_000)
		if s.expectPace(30); s.eventsRead != backlog/10_000 {
			s.Errorf("%d events were read", s.eventsRead)
		}
	})
}

func TestWatchOfAllKeysOutrunsTheWrites(t *testing.T) {
	tell(t, func(s *fixture) {
		s.writeBacklog()
		s.resume(Spec{RangeEnd: []byte{0}, StartRevision: 2, PrevKV: true}, 1)
		s.expectPace(2)
	})
}

// They come over a second, each from a revision of its own.
func TestThousandsOfWatchesShareTheirReads(t *testing.T) {
	tell(t, func(s *fixture) {
		s.writeBacklog()
		random := rand.New(rand.NewPCG(1, 1))
		var watching sync.WaitGroup
		for i := range int64(2000) {
			start := 2 + i + 10_000*random.Int64N(backlog/10_000)
			watching.Go(func() { s.resume(Spec{Key: []byte(keyAt(start)), StartRevision: start}, 10_000) })
			time.Sleep(time.Second / 2000)
		}
		watching.Wait()
		s.expectPace(2)
	})
}

// A gateway's controllers watch a twelfth of the keys, all of which have changed. Theirs are too many to name in one read.
func TestWatchesOfScatteredKeysReadFewOfOthersEvents(t *testing.T) {
	slow.Test(t)
	const watched, stride = 3000, 12
	tell(t, func(s *fixture) {
		key := func(i int) string { return fmt.Sprintf("%0160d", i) }
		s.with(func() { s.silent, s.roundTrip = true, slowRead })
		for batch := range slices.Chunk(rand.New(rand.NewPCG(1, 1)).Perm(watched*stride), 128) {
			var keys []string
			for _, i := range batch {
				keys = append(keys, key(i))
			}
			s.put(nil, keys...)
		}
		began := time.Now()
		var watching sync.WaitGroup
		for i := range watched {
			watching.Go(func() {
				err := s.broker.Visit(s.Context(), Spec{Key: []byte(key(i * stride)), StartRevision: 2}, func(r *Response) (bool, error) {
					if r.Kind != Created && (len(r.Events) != 1 || string(r.Events[0].Kv.Key) != key(i*stride)) {
						return false, fmt.Errorf("it got %+v", r)
					}
					return r.Kind == Created, nil
				})
				if err != nil {
					s.Error(err)
				}
			})
		}
		watching.Wait()
		if s.Logf("%d reads gave %d events in %v", s.historyReads, s.eventsRead, time.Since(began)); s.eventsRead > 3*watched {
			s.Error("that is too many")
		}
	})
}

// The first has a read to itself, and all who come during that share the next.
func TestWatchesThatResumeTogetherShareOneRead(t *testing.T) {
	tell(t, func(s *fixture) {
		s.with(func() { s.silent, s.roundTrip = true, slowRead })
		for i := range 200 {
			s.put(nil, fmt.Sprint(i))
		}
		var watching sync.WaitGroup
		for i := range int64(1000) {
			watching.Go(func() {
				stream := s.broker.Open(s.Context())
				defer stream.Close()
				err := stream.Create(Spec{Key: fmt.Append(nil, i%200), StartRevision: 1})
				for responses := []Response(nil); err == nil; responses, err = stream.Next() {
					if last := len(responses) - 1; last >= 0 && responses[last].Kind == Events {
						if events := responses[last].Events; len(events) != 1 || events[0].Kv.ModRevision != i%200+2 {
							s.Errorf("watch %d got %v", i, events)
						}
						return
					}
				}
				s.Error(err)
			})
			time.Sleep(slowRead / 2000)
		}
		if watching.Wait(); s.historyReads > 2 {
			s.Errorf("%d reads of history, want 2", s.historyReads)
		}
	})
}

func TestClientThatDoesNotReadCausesFewReads(t *testing.T) {
	tell(t, func(s *fixture) {
		s.writeBacklog()
		s.watch(Spec{RangeEnd: []byte{0}, StartRevision: 2})
		time.Sleep(time.Minute)
		s.with(func() {
			if s.historyReads > pagesAhead {
				s.Errorf("%d reads", s.historyReads)
			}
		})
		s.expectRevisions(2, backlog)
	})
}

func TestPartsCoverEveryWatcherAndAreBounded(t *testing.T) {
	for _, shape := range []struct{ watchers, keyBytes int }{{1, 1}, {50, 1}, {40_000, 1}, {100, 10_000}, {3, 1 << 20}} {
		stream := &Stream{broker: new(Broker)}
		var watchers []*watcher
		for i := range shape.watchers {
			key := fmt.Sprintf("%05d", rand.N(2*shape.watchers)) + strings.Repeat("k", shape.keyBytes)
			end := []string{"", key + "z"}[i%2]
			if i == 49 && shape.watchers == 50 {
				end = "\x00"
			}
			watchers = append(watchers, newWatcher(stream, Spec{Key: []byte(key), RangeEnd: []byte(end)}))
		}
		encoded := parts(watchers, maxPartsBytes)
		var bounds []string
		for rest := encoded; len(rest) > 0; {
			bound, size := protowire.ConsumeString(rest)
			bounds, rest = append(bounds, bound), rest[size:]
		}
		if len(encoded) > maxPartsBytes || len(bounds) > kvapi.MaxHistoryBounds || !slices.IsSorted(bounds) {
			t.Fatalf("%+v: %d bounds in %d bytes", shape, len(bounds), len(encoded))
		}
		for _, w := range watchers {
			end, _ := slices.BinarySearch(bounds, w.start+"\x00")
			if len(bounds) > 0 && (end%2 == 0 || end < len(bounds) && further(bounds[end], w.end) != bounds[end]) {
				t.Fatalf("%+v: a watcher is left out", shape)
			}
		}
	}
}

func TestRevisionTooLargeToSendEndsOnlyTheWatchesOfItsKeys(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{ID: 1, Key: []byte("a")})
		s.watch(Spec{ID: 2, Key: []byte("b")})
		s.with(func() { s.silent, s.tooLarge = true, s.index+1 })
		revision := s.put(nil, "a", "b")
		if ended := s.expect(Compacted); ended.ID != 1 || ended.CompactRevision != revision+1 {
			s.Errorf("got %+v", ended)
		}
		s.expectRevisions(revision, revision)
	})
}

func TestOthersKeysAndOldValuesEndNoWatch(t *testing.T) {
	tell(t, func(s *fixture) {
		greedy := s.openFrom(1)
		defer greedy.Close()
		s.create(greedy, Spec{Key: keyA, PrevKV: true})
		s.watch(Spec{Key: keyA})
		s.with(func() { s.silent, s.tooLarge, s.largeOldValues = true, s.index+1, true })
		revision := s.put(nil, "a")
		s.expectRevisions(revision, revision)
		if ended, err := greedy.Next(); err != nil || ended[0].Kind != Compacted {
			s.Error(ended, err)
		}
	})
}

func TestLargeRevisionIsReadInPiecesAndSentWhole(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: []byte("k"), RangeEnd: []byte("l")})
		s.with(func() { s.silent, s.pieceEvents = true, 7 })
		value := make([]byte, 1<<20)
		s.put(value, numberedKeys("k", 40)...)
		next := s.put(nil, "k")
		time.Sleep(time.Second)                                                // in which the next page is read
		if r := s.expect(Events); len(r.Events) != 40 || s.historyReads != 8 { // the first piece is read twice
			s.Errorf("%d events after %d reads", len(r.Events), s.historyReads)
		}
		s.expectRevisions(next, next)

		tooLarge := s.put(value, numberedKeys("k", 1000)...)
		if r := s.expect(Compacted); r.CompactRevision != tooLarge+1 || s.historyReads > 20 {
			s.Errorf("compacted at %d after %d reads", r.CompactRevision, s.historyReads)
		}
	})
}

func TestLargeRevisionHoldsUpNoWatchOfOtherKeys(t *testing.T) {
	tell(t, func(s *fixture) {
		const each = 30
		var large [2]*Stream
		for i, prefix := range []string{"k", "m"} {
			large[i] = s.openFrom(1)
			defer large[i].Close()
			s.create(large[i], Spec{Key: []byte(prefix), RangeEnd: []byte(prefix + "z")})
		}
		s.watch(Spec{Key: []byte("quiet")})
		s.watch(Spec{Key: []byte("z")})
		s.with(func() { s.silent, s.pieceEvents, s.roundTrip = true, 3, 300*time.Millisecond })
		began := time.Now()
		revision := s.put(make([]byte, 1<<20), slices.Concat(numberedKeys("k", each), numberedKeys("m", each), []string{"z"})...)
		s.must(s.stream.RequestProgress())
		s.expectRevisions(revision, revision)
		if s.expect(Progress); time.Since(began) > 2*time.Second {
			s.Errorf("progress came after %v", time.Since(began))
		}
		for _, stream := range large {
			if responses, err := stream.Next(); err != nil || len(responses[0].Events) != each {
				s.Errorf("a large watch got %d responses: %v", len(responses), err)
			}
		}
	})
}

func TestReadThatNobodyWaitsForIsDropped(t *testing.T) {
	tell(t, func(s *fixture) {
		s.with(func() { s.pieceEvents = -1 })
		id := s.watch(Spec{Key: keyA, StartRevision: s.put(nil, "a")}).ID
		time.Sleep(time.Second)
		s.must(s.stream.Cancel(id))
		s.with(func() { s.failedReads = 0 })
		time.Sleep(time.Minute)
		s.with(func() {
			if s.failedReads > 1 {
				s.Errorf("%d more reads", s.failedReads)
			}
		})
	})
}

func TestReadThatKeepsFailingEndsItsStreams(t *testing.T) {
	tell(t, func(s *fixture) {
		s.with(func() { s.pieceEvents = -1 })
		s.watch(Spec{Key: keyA, StartRevision: s.put(nil, "a")})
		defer time.AfterFunc(30*time.Second, s.stream.Close).Stop()
		if _, err := s.stream.Next(); err == nil || errors.Is(err, context.Canceled) {
			s.Errorf("after half a minute: %v", err)
		}
	})
}
