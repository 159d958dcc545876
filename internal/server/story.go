package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
)

// Event is one line of a replica's story. It never holds a key or a value.
type Event struct {
	Time time.Time `json:"time"`
	// Kind is a key of lines: a note's kind, a state, or one of a few others.
	Kind    string `json:"kind"`
	Text    string `json:"text"`
	Detail  string `json:"detail,omitempty"`
	Warning bool   `json:"warning,omitempty"`
}

const (
	keptEvents = 48
	// A state gets a line of its own only once it has lasted this long.
	settled = 500 * time.Millisecond
	// Each kind of event may be told burst times at once, and then once in a gap.
	burst, gap = 4, 30 * time.Second
)

// story tells what happens to a replica, in its log and on the dashboard: what it
// noticed, what it did, and when it served again. Metrics count every event, but
// the story sums up flickers and rations repetitions.
type story struct {
	log *slog.Logger

	mu     sync.Mutex
	events []Event
	// rations says, for each kind, when its allowance will be whole again, and how
	// many events have been left out since the last that was told.
	rations map[string]ration
	// state is the current one, entered when it began, and told the last told of.
	state, told core.State
	entered     time.Time
	// brief has the time spent in states that did not settle, since briefSince.
	brief      map[core.State]time.Duration
	briefSince time.Time
	// left is when the replica last served steadily, and fetched what it had received
	// for repair by then. Hurt says that it has had a warning since.
	left    time.Time
	fetched uint64
	hurt    bool
}

type ration struct {
	whole   time.Time
	omitted int
}

func newStory(log *slog.Logger, now time.Time) *story {
	return &story{log: log, rations: map[string]ration{}, brief: map[core.State]time.Duration{}, state: core.StateStarting, told: core.StateStarting, entered: now, left: now}
}

// tell takes a key of lines. What is private goes to the log, but not to the open port.
func (s *story) tell(now time.Time, kind any, detail string, private ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := fmt.Sprint(kind)
	if _, isNote := kind.(core.NoteKind); isNote && lines[kind].level > slog.LevelInfo {
		s.hurt = true
	}
	if s.allow(now, name) {
		s.record(now, kind, detail, private...)
	} else {
		s.rations[name] = ration{s.rations[name].whole, s.rations[name].omitted + 1}
	}
}

func (s *story) allow(now time.Time, name string) bool {
	r := s.rations[name]
	if ahead := r.whole.Sub(now); ahead < 0 || ahead > (burst+1)*gap {
		r.whole = now
	}
	if r.whole.Sub(now) > (burst-1)*gap {
		return false
	}
	s.rations[name] = ration{r.whole.Add(gap), r.omitted}
	return true
}

func (s *story) record(at time.Time, kind any, detail string, private ...any) {
	name, line := fmt.Sprint(kind), lines[kind]
	attributes := []any{"event", name}
	if detail != "" {
		attributes = append(attributes, "detail", detail)
	}
	if r := s.rations[name]; r.omitted != 0 {
		attributes, s.rations[name] = append(attributes, "omitted", r.omitted), ration{whole: r.whole}
	}
	s.log.Log(context.Background(), line.level, line.text, append(attributes, private...)...)
	// These would crowd the dashboard. The winner's "elected" tells of a leader once for all.
	if kind != kindLeader && kind != kindBrief {
		s.events = append(s.events[max(len(s.events)+1-keptEvents, 0):], Event{at, name, line.text, detail, line.level > slog.LevelInfo})
	}
}

// observe is called at every tick and change of state. A state that is over its
// ration is told late rather than never, so the last line ends up true.
func (s *story) observe(now time.Time, view *core.View, fetched uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if view.State != s.state {
		if spent := now.Sub(s.entered).Abs(); spent < settled && s.state != s.told {
			if len(s.brief) == 0 {
				s.briefSince = now
			}
			s.brief[s.state] += spent
		}
		s.state, s.entered = view.State, now
	}
	steady := now.Sub(s.entered).Abs() >= settled
	if len(s.brief) > 0 && (steady || now.Sub(s.briefSince).Abs() > gap) && s.allow(now, kindBrief) {
		s.tellBrief(now)
	}
	if !steady {
		return
	}
	serving := s.state == core.StateServing
	stumbled := serving && s.hurt && s.entered.After(s.left)
	if s.state != s.told || stumbled {
		if !s.allow(now, string(s.state)) {
			return
		}
		s.told = s.state
		s.record(s.entered, s.state, s.describe(view, fetched))
	}
	if serving {
		s.left, s.fetched, s.hurt = now, fetched, false
	}
}

func (s *story) tellBrief(now time.Time) {
	var spells []string
	for _, state := range slices.Sorted(maps.Keys(s.brief)) {
		spells = append(spells, fmt.Sprint(state, " for ", s.brief[state].Round(time.Millisecond)))
	}
	s.record(now, kindBrief, strings.Join(spells, ", "))
	clear(s.brief)
}

func (s *story) describe(view *core.View, fetched uint64) string {
	absent := strings.Join(view.Absent.Names(), " ")
	switch s.state {
	case core.StateDoubt:
		return "waiting for one of " + absent
	case core.StateIsolated:
		return "cannot hear " + absent
	case core.StateServing:
		took := fmt.Sprintf("after %.1f s", max(s.entered.Sub(s.left), 0).Seconds())
		if fetched > s.fetched {
			took += ", having fetched " + humanize.Bytes(fetched-s.fetched)
		}
		return took
	}
	return ""
}

// recall returns the latest events, and the count of repair bytes at which the
// replica last served steadily.
func (s *story) recall() (events []Event, fetched uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.events), s.fetched
}

func (s *server) note(note core.Note) {
	s.metrics.events.WithLabelValues(string(note.Kind)).Inc()
	if note.Kind != core.NoteDoubt { // most doubts pass at once; one that lasts is told as a state
		s.story.tell(time.Now(), note.Kind, note.Detail)
	}
}

func (s *server) trouble(err error) {
	switch {
	case errors.Is(err, store.ErrIncomplete): // the core hears of it from the keeper, and has it mended
	case errors.Is(err, shelf.ErrConfused):
		s.note(core.Note{Kind: core.NoteRestarted, Detail: "the index of its checkpoints"})
	default:
		s.metrics.troubles.Inc()
		s.story.tell(time.Now(), kindTrouble, "", "error", err)
	}
}
