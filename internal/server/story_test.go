package server

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/store"
)

// teller drives a story in made-up time, from a replica that serves.
type teller struct {
	*story
	written strings.Builder
	now     time.Time
	bytes   uint64
}

func newTeller() *teller {
	t := &teller{now: time.Now()}
	t.story = newStory(slog.New(slog.NewTextHandler(&t.written, nil)), t.now)
	t.stay(core.StateServing, time.Second)
	t.written.Reset()
	t.events = nil
	return t
}

func (t *teller) stay(state core.State, d time.Duration) {
	for range d / core.TickInterval {
		t.now = t.now.Add(core.TickInterval)
		t.observe(t.now, &core.View{State: state}, t.bytes)
	}
}

func (t *teller) kinds() (kinds []string) {
	for _, event := range t.events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}

func TestRepairIsToldInAFewLines(t *testing.T) {
	s := newTeller()
	s.tell(s.now, core.NoteAnchorLost, "")
	s.stay(core.StateRepairing, 2*time.Second)
	s.bytes += 5e6
	for range 10 {
		s.stay(core.StateCatchingUp, 50*time.Millisecond)
		s.stay(core.StateRepairing, 50*time.Millisecond)
	}
	s.stay(core.StateServing, time.Minute)
	if !slices.Equal(s.kinds(), []string{"anchor-lost", "repairing", "serving"}) ||
		s.events[2].Detail != "after 3.0 s, having fetched 5.0 MB" || strings.Count(s.written.String(), "WARN") != 1 {
		t.Fatal(s.written.String())
	}
}

func TestBriefStumbleIsToldOnlyAfterDamage(t *testing.T) {
	s := newTeller()
	for _, kind := range []core.NoteKind{core.NoteElected, core.NoteStateDamaged} {
		s.tell(s.now, kind, "")
		s.stay(core.StateCatchingUp, 100*time.Millisecond)
		s.stay(core.StateServing, time.Second)
	}
	if !slices.Equal(s.kinds(), []string{"elected", "state-damaged", "serving"}) {
		t.Fatal(s.written.String())
	}
}

func TestFlappingDoesNotFloodAndEndsOnTheTruth(t *testing.T) {
	s := newTeller()
	for range 1800 {
		s.tell(s.now, core.NoteSteppedDown, "")
		s.stay(core.StateIsolated, time.Second)
		s.stay(core.StateServing, time.Second)
	}
	s.stay(core.StateServing, gap)
	states := slices.DeleteFunc(s.kinds(), func(kind string) bool { return kind == "stepped-down" })
	if n := strings.Count(s.written.String(), "\n"); n > 3*int(burst+time.Hour/gap) || len(s.events) > keptEvents ||
		states[len(states)-1] != "serving" || !strings.Contains(s.written.String(), "omitted=14") {
		t.Fatalf("%d lines, ending in %v", n, s.kinds())
	}
}

func TestEveryBriefStateIsInTheLog(t *testing.T) {
	s := newTeller()
	s.stay(core.StateCatchingUp, 200*time.Millisecond)
	s.stay(core.StateElecting, 50*time.Millisecond)
	s.stay(core.StateServing, time.Second)
	if !strings.Contains(s.written.String(), `"catching-up for 200ms, electing for 50ms"`) {
		t.Fatal(s.written.String())
	}

	// A replica that never settles is told of too, but seldom.
	s.written.Reset()
	for range time.Hour / (200 * time.Millisecond) {
		s.stay(core.StateJoining, 100*time.Millisecond)
		s.stay(core.StateServing, 100*time.Millisecond)
	}
	if n := strings.Count(s.written.String(), "joining for"); n == 0 || n > int(burst+time.Hour/gap) {
		t.Errorf("%d lines", n)
	}
}

func TestOnlyABriefLagOfARightCopyCountsAsServing(t *testing.T) {
	serving, unsound := core.View{State: core.StateServing}, core.View{State: core.StateCatchingUp}
	lagging := core.View{State: core.StateCatchingUp, Lag: 1200}
	told := newTeller()
	s := newServer(newGroup(t, 3)[0].Config)
	s.story = told.story
	for i, step := range []struct {
		view  core.View
		after time.Duration
		want  core.State
	}{
		{lagging, 0, core.StateCatchingUp}, // it has not served yet
		{serving, 0, core.StateServing},
		{lagging, time.Minute, core.StateServing},
		{lagging, lagGrace / 2, core.StateServing},
		{lagging, lagGrace / 2, core.StateCatchingUp},
		{lagging, 0, core.StateCatchingUp},
		{serving, 0, core.StateServing},
		{lagging, 0, core.StateServing},
		{unsound, 0, core.StateCatchingUp},
		{lagging, 0, core.StateCatchingUp},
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

func TestEveryNoteHasWords(t *testing.T) {
	for _, kind := range core.NoteKinds {
		if lines[kind].text == "" && kind != core.NoteDoubt {
			t.Errorf("%s has no line", kind)
		}
	}
}

func TestIncompleteCheckpointIsNoTrouble(t *testing.T) {
	told := newTeller()
	s := &server{story: told.story}
	s.metrics = newMetrics(s)
	s.trouble(fmt.Errorf("loading: %w", store.ErrIncomplete))
	s.trouble(fmt.Errorf("write /secret/path: no space"))
	if events := fmt.Sprint(told.events); len(told.events) != 1 || strings.Contains(events, "secret") || !strings.Contains(told.written.String(), "no space") {
		t.Fatal(events, told.written.String())
	}
}
