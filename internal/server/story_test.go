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
