package server

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// eventLogDriver drives an event log in made-up time, from a replica that serves.
type eventLogDriver struct {
	*eventLog
	written strings.Builder
	now     time.Time
	bytes   uint64
}

func newEventLogDriver() *eventLogDriver {
	t := &eventLogDriver{now: time.Now()}
	t.eventLog = newEventLog(slog.New(slog.NewTextHandler(&t.written, nil)), t.now)
	t.stay(consensus.StateServing, time.Second)
	t.written.Reset()
	t.events = nil
	return t
}

func (t *eventLogDriver) stay(state consensus.State, d time.Duration) {
	for range d / protocol.TickInterval {
		t.now = t.now.Add(protocol.TickInterval)
		t.observe(t.now, &consensus.View{State: state}, t.bytes)
	}
}

func (t *eventLogDriver) kinds() (kinds []string) {
	for _, event := range t.events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestOnlyAReplicaWithoutAStateSaysThatItLoadsOne(t *testing.T) {
	for position, loading := range map[uint64]bool{0: true, 7: false} {
		s, view := newEventLogDriver(), consensus.View{State: consensus.StateCatchingUp}
		view.Applied.Position = position
		s.observe(s.now, &view, 0)
		s.observe(s.now.Add(settled), &view, 0)
		if said := s.written.String(); !strings.Contains(said, "event=catching-up") || strings.Contains(said, "loading") != loading {
			t.Errorf("at position %d: %s", position, said)
		}
	}
}

func TestRepairIsToldInAFewLines(t *testing.T) {
	s := newEventLogDriver()
	s.emit(s.now, protocol.NoticeAnchorLost, "")
	s.stay(consensus.StateRepairing, 2*time.Second)
	s.bytes += 5e6
	for range 10 {
		s.stay(consensus.StateCatchingUp, 50*time.Millisecond)
		s.stay(consensus.StateRepairing, 50*time.Millisecond)
	}
	s.stay(consensus.StateServing, time.Minute)
	if !slices.Equal(s.kinds(), []string{"anchor-lost", "repairing", "serving"}) ||
		s.events[2].Detail != "after 3.0 s, having fetched 5.0 MB" || strings.Count(s.written.String(), "WARN") != 1 {
		t.Fatal(s.written.String())
	}
}

func TestBriefStumbleIsToldOnlyAfterDamage(t *testing.T) {
	s := newEventLogDriver()
	for _, kind := range []protocol.NoticeKind{protocol.NoticeElected, protocol.NoticeStateDamaged} {
		s.emit(s.now, kind, "")
		s.stay(consensus.StateCatchingUp, 100*time.Millisecond)
		s.stay(consensus.StateServing, time.Second)
	}
	if !slices.Equal(s.kinds(), []string{"elected", "state-damaged", "serving"}) {
		t.Fatal(s.written.String())
	}
}

func TestFlappingDoesNotFloodAndEndsOnTheTruth(t *testing.T) {
	s := newEventLogDriver()
	for range 1800 {
		s.emit(s.now, protocol.NoticeSteppedDown, "")
		s.stay(consensus.StateIsolated, time.Second)
		s.stay(consensus.StateServing, time.Second)
	}
	s.stay(consensus.StateServing, gap)
	states := slices.DeleteFunc(s.kinds(), func(kind string) bool { return kind == "stepped-down" })
	if n := strings.Count(s.written.String(), "\n"); n > 3*int(burst+time.Hour/gap) || len(s.events) > keptEvents ||
		states[len(states)-1] != "serving" || !strings.Contains(s.written.String(), "omitted=14") {
		t.Fatalf("%d lines, ending in %v", n, s.kinds())
	}
}

func TestEveryBriefStateIsInTheLog(t *testing.T) {
	s := newEventLogDriver()
	s.stay(consensus.StateCatchingUp, 200*time.Millisecond)
	s.stay(consensus.StateElecting, 50*time.Millisecond)
	s.stay(consensus.StateServing, time.Second)
	if !strings.Contains(s.written.String(), `"catching-up for 200ms, electing for 50ms"`) {
		t.Fatal(s.written.String())
	}

	// A replica that never settles is told of too, but seldom.
	s.written.Reset()
	for range time.Hour / (200 * time.Millisecond) {
		s.stay(consensus.StateJoining, 100*time.Millisecond)
		s.stay(consensus.StateServing, 100*time.Millisecond)
	}
	if n := strings.Count(s.written.String(), "joining for"); n == 0 || n > int(burst+time.Hour/gap) {
		t.Errorf("%d lines", n)
	}
}

func TestOnlyABriefLagOfARightCopyCountsAsServing(t *testing.T) {
	serving, unsound := consensus.View{State: consensus.StateServing}, consensus.View{State: consensus.StateCatchingUp}
	lagging := consensus.View{State: consensus.StateCatchingUp, Lag: 1200}
	told := newEventLogDriver()
	s := newServer(newGroup(t, 3)[0].Config)
	s.events = told.eventLog
	var seal protocol.Seal
	for seat := range protocol.Seat(3) {
		protocol.NewSigner(s.config.Secret[:], 3, seat).Confirm(&seal)
	}
	serving.ConfirmedBy, lagging.ConfirmedBy = seal.Signatures, seal.Signatures
	for i, step := range []struct {
		view  consensus.View
		after time.Duration
		want  consensus.State
	}{
		{lagging, 0, consensus.StateCatchingUp}, // it has not served yet
		{serving, 0, consensus.StateServing},
		{lagging, time.Minute, consensus.StateServing},
		{lagging, lagGrace / 2, consensus.StateServing},
		{lagging, lagGrace / 2, consensus.StateCatchingUp},
		{lagging, 0, consensus.StateCatchingUp},
		{serving, 0, consensus.StateServing},
		{lagging, 0, consensus.StateServing},
		{unsound, 0, consensus.StateCatchingUp},
		{lagging, 0, consensus.StateCatchingUp},
	} {
		told.now = told.now.Add(step.after)
		if s.publish(step.view, told.now); s.status(false).State != string(step.want) {
			t.Errorf("at step %d it is %s", i, s.View().State)
		}
	}
	if strings.Count(told.written.String(), `event=fell-behind detail="by 1200 entries"`) != 2 {
		t.Error(told.written.String())
	}
}

func TestEveryNoticeHasWords(t *testing.T) {
	for _, kind := range protocol.NoticeKinds {
		if lines[kind].text == "" && kind != protocol.NoticeDoubt {
			t.Errorf("%s has no line", kind)
		}
	}
}

func TestIncompleteCheckpointIsNoTrouble(t *testing.T) {
	told := newEventLogDriver()
	s := &server{config: newGroup(t, 1)[0].Config, events: told.eventLog}
	s.metrics = newMetrics(s)
	s.trouble(fmt.Errorf("loading: %w", merkle.ErrIncomplete))
	s.trouble(fmt.Errorf("write /secret/path: no space"))
	if events := fmt.Sprint(told.events); len(told.events) != 1 || strings.Contains(events, "secret") || !strings.Contains(told.written.String(), "no space") {
		t.Fatal(events, told.written.String())
	}
}

func TestReplicaThatWakesFromAPauseDoesNotSayServing(t *testing.T) {
	s := newServer(newGroup(t, 3)[0].Config)
	s.events = newEventLogDriver().eventLog
	var seal protocol.Seal
	for seat := range protocol.Seat(3) {
		protocol.NewSigner(s.config.Secret[:], 3, seat).Confirm(&seal)
	}
	serving := consensus.View{State: consensus.StateServing, ConfirmedBy: seal.Signatures}
	lagging := consensus.View{State: consensus.StateCatchingUp, ConfirmedBy: seal.Signatures, Lag: 7000}
	synctest.Test(t, func(t *testing.T) {
		expect := func(when string, want consensus.State, views ...consensus.View) {
			for _, view := range views {
				time.Sleep(wakeTime)
				view.Beat = s.View().Beat + 10
				s.publishLatest(view, time.Now())
			}
			if got := s.status(false).State; got != string(want) {
				t.Errorf("%s it is %s", when, got)
			}
		}
		expect("at first", consensus.StateServing, serving)
		time.Sleep(20 * time.Second)
		expect("before its node has run", consensus.StateCatchingUp)
		expect("before it has heard anybody", consensus.StateCatchingUp, serving)
		stale := serving
		stale.NewsAge = 1000
		expect("with the heartbeats that had waited", consensus.StateCatchingUp, stale, stale, stale, stale)
		expect("far behind", consensus.StateCatchingUp, lagging)
		expect("at last", consensus.StateServing, serving)
		expect("with a lag that it hears of late", consensus.StateCatchingUp, lagging)
	})
}

func TestReplicaThatWasCutOffSaysServingOnlyOnceItIsCurrent(t *testing.T) {
	s := newServer(newGroup(t, 3)[0].Config)
	s.events = newEventLogDriver().eventLog
	now, beat := time.Now(), uint64(0)
	expect := func(when string, want, state consensus.State, sealed, reached uint64) {
		now, beat = now.Add(wakeTime*3/4), beat+10
		view := consensus.View{State: state, Beat: beat, Reached: reached}
		view.Applied.Position, view.Confirmed.Position = reached, sealed
		if s.publishLatest(view, now); s.View().State != want {
			t.Errorf("%s it is %s", when, s.View().State)
		}
	}
	const serving, isolated, catchingUp = consensus.StateServing, consensus.StateIsolated, consensus.StateCatchingUp
	expect("at first", serving, serving, 10, 10)
	for range 20 {
		expect("cut off", isolated, isolated, 10, 0)
	}
	expect("with its first news", catchingUp, serving, 10, 0)
	expect("a moment later", catchingUp, serving, 10, 0)
	for sealed := uint64(10); sealed < 500; sealed += 100 {
		expect("while it replays", catchingUp, serving, sealed, 900)
	}
	expect("nearly there", catchingUp, serving, 890, 900)
	expect("at last", serving, serving, 905, 905)
	expect("under load", serving, serving, 910, 920)
}
