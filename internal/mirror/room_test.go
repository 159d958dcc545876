package mirror

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A page of the site is 2 KiB, so its links and loads are given in pages: a real one is 1 MiB, and 100 Mbit/s carry twelve in a second.
const pageBytes = 2 << 10

// overLink puts the mirror behind a link, and has the group change so many pages in a second.
func (s *site) overLink(roundTrip time.Duration, width, load float64) {
	s.writes = 0
	began, written := time.Now(), 0
	s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		time.Sleep(roundTrip / 2)
		for ; float64(written) < 8*load*time.Since(began).Seconds(); written++ {
			s.put(fmt.Sprint("load/", written%100), strings.Repeat("v", pageBytes/8-kvapi.KeyOverhead-7))
		}
		s.mutex.Lock()
		response := s.do(request)
		s.mutex.Unlock()
		pairs := 0
		for _, wrapped := range [][]byte{response.GetMirror().GetPiece(), response.GetMirror().GetChanges()} {
			piece, _ := kvapi.UnwrapPiece(wrapped)
			for _, pair := range piece.GetKvs() {
				pairs += pair.SizeVT()
			}
		}
		const timeout = 15 * time.Second
		took := roundTrip/2 + time.Duration(float64(pairs)/pageBytes/width*float64(time.Second))
		if !sleep(ctx, min(took, timeout)) || took > timeout {
			return nil, context.DeadlineExceeded
		}
		return response, response.Err()
	}
	ask := s.Ask
	s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if request.GetMirror() == nil {
			return new(pb.Response), nil
		}
		return ask(ctx, request)
	}
}

func TestAMirrorKeepsUpWithABusyGroupAtAnyRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		story(t, 1, func(t *testing.T, s *site) {
			for n := range 400 {
				s.put(fmt.Sprint("bulk/", n), strings.Repeat("v", pageBytes/8))
			}
			s.overLink(roundTrip, 12, 2.5)
			s.Keep = 2 * time.Minute // for a second base
			log := s.logbook()
			s.start()
			// About 85 pages, on the 9.5 a second that are left.
			if time.Sleep(20 * time.Second); s.figures.Bases.Load() == 0 {
				t.Fatal("no base at", roundTrip)
			}
			warnings := log.count("held-up")
			for range 1200 {
				if time.Sleep(50 * time.Millisecond); must(s.lag()) > slack {
					t.Fatal(roundTrip, must(s.lag()))
				}
			}
			if s.figures.Bases.Load() < 2 || log.count("held-up") > warnings {
				t.Error(roundTrip, log.text.String())
			}
			s.stop()
			must(must(Find(s.Dir, latest)).Verify(nil))
		})
	}
}

func (s *site) lag() (time.Duration, error) {
	if lag, restorable := s.figures.Lag(); restorable {
		return lag, nil
	}
	return 0, errNoBase
}

func TestAMirrorOnAThinLinkGetsABase(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.overLink(50*time.Millisecond, 0.03, 0)
		log := s.logbook()
		s.run(10 * time.Minute)
		if s.figures.Bases.Load() == 0 || log.count("until a base is whole") == 0 {
			t.Error(log.text.String())
		}
	})
}

func TestAMirrorThatIsBehindSaysSo(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.overLink(10*time.Millisecond, 12, 0)
		var refuses atomic.Bool
		ask, log := s.Ask, s.logbook()
		s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			if refuses.Load() {
				return nil, errors.New("no route")
			}
			return ask(ctx, request)
		}
		s.start()
		time.Sleep(20 * time.Second)
		resumed := log.count("event=resumed")
		for n := range 800 { // Every call succeeds.
			s.put(fmt.Sprint("burst/", n), strings.Repeat("v", pageBytes/8))
		}
		if time.Sleep(2500 * time.Millisecond); log.count("catch up") != 1 {
			t.Error(log.text.String())
		}
		time.Sleep(20 * time.Second)
		refuses.Store(true)
		if time.Sleep(2500 * time.Millisecond); log.count("event=resumed") != resumed+1 || log.count("no route") != 1 {
			t.Error(log.text.String())
		}
	})
}
