package mirror

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A logbook has what a mirror has logged.
type logbook struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (l *logbook) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(line)
}

func (l *logbook) count(text string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Count(l.text.String(), text)
}

func (s *site) logbook() *logbook {
	l := new(logbook)
	s.Log = slog.New(slog.NewTextHandler(l, nil))
	return l
}

func (s *site) put(key, value string) {
	s.locked(func() {
		s.do(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}})
	})
}

// tellsTime gives the group a clock that is right.
func (s *site) tellsTime() {
	s.machine.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: time.Now().UnixMilli()} }
}

func (s *site) refuses(at time.Time, why string) {
	s.t.Helper()
	if cut, err := s.read(at); err == nil || !strings.Contains(err.Error(), why) {
		s.t.Errorf("for %s it gives the cut of %s, and %v", Time(at), Time(cut), err)
	}
}

func TestAWrongClockDropsNoFileAndHidesNoCut(t *testing.T) {
	for _, skew := range []time.Duration{-400 * 24 * time.Hour, 400 * 24 * time.Hour} {
		for _, boots := range []bool{true, false} {
			story(t, 1, func(t *testing.T, s *site) {
				s.writes, s.Keep = 2, 20*time.Second // for a base in every five
				log := s.logbook()
				s.tellsTime()
				set := func(skew time.Duration) {
					if boots {
						s.stop()
						defer s.start()
					}
					s.skew.Store(int64(skew))
				}
				s.start()
				time.Sleep(3250 * time.Millisecond)
				early := time.Now().Add(-time.Second)
				cut := must(s.read(early))
				set(skew)
				time.Sleep(7 * time.Second)
				set(0)
				time.Sleep(6 * time.Second)
				if again, err := s.read(early); err != nil || !again.Equal(cut) {
					t.Errorf("with %v, it gives %v and %v in place of %v", skew, again, err, cut)
				}
				s.isCurrent(latest)
				s.isCurrent(time.Now())
				s.refuses(early.Add(6*time.Second), "")
				if lag, _ := s.figures.Lag(); log.count("event=clock") == 0 || lag < 0 || lag > time.Second {
					t.Error(lag, log.text.String())
				}
				time.Sleep(30 * time.Second)
				if s.refuses(early, ""); len(s.files()) > 14 {
					t.Error(len(s.files()), "files are left")
				}
			})
		}
	}
}

func TestATimeThatTheClockShowedTwiceNeedsAStamp(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.start()
		time.Sleep(4250 * time.Millisecond)
		twice := time.Now().Add(-time.Second)
		first := must(Find(s.Dir, twice))
		s.skew.Store(int64(-3 * time.Second))
		time.Sleep(6 * time.Second)
		s.refuses(twice, "--at "+first.Stamp()+" ")
		epoch, index, _ := ParseStamp(first.Stamp())
		if found := must(FindStamp(s.Dir, epoch, index)); !found.Time.Equal(first.Time) {
			t.Error(found.Time, first.Time)
		}
		if _, err := FindStamp(s.Dir, epoch+1, index); err == nil {
			t.Error("it has a cut of another epoch")
		}
		if must(s.read(s.wall())); len(must(Survey(s.Dir))) != 2 {
			t.Error(Survey(s.Dir))
		}
	})
}

// A machine with no clock of its own boots at the time when it stopped.
func TestASlowClockGivesNoLaterWritesForATimeInAGap(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.tellsTime()
		s.run(2 * time.Second)
		inGap := time.Now().Add(20 * time.Second)
		time.Sleep(time.Minute)
		s.skew.Store(int64(-41 * time.Second))
		s.run(3 * time.Second)
		s.refuses(inGap, "differed from the group's")
		if _, _, err := Around(s.Dir, inGap); err == nil {
			t.Error("there are cuts around that time")
		}
		must(s.read(must(s.read(latest))))
	})
}

func TestATimeThatNoCutStandsForIsRefused(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.writes, s.Keep = 20, 10*time.Second
		s.run(2 * time.Second)
		last := must(s.read(latest))
		s.refuses(last.Add(3*time.Second), Time(last))
		s.put("k", "unseen")
		time.Sleep(5 * time.Second)
		s.run(time.Second)
		s.refuses(last.Add(3*time.Second), Time(last))
		if before, after, err := Around(s.Dir, last.Add(3*time.Second)); err != nil || !before.Time.Equal(last) || after.Time.Sub(last) < 5*time.Second {
			t.Error(before, after, err)
		}
		s.refuses(time.Now().Add(time.Minute), "no cut of")

		s.open(kv.Reset{Lossy: true, Kept: 1 << 50})
		dropped := time.Now().Add(4 * time.Second)
		s.run(25 * time.Second)
		s.refuses(dropped, "which side")
	})
}

func TestAnIdleGroupHasACutForEveryTime(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.writes = 0
		s.start()
		time.Sleep(2 * time.Second)
		began := time.Now()
		for i, pause := range []time.Duration{7 * time.Second, 23 * time.Second, 6 * time.Second} {
			s.put("k", fmt.Sprint(i))
			time.Sleep(pause)
		}
		s.stop()
		ended := time.Now()
		s.put("k", "later")
		time.Sleep(time.Second)
		s.run(time.Second)
		for at := began; at.Before(ended); at = at.Add(700 * time.Millisecond) {
			must(s.read(at))
		}
	})
}

func TestACutThatArrivesLateIsNotTakenForFresh(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		pause := time.Now().Add(2 * time.Second)
		s.Ask = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			response, err := s.ask(ctx, request)
			if request.GetMirror() != nil && time.Since(pause).Abs() < cutEvery/2 {
				time.Sleep(5 * time.Second)
			} else if request.GetMirror() != nil && time.Since(pause) > 5*time.Second {
				time.Sleep(time.Second)
			}
			return response, err
		}
		s.run(10 * time.Second)
		at := pause.Add(5500 * time.Millisecond)
		if before, _, err := Around(s.Dir, at); err != nil || before.Asked.Sub(pause) > cutEvery || before.Time.Sub(pause) < 4*time.Second {
			t.Error(before, err)
		}
		s.refuses(at, "no cut of")
	})
}

func TestTheLastCutOfAnIdleGroupStandsForNoWriteThatItLacks(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.writes = 0
		s.start()
		time.Sleep(2 * time.Second)
		for range 50 { // While it runs, it has the present.
			time.Sleep(300 * time.Millisecond)
			must(s.read(time.Now()))
		}
		s.stop()
		s.put("k", "unseen")
		time.Sleep(slack + time.Millisecond)
		s.refuses(time.Now(), "no cut of")
	})
}

func TestTheGroupsTimeMakesNoTwoRunsOfARequestDiffer(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		ticks, request := int64(0), &pb.Request{Op: &pb.Request_Mirror{Mirror: new(pb.MirrorRequest)}}
		s.machine.Time = func() *pb.AuditLabel { ticks++; return &pb.AuditLabel{Millis: ticks} }
		timeIn := func(response *pb.Response) int64 {
			return must(kvapi.UnwrapPiece(must(response, response.Err()).GetMirror().GetPiece())).Cut.GetTime().GetMillis()
		}
		if first, second := timeIn(s.do(request)), timeIn(s.do(request)); first == 0 || second <= first {
			t.Error("two reads have the times", first, second)
		}
		wrapped := pb.WrapRequest(request)
		logged := s.machine.Apply([]kv.Batch{{Data: kvapi.AppendRequest(nil, wrapped)}}, 0).Responses[0][0]
		if millis := timeIn(must(pb.UnwrapResponse(logged, wrapped))); millis != 0 {
			t.Error("a request in the log has one replica's time")
		}
	})
}
