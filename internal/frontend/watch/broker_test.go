package watch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A fixture has a broker, its backend and one stream, in simulated time.
type fixture struct {
	*testing.T
	*fakeBackend
	broker *Broker
	stream *Stream
	unread []Response
}

func tell(t *testing.T, plot func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		s := &fixture{T: t, fakeBackend: newFakeBackend()}
		s.broker = newBroker(s.fakeBackend, decodeChanges)
		defer s.broker.Close()
		g := access.New(access.Config{})
		address := &access.Address{Caller: g.Enter(io.NopCloser(nil), &net.TCPAddr{}, 0)}
		s.stream = s.broker.Open(address.Context(t.Context()))
		plot(s)
		s.stream.Close()
		synctest.Wait()
		if h := s.broker; h.queued != 0 || !h.watchers.empty() || g.Held() != (access.Limits{Connections: 1}) {
			t.Errorf("the broker still holds %d events, and its client is charged %+v", h.queued, g.Held())
		}
	})
}

func (s *fixture) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *fixture) next() Response {
	s.Helper()
	if len(s.unread) == 0 {
		defer time.AfterFunc(time.Minute, s.stream.Close).Stop()
		var err error
		s.unread, err = s.stream.Next()
		s.must(err)
	}
	response := s.unread[0]
	s.unread = s.unread[1:]
	return response
}

func (s *fixture) expect(kind Kind) Response {
	s.Helper()
	response := s.next()
	if response.Kind != kind {
		s.Fatalf("got %+v, want kind %d", response, kind)
	}
	return response
}

func (s *fixture) watch(spec Spec) Response {
	s.Helper()
	s.must(s.stream.Create(spec))
	return s.expect(Created)
}

// expectRevisions reads one event for each revision from first to last.
func (s *fixture) expectRevisions(first, last int64) {
	s.Helper()
	for first <= last {
		for _, event := range s.expect(Events).Events {
			if event.Kv.ModRevision != first {
				s.Fatalf("got revision %d, want %d", event.Kv.ModRevision, first)
			}
			first++
		}
	}
}

var keyA = []byte("a")

func TestWatchFromNowStartsAfterABarrier(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: []byte("other")})
		s.with(func() { s.silent = true })
		before := s.put(nil, "a")
		s.with(func() { s.silent = false })
		if created := s.watch(Spec{Key: keyA}); created.Index != before {
			s.Errorf("created at %d, want %d", created.Index, before)
		}
		s.expectRevisions(s.put(nil, "a"), before+1)
	})
}

func TestLiveWatchReadsNoHistory(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		for range 100 {
			revision := s.put(nil, "a")
			s.expectRevisions(revision, revision)
			time.Sleep(30 * time.Millisecond)
		}
		if s.historyReads != 0 {
			s.Errorf("%d reads of history", s.historyReads)
		}
	})
}

func TestGapAndSilenceAreFilledFromHistory(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		first := s.put(nil, "a")
		s.with(func() { s.silent = true })
		s.put(nil, "a")
		s.with(func() { s.silent = false })
		s.expectRevisions(first, s.put(nil, "a"))

		s.with(func() { s.silent = true })
		last := s.put(nil, "a")
		s.expectRevisions(last, last)
	})
}

func TestDamagedFeedIsAGap(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		s.follower = func(changes []byte) {
			changes[len(changes)/2] ^= 1
			s.broker.follow(changes)
		}
		revision := s.put([]byte("a long enough value to be hit"), "a")
		s.expectRevisions(revision, revision)
		if s.historyReads == 0 {
			s.Error("the damaged changes were used")
		}
	})
}

// The broker has checked the changes, and waits for its mutex.
func TestChangesThatAreDamagedAfterTheirCheckEndTheStream(t *testing.T) {
	for name, part := range map[string]func(*v1.KeyValue) []byte{"value": (*v1.KeyValue).GetValue, "key": (*v1.KeyValue).GetKey} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA})
				s.broker.decode = func(encoded []byte) (kvapi.Changes, error) {
					changes, err := decodeChanges(encoded)
					for _, event := range changes.Events {
						part(event.Kv)[0] ^= 2
					}
					return changes, err
				}
				revision := s.put([]byte("open"), "a")
				defer time.AfterFunc(time.Minute, s.stream.Close).Stop()
				if responses, err := s.stream.Next(); !errors.Is(err, ErrDamaged) {
					s.Fatal(responses, err)
				}
				s.stream.Close()
				s.stream = s.broker.Open(s.Context())
				s.watch(Spec{Key: keyA, StartRevision: revision})
				s.expectRevisions(revision, revision)
			})
		})
	}
}

// The reply has been checked, and its events have no checksums of their own yet.
func TestHistoryThatIsDamagedAfterItsCheckIsNotSent(t *testing.T) {
	tell(t, func(s *fixture) {
		revision := s.put([]byte("open"), "a")
		s.broker.ask = func(ctx context.Context, b backend.Backend, request *v1.Request) (*v1.Response, func() bool, error) {
			response, intact, err := backend.AskChecked(ctx, b, request)
			for _, event := range response.GetHistory().GetEvents() {
				event.Kv.Value[0] ^= 2
			}
			return response, intact, err
		}
		s.must(s.stream.Create(Spec{Key: keyA, StartRevision: revision}))
		defer time.AfterFunc(time.Minute, s.stream.Close).Stop()
		responses, err := s.stream.Next()
		if len(responses) == 1 && responses[0].Kind == Created { // the damage may be found first
			responses, err = s.stream.Next()
		}
		if !errors.Is(err, ErrDamaged) {
			s.Fatal(responses, err)
		}
	})
}

func TestResponseCanBeCheckedAgain(t *testing.T) {
	tell(t, func(s *fixture) {
		history := &v1.HistoryRequest{StartRevision: s.put([]byte("open"), "a"), Epoch: s.epoch, MaxBytes: pageBytes}
		response, intact, err := s.broker.read(s.Context(), s.broker.backend, func() (*v1.Request, error) {
			return &v1.Request{Op: &v1.Request_History{History: history}}, nil
		})
		s.must(err)
		before := intact()
		if response.GetHistory().Events[0].Kv.Value[0] ^= 1; !before || intact() {
			s.Error("the check does not see a damaged value")
		}
	})
}

func TestSlowStreamHoldsLittleAndLosesNothing(t *testing.T) {
	for name, load := range map[string]struct{ puts, size int }{
		"many events":  {3 * maxQueuedInStream, 1},
		"large events": {5 * sweepBytes >> 20, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				first := s.watch(Spec{Key: keyA}).NextRevision
				value := make([]byte, load.size)
				for range load.puts {
					s.put(value, "a")
					synctest.Wait()
					if queued := s.broker.queued; queued > maxQueuedInStream || queued*load.size > 3*sweepBytes {
						s.Fatalf("%d events are queued", queued)
					}
				}
				s.expectRevisions(first, first+int64(load.puts)-1)
			})
		})
	}
}

func TestTrimmedHistoryEndsAWatchWithNoEvents(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		s.with(func() { s.silent = true })
		s.put(nil, "a")
		floor := s.put(nil, "a")
		s.with(func() { s.compacted = floor })
		if r := s.expect(Compacted); r.CompactRevision != floor {
			s.Errorf("compacted at %d, want %d", r.CompactRevision, floor)
		}
		s.watch(Spec{Key: keyA, StartRevision: floor - 1})
		s.expect(Compacted)
		s.watch(Spec{Key: keyA, StartRevision: floor})
		s.expectRevisions(floor, floor)
	})
}

func TestNewEpochEndsEveryWatchAndDropsItsEvents(t *testing.T) {
	for _, told := range []string{"by the feed", "by a barrier"} {
		t.Run(told, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA})
				s.put(nil, "a")
				s.reset()
				if told == "by the feed" {
					s.put(nil, "a")
					synctest.Wait()
				} else {
					time.Sleep(time.Second)
				}
				if r := s.expect(Compacted); r.Epoch != 2 || r.CompactRevision != s.compacted {
					s.Errorf("got %+v", r)
				}
				s.watch(Spec{Key: keyA, Epoch: 1})
				s.expect(Compacted)
				s.watch(Spec{Key: keyA, Epoch: 2})
				revision := s.put(nil, "a")
				s.expectRevisions(revision, revision)
			})
		})
	}
}

func TestProgressComesEveryFiveSecondsAndNeverBeforeAWatchBegins(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA, Progress: true, StartRevision: 100})
		s.watch(Spec{Key: keyA})
		id := s.watch(Spec{Key: keyA, Progress: true}).ID
		s.must(s.stream.RequestProgress())
		for range 3 {
			start, index := time.Now(), s.put(nil, "b")
			r := s.expect(Progress)
			if r.ID != id || r.Index != index || time.Since(start).Round(time.Second) != progressInterval {
				s.Fatalf("got %+v after %v", r, time.Since(start))
			}
		}
	})
}

func TestOutageEndsStreamsButAnElectionDoesNot(t *testing.T) {
	tell(t, func(s *fixture) {
		s.with(func() { s.down = true })
		time.AfterFunc(700*time.Millisecond, func() { s.with(func() { s.down = false }) })
		s.watch(Spec{Key: keyA})

		s.with(func() { s.down = true })
		if _, err := s.stream.Next(); !errors.Is(err, ErrNotServing) {
			s.Fatal(err)
		}
		s.stream.Close()
		s.with(func() { s.down = false })
		time.Sleep(2 * pollInterval)
		s.stream = s.broker.Open(s.Context())
		s.watch(Spec{Key: keyA})
	})
}

func TestDamagedMemoryEndsTheStreamAndHeals(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"queued value": func(s *fixture) { s.stream.watchers[0].queue[0].full.Kv.Value[0] ^= 1 },
		"index":        func(s *fixture) { s.broker.index = 1 << 62 },
		"epoch":        func(s *fixture) { s.broker.epoch = 1 << 63 },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA})
				revision := s.put([]byte("open"), "a")
				synctest.Wait()
				s.broker.mutex.Lock()
				damage(s)
				s.broker.mutex.Unlock()
				time.Sleep(time.Second)
				if _, err := s.stream.Next(); !errors.Is(err, ErrDamaged) {
					s.Fatal(err)
				}
				s.stream.Close()
				s.stream = s.broker.Open(s.Context())
				s.watch(Spec{Key: keyA, StartRevision: revision})
				s.expectRevisions(revision, revision)
			})
		})
	}
}

func TestWrongRevisionInMemoryNeitherRepeatsNorSkips(t *testing.T) {
	for name, damage := range map[string]func(*Broker, *watcher){
		"index one too high": func(h *Broker, _ *watcher) { h.index++ },
		"index too low":      func(h *Broker, _ *watcher) { h.index -= 2 },
		"next too high":      func(_ *Broker, w *watcher) { w.next += 4 },
		"live too high":      func(_ *Broker, w *watcher) { w.live += 4 },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA})
				for range 3 {
					revision := s.put(nil, "a")
					s.expectRevisions(revision, revision)
				}
				s.broker.mutex.Lock()
				damage(s.broker, s.stream.watchers[0])
				s.broker.mutex.Unlock()
				revision := s.put(nil, "a")
				s.put(nil, "a")
				defer time.AfterFunc(time.Minute, s.stream.Close).Stop()
				responses, err := s.stream.Next()
				if !errors.Is(err, ErrDamaged) && (err != nil || responses[0].Events[0].Kv.ModRevision != revision) {
					t.Fatalf("owed revision %d, it gave %+v, %v", revision, responses, err)
				}
			})
		})
	}
}

func TestCheckFindsAStuckBrokerButForgivesAnOutage(t *testing.T) {
	tell(t, func(s *fixture) {
		check := func() (err error) {
			for range 3 * stuckChecks {
				time.Sleep(2 * time.Second)
				err = errors.Join(err, s.broker.Check())
			}
			return err
		}
		s.must(check())
		s.watch(Spec{Key: keyA})
		s.with(func() { s.down = true })
		s.must(check())
		s.with(func() { s.down, s.roundTrip = false, time.Hour })
		if check() == nil {
			s.Error("a goroutine that waits for ever passed")
		}
	})
}

func TestWrongTotalsHeal(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: []byte("other")})
		s.broker.mutex.Lock()
		s.broker.queued = 1 << 30
		s.broker.mutex.Unlock()
		s.broker.listening.Store(false)
		s.broker.feedBytes.Store(1 << 60)
		time.Sleep(2 * pollInterval)
		s.watch(Spec{Key: keyA})
		revision := s.put(nil, "a")
		if s.expectRevisions(revision, revision); s.historyReads != 0 {
			s.Error("the feed is still ignored")
		}
	})
}

func TestWatchesAreLimitedBySize(t *testing.T) {
	tell(t, func(s *fixture) {
		for range maxWatchBytesInStream >> 20 {
			s.must(s.stream.Create(Spec{Key: make([]byte, 1<<20)}))
			if r := s.next(); errors.Is(r.Reason, ErrTooManyWatches) {
				return
			}
		}
		s.Error("no watch was rejected")
	})
}

// Watches of random ranges start at random revisions, while the feed comes and
// goes and the reader dawdles. Each must get exactly its part of the history.
func TestRandomWatchesSeeExactlyTheirHistory(t *testing.T) {
	randomWatches(t, func(*fixture, int64) {})
}

func randomWatches(t *testing.T, beforeStep func(*fixture, int64)) {
	for seed := range uint64(40) {
		tell(t, func(s *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			key := func() string { return string(rune('a' + random.IntN(12))) }
			audit := &audit{fixture: s, specs: map[int64]Spec{}, next: map[int64]int64{}}
			for step := range int64(1500) {
				beforeStep(s, step)
				switch n := random.IntN(100); {
				case n < 3:
					spec := Spec{ID: step + 1, Key: []byte(key()), PrevKV: random.IntN(2) == 0, Progress: true}
					spec.RangeEnd = []byte([]string{"", "\x00", key()}[random.IntN(3)])
					spec.StartRevision = random.Int64N(2) * random.Int64N(s.fakeBackend.index+5)
					audit.specs[spec.ID] = spec
					s.must(s.stream.Create(spec))
					audit.check(s.next())
				case n < 4 && len(audit.next) > 0:
					s.must(s.stream.Cancel(1 + random.Int64N(step+1)))
				case n < 7:
					s.with(func() { s.silent = random.IntN(3) == 0 })
				case n < 12:
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				case n < 15 && len(audit.next) > 0:
					s.must(s.stream.Create(Spec{StartRevision: -1}))
					for audit.check(s.next()).Kind != Rejected {
					}
				default:
					s.put(make([]byte, random.IntN(3000)), key(), key())
				}
			}
			for range 5 {
				s.put(nil, "a")
			}
			s.must(s.stream.RequestProgress())
			for r := (Response{}); r.Kind != Progress || r.ID != NoID; {
				r = audit.check(s.next())
			}
			if audit.index != s.index {
				s.Errorf("seed %d: progress to %d, want %d", seed, audit.index, s.index)
			}
		})
	}
}

// An audit checks a stream's responses against the backend's history.
type audit struct {
	*fixture
	specs map[int64]Spec
	next  map[int64]int64 // for each open watch, the first revision not accounted for
	index int64
}

func (a *audit) check(r Response) Response {
	a.Helper()
	if r.Index < a.index {
		a.Fatalf("the index fell from %d to %d", a.index, r.Index)
	}
	a.index = r.Index
	switch r.Kind {
	case Created:
		if a.next[r.ID] = a.specs[r.ID].StartRevision; a.next[r.ID] == 0 {
			a.next[r.ID] = r.Index + 1
		}
	case Cancelled:
		delete(a.next, r.ID)
	case Compacted:
		a.Fatalf("got %+v", r)
	case Events, Progress:
		for id := range a.next {
			if id == r.ID || r.ID == NoID {
				a.covers(id, r)
			}
		}
	}
	return r
}

func (a *audit) covers(id int64, r Response) {
	a.Helper()
	spec := a.specs[id]
	var want, got []string
	for ; a.next[id] < r.NextRevision; a.next[id]++ {
		for _, event := range a.revisions[a.next[id]] {
			key, start, end := string(event.Kv.Key), string(spec.Key), string(spec.RangeEnd)
			if key == start || key > start && (end == "\x00" || key < end) {
				want = append(want, fmt.Sprint(key, event.Kv.ModRevision, spec.PrevKV))
			}
		}
	}
	for _, event := range r.Events {
		got = append(got, fmt.Sprint(string(event.Kv.Key), event.Kv.ModRevision, event.PrevKv != nil))
	}
	if !slices.Equal(want, got) {
		a.Fatalf("watch %+v got %v, want %v", spec, got, want)
	}
}

// One iteration is an entry of 30 changes, past 5,000 watches of which half are of ranges.
func BenchmarkPublish(b *testing.B) {
	broker := NewBroker(newFakeBackend())
	broker.Close()
	stream := broker.Open(b.Context())
	for i := range int64(5000) {
		spec := Spec{ID: i, Key: fmt.Appendf(nil, "controller/%05d/", i*4)}
		if i%2 == 0 {
			spec.RangeEnd = fmt.Appendf(nil, "controller/%05d0", i*4)
		}
		stream.add(newWatcher(stream, spec))
	}
	var entries [][]byte
	for range 1000 {
		var events []*v1.Event
		for revision := range int64(30) {
			kv := &v1.KeyValue{Key: fmt.Appendf(nil, "controller/%05d/", rand.IntN(20_000)), Value: make([]byte, 256), ModRevision: revision + 1}
			events = append(events, &v1.Event{Kv: kv, PrevKv: kv})
		}
		entries = append(entries, encodeChanges(1, 30, events))
	}
	for i := 0; b.Loop(); i++ {
		broker.moveTo(1, 0)
		stream.debt = 0
		encoded := entries[i%len(entries)]
		changes, _ := decodeChanges(encoded)
		broker.publish(changes, encoded, xxh3.Hash(encoded))
		taken, _ := stream.take()
		taken.responses()
	}
}

// flip changes a bit of a string where it lies, and so in all that shares its bytes.
func flip(text string, bit int) { *unsafe.StringData(text) ^= 1 << bit }

func (s *fixture) damage(change func()) {
	synctest.Wait()
	s.broker.mutex.Lock()
	defer s.broker.mutex.Unlock()
	change()
}

// expectDamage demands that the stream says nothing more, and ends in time.
func (s *fixture) expectDamage() {
	s.Helper()
	defer time.AfterFunc(10*time.Second, s.stream.Close).Stop()
	if responses, err := s.stream.Next(); !errors.Is(err, ErrDamaged) {
		s.Errorf("got %+v, %v", responses, err)
	}
}

func TestDamagedWatchNeitherSkipsNorLeaksNorStaysSilent(t *testing.T) {
	one, many := Spec{Key: []byte("mm")}, Spec{Key: []byte("mm"), RangeEnd: []byte("mn")}
	for name, c := range map[string]struct {
		spec   Spec
		damage func(*fixture, *watcher)
	}{
		"key":    {one, func(_ *fixture, w *watcher) { flip(w.start, 0) }},
		"start":  {many, func(_ *fixture, w *watcher) { flip(w.start, 1) }},
		"end":    {many, func(_ *fixture, w *watcher) { flip(w.end, 4) }},
		"filter": {one, func(_ *fixture, w *watcher) { w.spec.NoPut = true }},
		"ID":     {one, func(_ *fixture, w *watcher) { w.spec.ID ^= 4 }},
		"table":  {one, func(s *fixture, _ *watcher) { clear(s.broker.watchers.keys) }},
		"tree":   {many, func(s *fixture, _ *watcher) { s.broker.watchers.ranges.reach = "a" }},
	} {
		for _, then := range []string{"nothing", "progress", "a change of the tree"} {
			t.Run(name+", then "+then, func(t *testing.T) {
				tell(t, func(s *fixture) {
					s.watch(c.spec)
					s.damage(func() { c.damage(s, s.stream.watchers[0]) })
					s.put(nil, "mm", "secret")
					synctest.Wait()
					switch then {
					case "progress":
						_ = s.stream.RequestProgress()
					case "a change of the tree":
						other := s.openFrom(1)
						defer other.Close()
						_ = other.Create(Spec{Key: keyA, RangeEnd: []byte("z")})
						s.put(nil, "mm")
					}
					s.expectDamage()
					s.stream.Close()
					s.stream = s.broker.Open(s.Context())
					s.watch(c.spec)
					revision := s.put(nil, "mm")
					s.expectRevisions(revision, revision)
				})
			})
		}
	}
}

func TestDamagedQueueOrPageSkipsNothing(t *testing.T) {
	for name, damage := range map[string]func(queued, behind *watcher){
		"queue's length":   func(w, _ *watcher) { w.queue = w.queue[:2] },
		"queue, unlisted":  func(w, _ *watcher) { delete(w.stream.filled, w) },
		"queue, spilled":   func(w, _ *watcher) { w.queue[0].full.Kv.ModRevision++; w.spill(w.stream.broker.index + 1) },
		"page's key":       func(_, w *watcher) { w.pages[0].changes[2].full.Kv.Key[0] ^= 2 },
		"page's revision":  func(_, w *watcher) { w.pages[0].changes[1].full.Kv.ModRevision = 0 },
		"page's key order": func(_, w *watcher) { w.pages[0].byKey = w.pages[0].byKey[:2] },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				first := s.watch(Spec{Key: keyA}).NextRevision
				for range 3 {
					s.put(nil, "a")
				}
				s.must(s.stream.Create(Spec{Key: keyA, StartRevision: first}))
				s.must(s.stream.RequestProgress())
				s.damage(func() { damage(s.stream.watchers[0], s.stream.watchers[1]) })
				s.expectDamage()
				s.stream.Close()
				time.Sleep(2 * pollInterval) // in which the totals are counted again
			})
		})
	}
}

func TestWrongCountsDoNotLiftTheBoundOnAQueue(t *testing.T) {
	tell(t, func(s *fixture) {
		first := s.watch(Spec{Key: keyA}).NextRevision
		s.damage(func() { s.stream.queued, s.stream.bulk, s.broker.unswept = math.MinInt/2, math.MinInt/2, math.MinInt/2 })
		time.Sleep(2 * pollInterval)
		value := make([]byte, 1<<20)
		for range 4 * sweepBytes >> 20 {
			s.put(value, "a")
			synctest.Wait()
		}
		s.damage(func() {
			if queued := len(s.stream.watchers[0].queue); queued<<20 > 3*sweepBytes {
				s.Errorf("%d MiB are queued", queued)
			}
		})
		s.expectRevisions(first, s.index)
	})
}

// A replica that forwards its requests has no feed, so each barrier puts every watcher behind.
func TestProgressComesWithoutAFeed(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA, Progress: true})
		s.with(func() { s.silent, s.roundTrip = true, 10*time.Millisecond })
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		go func() {
			for sleep(ctx, 7*time.Millisecond) == nil {
				s.put(nil, "b")
			}
		}()
		for range 5 {
			start := time.Now()
			if s.expect(Progress); time.Since(start) > progressInterval+time.Second/2 {
				s.Fatalf("progress came after %v", time.Since(start))
			}
		}
	})
}
