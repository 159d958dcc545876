package mirror

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/keelhaul/keelhaul/internal/kv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestAMirrorThatIsRestartedWhileItCatchesUpTakesABaseForANewKey(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		first, second := must(age.GenerateHybridIdentity()), must(age.GenerateHybridIdentity())
		s.writes, s.Recipients = 0, []age.Recipient{first.Recipient()}
		s.run(2 * time.Second)
		for n := range 200 {
			s.put(fmt.Sprint("meanwhile/", n), strings.Repeat("v", 200))
		}
		s.Recipients, s.identities = []age.Recipient{second.Recipient()}, []age.Identity{second}
		s.run(25 * time.Millisecond)
		s.run(3 * time.Second)
		must(s.read(latest))
	})
}

func TestAReaderHoldsItsFiles(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.writes, s.Keep = 2, 10*time.Second
		s.start()
		time.Sleep(4 * time.Second)
		moment := must(Find(s.Dir, latest))
		held := must(moment.Hold())
		time.Sleep(20 * time.Second)
		must(moment.Verify(nil))
		held.Close()
		time.Sleep(5 * time.Second)
		if _, err := moment.Verify(nil); err == nil {
			t.Error("they are never dropped")
		}
	})
}

func TestDamageToTheLastWholeBaseShowsWhileTheNextIsUnderWay(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.writes, s.Keep = 8, 12*time.Second
		slow := time.Now().Add(2 * time.Second)
		s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			if r := request.GetMirror(); r.GetScan() && time.Since(slow) > 0 && time.Since(slow) < 12*time.Second {
				r.ScanRoom = 1
			}
			return s.ask(ctx, request)
		}
		s.start()
		time.Sleep(4200 * time.Millisecond)
		if files := s.files(); filepath.Ext(files[len(files)-1].path) != ".base" {
			t.Fatal("no base is under way")
		}
		edit(s.files()[0].path, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		time.Sleep(4300 * time.Millisecond)
		if lag, _ := s.figures.Lag(); s.figures.Bases.Load() != 1 || s.figures.Damages.Load() != 1 || lag < slack {
			t.Error(s.figures.Bases.Load(), "bases,", s.figures.Damages.Load(), "damages, and a lag of", lag)
		}
		time.Sleep(10 * time.Second)
		s.isCurrent(latest)
	})
}

func TestALastingRefusalEndsOnlyAMirrorThatWillBeRestarted(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		story(t, 1, func(t *testing.T, s *site) {
			revoked, from := errors.New("revoked"), time.Now().Add(time.Second)
			s.Restarted, s.Fatal = restarted, func(err error) bool { return errors.Is(err, revoked) }
			s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
				if time.Now().After(from) {
					return nil, revoked
				}
				return s.ask(ctx, request)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if err := Follow(ctx, s.Options, new(Figures)); errors.Is(err, revoked) != restarted {
				t.Error(restarted, err)
			}
		})
	}
}

func TestACutsChangesGoOnIntoFilesThatAreNewerThanIt(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.run(time.Second)
		cut, reached := must(Find(s.Dir, latest)), uint64(0)
		s.run(time.Second)
		for piece, err := range cut.Changes(nil) {
			reached = must(piece, err).To.GetIndex()
		}
		if want := must(Find(s.Dir, latest)).Index; reached < want {
			t.Error("they end at", reached, "and not at", want)
		}
	})
}

func TestALossOnAFullDiskCountsOnce(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		disk, log := newSimulated(), s.logbook()
		s.disk = disk
		s.start()
		time.Sleep(time.Second)
		disk.SetCapacity(1)
		s.open(kv.Reset{Lossy: true, Kept: 1 << 50})
		time.Sleep(10 * time.Second)
		disk.SetCapacity(0)
		time.Sleep(2 * time.Second)
		s.isCurrent(time.Now())
		if losses, folders := log.count("event=loss"), len(must(os.ReadDir(s.Dir))); losses != 1 || folders != 2 {
			t.Error(losses, "losses, and", folders, "folders")
		}
	})
}
