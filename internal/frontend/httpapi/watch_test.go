package httpapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

func TestWatchSendsTheStateAndThenEachChange(t *testing.T) {
	play(t, func(s *scene) {
		s.post("put", `{"key":"a/1","value":"x"}`)
		w := s.watch(`{"prefix":"a/"}`)
		s.post("put", `{"key":"a/2","value":"y"}`)
		s.post("put", `{"key":"b","value":""}`)
		s.post("delete", `{"prefix":"a/"}`)
		w.next().has(`"type":"state","epoch":"1","index":"2","entries":[{"key":"a/1","value":"x","created":"2","modified":"2","version":"1","lease":"0"}],"more":false}`)
		for _, w := range []*watcher{w, s.watch(`{"prefix":"a/","after":{"epoch":"1","index":"2"}}`)} {
			w.news().has(`"type":"change","epoch":"1","index":"3","events":[{"type":"put","key":"a/2","value":"y",`, `"more":false`)
			w.news().has(`"index":"5","events":[{"type":"delete","key":"a/1",`, `{"type":"delete","key":"a/2",`, `"more":false,"seal":"`)
			w.next().has(`"type":"heartbeat","epoch":"1","index":"5"}`)
		}
		s.watch(`{"key":"a/1"}`).next().has(`"type":"state","epoch":"1","index":"5","entries":[],"more":false}`)
	})
}

// thinLink takes seconds for each range.
type thinLink struct{ backend.Backend }

func (thinLink) Crossing() bool { return true }

func (l thinLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	var crossing time.Duration
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetRange() != nil {
		crossing = 5 * time.Second
	}
	for at := time.Duration(0); at < crossing; at += 100 * time.Millisecond {
		time.AfterFunc(at, func() { request.Client.NoteProgress(time.Now()) })
	}
	time.AfterFunc(crossing, func() { l.Backend.Submit(request, done) })
}

// interim counts the replies that come before the real one.
type interim struct {
	*httptest.ResponseRecorder
	count int
}

func (w *interim) WriteHeader(status int) {
	if status == http.StatusContinue {
		w.count++
	} else {
		w.ResponseRecorder.WriteHeader(status)
	}
}

func TestACallThatCrossesAGatewaysLinkShowsLifeIfAsked(t *testing.T) {
	play(t, func(s *scene) {
		s.Service = New(thinLink{s.group}, s.broker)
		s.connection.Caller = access.New(access.Config{}).Enter(io.NopCloser(nil), new(net.TCPAddr), 0)
		for asked, want := range map[string]int{"": 0, "1": 12} {
			w := &interim{ResponseRecorder: httptest.NewRecorder()}
			if s.serve(s.Context(), w, "get", strings.NewReader(`{"key":"k"}`), lifeHeader, asked); w.Code != http.StatusOK || w.count != want {
				s.Errorf("asked with %q, it sent %d and then %d", asked, w.count, w.Code)
			}
		}
	})
}

func TestAWatchIsNotSilentWhileItsStateCrossesAGatewaysLink(t *testing.T) {
	play(t, func(s *scene) {
		const keys = 2 * backend.FirstPageKeys
		for i := range keys {
			s.postf("put", `{"key":"%d","value":""}`, i)
		}
		s.Service = New(thinLink{s.group}, s.broker)
		w, entries := s.watch(`{"prefix":""}`), 0
		for more := true; more; {
			began := time.Now()
			line := w.next().has(fmt.Sprintf(`"type":"state","epoch":"1","index":"%d"`, keys+1))
			if entries, more = entries+len(line.fields["entries"].([]any)), line.fields["more"].(bool); time.Since(began) > 500*time.Millisecond {
				s.Fatal("it was silent for", time.Since(began))
			}
		}
		if entries != keys {
			s.Error("it has", entries)
		}
	})
}

func TestLargeStateAndLargeChangeComeInLines(t *testing.T) {
	play(t, func(s *scene) {
		const keys = 300
		for i := range keys {
			s.postf("put", `{"key":"%03d%s","value":""}`, i, strings.Repeat("k", 10_000))
		}
		w := s.watch(`{"prefix":""}`)
		s.post("delete", `{"prefix":"2"}`) // which the later pages must not show
		for _, want := range []struct {
			list         string
			first, index int
		}{{"entries", 0, keys + 1}, {"events", 200, keys + 2}} {
			next := want.first
			for more := true; more; {
				line := w.news().has(fmt.Sprintf(`"index":"%d"`, want.index))
				for _, item := range line.fields[want.list].([]any) {
					if key := item.(map[string]any)["key"].(string); key[:3] != fmt.Sprintf("%03d", next) || len(line.text) > lineBytes+11_000 {
						s.Fatalf("%.3s comes for %d, in a line of %d bytes", key, next, len(line.text))
					}
					next++
				}
				more = line.fields["more"].(bool)
			}
			if next != keys {
				s.Errorf("the %s end at %d", want.list, next)
			}
		}
	})
}

func TestHeartbeatsComeTwiceASecondAndOnlyFromAReplicaThatServes(t *testing.T) {
	play(t, func(s *scene) {
		w := s.watch(`{"key":"k"}`)
		for i := range 20 {
			if i%3 == 0 {
				s.post("add", `{"key":"k","delta":1}`)
			}
			began := time.Now()
			for w.next().has("type").fields["type"] != "heartbeat" && !s.Failed() {
			}
			if gap := time.Since(began); gap > 500*time.Millisecond {
				s.Fatal("a heartbeat took", gap)
			}
		}
		s.group.SetReady(errCutOff)
		w.next().has(`"type":"error","error":"unavailable"`)
	})
}

// counted counts the broker's reads, and may be overloaded.
type counted struct {
	backend.Backend
	reads           atomic.Int64
	noHistory, full atomic.Bool
}

func (c *counted) Submit(request backend.Request, done func(backend.Reply, error)) {
	c.reads.Add(1)
	if opened, _ := pb.UnwrapRequest(request.Wrapped); c.noHistory.Load() && opened.GetHistory() != nil || c.full.Load() && !request.Renewal {
		done(backend.Reply{}, backend.ErrOverloaded)
		return
	}
	c.Backend.Submit(request, done)
}

func (s *scene) countBrokersReads() *counted {
	c := &counted{Backend: s.group}
	s.broker = watch.NewBroker(c)
	s.Cleanup(s.broker.Close)
	return c
}

func TestAllWatchesShareOneReadForTheirHeartbeats(t *testing.T) {
	play(t, func(s *scene) {
		group := s.countBrokersReads()
		var watchers []*watcher
		for range 200 {
			watchers = append(watchers, s.watch(`{"key":"k","after":{"epoch":1,"index":1}}`))
		}
		group.reads.Store(0)
		for range 10 {
			for _, w := range watchers {
				w.next().has(`"type":"heartbeat"`)
			}
		}
		if reads := group.reads.Load(); reads > 50 {
			s.Error("2,000 heartbeats took", reads, "reads")
		}
	})
}

// Every controller would otherwise add a handshake to it.
func TestHeartbeatsGoOnInAnOverload(t *testing.T) {
	play(t, func(s *scene) {
		group := s.countBrokersReads()
		w := s.watch(`{"key":"k","after":{"epoch":1,"index":1}}`)
		group.full.Store(true)
		time.AfterFunc(time.Minute, s.broker.Close)
		for range 5 {
			w.next().has(`"type":"heartbeat"`)
		}
	})
}

// Its client would otherwise go to another replica, and begin again there.
func TestWatchThatIsBehindShowsLifeButNoHeartbeat(t *testing.T) {
	play(t, func(s *scene) {
		s.post("put", `{"key":"k","value":"v"}`)
		group := s.countBrokersReads()
		group.noHistory.Store(true)
		w := s.watch(`{"key":"k","after":{"epoch":1,"index":1}}`)
		for range 3 {
			w.next().has(`"type":"change","epoch":"1","index":"1","events":[],"more":false`)
		}
		group.noHistory.Store(false)
		w.news().has(`"index":"2","events":[{"type":"put"`)
		w.next().has(`"type":"heartbeat","epoch":"1","index":"2"`)
	})
}

func TestWatchOutlivesABlackoutButNotALoss(t *testing.T) {
	play(t, func(s *scene) {
		s.post("put", `{"key":"k","value":""}`)
		w := s.watch(`{"key":"k"}`)
		w.next()
		s.group.RollCall(0)
		s.post("put", `{"key":"k","value":"v"}`)
		w.news().has(`"type":"change","epoch":"2"`)
		s.group.NewEpoch(true)
		w.news().has(`"type":"error","error":"epoch"`, `"epochs":[{"epoch":"3",`, `"previous_epoch":"2"`, `"lossy":true,"roll_call":false`)
		if line := w.next(); line.text != "" {
			s.Error("after the error comes", line.text)
		}
		s.post("epochs", "").has(`"epochs":[{"epoch":"2",`, `"roll_call":true`, `},{"epoch":"3",`)
		s.post("epochs", `{"after":3}`).has(`"epochs":[]`)
	})
}

func TestAChangeFromBeforeABlackoutKeepsItsStamp(t *testing.T) {
	play(t, func(s *scene) {
		stamp := func(a answer) string {
			return fmt.Sprintf(`"epoch":%q,"index":%q`, a.fields["epoch"], a.fields["index"])
		}
		var stamps []string
		for i := range 9 {
			if i > 0 && i%3 == 0 {
				s.group.RollCall(0)
			}
			stamps = append(stamps, stamp(s.postf("put", `{"key":"k","value":"%d"}`, i)))
		}
		for first := range stamps {
			w := s.watch(`{"key":"k","after":{` + stamps[first] + `}}`)
			for _, written := range stamps[first+1:] {
				w.news().has(`"type":"change",` + written)
			}
		}
	})
}

func TestWatchFromBeforeTheHistorySaysSo(t *testing.T) {
	play(t, func(s *scene) {
		for range 3 {
			s.post("add", `{"key":"k","delta":1}`)
		}
		backend.Ask(s.Context(), s.group, &pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: 4}}})
		s.watch(`{"key":"k","after":{"epoch":1,"index":1}}`).next().has(`"type":"error","error":"compacted"`)
	})
}

func TestStateThatRotsWhileItsClientIsSlowGoesNoFurther(t *testing.T) {
	play(t, func(s *scene) {
		for i := range 2 {
			s.postf("put", `{"key":"%d","value":%q}`, i, strings.Repeat("v", lineBytes))
		}
		var page []byte
		s.backend = &meddler{Backend: s.group, onReply: func(r backend.Reply) { page = r.Wrapped }}
		w := s.watch(`{"prefix":""}`)
		synctest.Wait()
		page[len(page)-1000] = 'w'
		w.next().has(`"key":"0"`, `"more":true`)
		if line := w.next(); line.fields["type"] == "state" {
			s.Errorf("it goes on with %.100s", line.text)
		}
	})
}

func TestAClientChoosesItsHeartbeat(t *testing.T) {
	play(t, func(s *scene) {
		s.post("watch", `{"key":"k","heartbeat_ms":499}`).has(`400 `, `"field":"heartbeat_ms"`)
		s.post("watch", `{"key":"k","heartbeat_ms":60001}`).has(`400 `, `"field":"heartbeat_ms"`)
		w, began := s.watch(`{"key":"k","heartbeat_ms":5000}`), time.Now()
		w.next().has(`"type":"state"`)
		for _, longest := range []time.Duration{time.Second / 2, 5 * time.Second, 5 * time.Second} {
			w.next().has(`"type":"heartbeat"`)
			if silence := time.Since(began); silence > longest || silence < longest-time.Second/2 {
				t.Errorf("a silence of %v, want up to %v", silence, longest)
			}
			began = time.Now()
		}
		s.post("put", `{"key":"k","value":"v"}`)
		if w.next().has(`"type":"change"`); time.Since(began) > time.Second/2 {
			t.Errorf("a change waited for %v", time.Since(began))
		}
	})
}
