package watch

import (
	"io"
	"math"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

type bell chan struct{}

func (b bell) Wake()            { ring(b) }
func (bell) AwaitsClient() bool { return true }

// carried returns a stream of the courier's that watches the key "a", and a way to wait for its next parcel.
func (s *fixture) carried(controller *access.Controller) (*Stream, func() *Parcel) {
	woken, caller := make(bell, 1), controller.Enter(io.NopCloser(nil), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}, 0)
	stream := s.broker.OpenFor((&access.Address{Caller: caller}).Context(s.Context()), woken)
	next := func() *Parcel {
		s.Helper()
		for stream.Delivered(); stream.Parcel() == nil; {
			select {
			case <-woken:
				s.must(stream.Err())
			case <-time.After(2 * progressInterval):
				s.Fatal("no parcel came")
			}
		}
		return stream.Parcel()
	}
	s.must(stream.Create(Spec{Key: keyA}))
	synctest.Wait()
	return stream, next
}

func TestCourierFindsAStreamThatItHasLost(t *testing.T) {
	for name, damage := range map[string]func(*Stream){
		"due":   func(s *Stream) { s.due.Store(true) },
		"place": func(s *Stream) { s.stop = math.MaxUint },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *fixture) {
				stream, next := s.carried(access.New(access.Config{}))
				defer stream.End(nil)
				stream.Delivered()
				s.damage(func() { damage(stream) })
				time.AfterFunc(time.Millisecond, func() { s.put(nil, "a") })
				if r := next().Responses[0]; len(r.Events) != 1 {
					s.Errorf("got %+v", r)
				}
			})
		})
	}
}

func TestCourierWaitsForRoomAndReleasesAllThatItCharged(t *testing.T) {
	tell(t, func(s *fixture) {
		controller := access.New(access.Config{})
		controller.Enter(io.NopCloser(nil), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, 0).Hold(100 << 20)
		before := controller.Held()
		stream, next := s.carried(controller)
		want := s.index + 1
		for range 12 {
			s.put(make([]byte, 1<<20), "a")
			synctest.Wait()
		}
		for want <= s.index {
			for _, r := range next().Responses {
				for _, event := range r.Events {
					if want++; event.Kv.ModRevision != want-1 {
						s.Fatalf("got revision %d, want %d", event.Kv.ModRevision, want-1)
					}
				}
			}
			if held := controller.Held().Passing - before.Passing; held < 1<<20 {
				s.Errorf("a parcel is charged %d bytes", held)
			}
		}
		stream.End(nil)
		synctest.Wait()
		if before.Connections++; controller.Held() != before {
			s.Errorf("%+v is held, want %+v", controller.Held(), before)
		}
	})
}

func TestDamagedParcelSkipsNothing(t *testing.T) {
	for name, damage := range map[string]func(*Parcel){
		"length":    func(p *Parcel) { p.Responses = p.Responses[:0] },
		"responses": func(p *Parcel) { p.sent ^= 1 },
		"events":    func(p *Parcel) { p.events ^= 1 },
	} {
		tell(t, func(s *fixture) {
			stream, next := s.carried(access.New(access.Config{}))
			defer stream.End(nil)
			s.put(nil, "a", "a")
			parcel := next()
			damage(parcel)
			parcel.Sent(1)
			if _, _, err := parcel.Rest(); err != ErrDamaged {
				s.Error(name, err)
			}
		})
	}
}

func TestAWatchIsChargedForItsKeysWhileItWaitsToBegin(t *testing.T) {
	tell(t, func(s *fixture) {
		controller := access.New(access.Config{})
		stream, _ := s.carried(controller)
		defer stream.End(nil)
		before, key, created := controller.Held().Passing, make([]byte, 1<<20), make(chan error)
		s.with(func() { s.roundTrip = time.Second })
		go func() { created <- stream.Create(Spec{Key: key}) }()
		synctest.Wait()
		// The decoded request, its clone and the two bounds each have the key.
		if held := controller.Held().Passing - before; held < 4*int64(len(key)) {
			s.Errorf("it is charged %d bytes while it waits", held)
		}
		if s.must(<-created); controller.Held().Passing != before {
			s.Error("the charge has outlasted the wait")
		}
	})
}
