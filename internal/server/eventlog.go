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

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server/worker"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Event is one entry of a replica's event log. It never contains a client's key or value.
type Event struct {
	Time time.Time `json:"time"`
	// Kind is a key of the map lines: a notice's kind, a state, or one of the server's own kinds.
	Kind    string `json:"kind"`
	Text    string `json:"text"`
	Detail  string `json:"detail,omitempty"`
	Warning bool   `json:"warning,omitempty"`
}

const (
	keptEvents = 48
	// A state is logged separately only once it has lasted this long.
	settled = 500 * time.Millisecond
	// Each kind of event may be logged burst times in a row, and after that once per gap.
	burst, gap = 4, 30 * time.Second
)

// eventLog reports what happens to a replica, in the process's log and on the dashboard: what the
// replica noticed, what it did, and when it served again. The metrics count every event, but the
// event log summarizes brief changes of state and limits the rate of repeated events.
type eventLog struct {
	log *slog.Logger

	mu     sync.Mutex
	events []Event
	// limits has the rate limit of each kind of event.
	limits   map[string]rateLimit
	refusals worker.LogLimit
	// state is the current state, entered is when it began, and logged is the last state that was
	// logged, at loggedAt.
	state, logged     consensus.State
	entered, loggedAt time.Time
	// brief has the time spent, since briefSince, in states that were too short to be logged
	// separately.
	brief      map[consensus.State]time.Duration
	briefSince time.Time
	// left is when the replica last served steadily, and fetched is the count of repair bytes at
	// that time. warned is set if a notice has caused a warning since.
	left    time.Time
	fetched uint64
	warned  bool
}

// rateLimit says when a kind of event will have its full burst again, and how many events
// of that kind were omitted since the last one that was logged.
type rateLimit struct {
	refilled time.Time
	omitted  int
}

func newEventLog(log *slog.Logger, now time.Time) *eventLog {
	return &eventLog{log: log, limits: map[string]rateLimit{}, brief: map[consensus.State]time.Duration{}, state: consensus.StateStarting, logged: consensus.StateStarting, entered: now, left: now}
}

// emit logs an event, unless its kind is over the rate limit. kind is a key of lines. The private
// attributes go to the process's log only, because the HTTP port needs no authentication.
func (s *eventLog) emit(now time.Time, kind any, detail string, private ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := fmt.Sprint(kind)
	if _, isNotice := kind.(protocol.NoticeKind); isNotice && lines[kind].level > slog.LevelInfo {
		s.warned = true
	}
	if s.allow(now, name) {
		s.record(now, kind, detail, private...)
	} else {
		s.limits[name] = rateLimit{s.limits[name].refilled, s.limits[name].omitted + 1}
	}
}

func (s *eventLog) allow(now time.Time, name string) bool {
	r := s.limits[name]
	if ahead := r.refilled.Sub(now); ahead < 0 || ahead > (burst+1)*gap {
		r.refilled = now
	}
	if r.refilled.Sub(now) > (burst-1)*gap {
		return false
	}
	s.limits[name] = rateLimit{r.refilled.Add(gap), r.omitted}
	return true
}

func (s *eventLog) record(at time.Time, kind any, detail string, private ...any) {
	name, line := fmt.Sprint(kind), lines[kind]
	attributes := []any{"event", name}
	if detail != "" {
		attributes = append(attributes, "detail", detail)
	}
	if r := s.limits[name]; r.omitted != 0 {
		attributes, s.limits[name] = append(attributes, "omitted", r.omitted), rateLimit{refilled: r.refilled}
	}
	s.log.Log(context.Background(), line.level, line.text, append(attributes, private...)...)
	// These kinds would crowd the dashboard, where the winner's "elected" event already shows each
	// new leader. And any stranger can cause a refusal.
	if kind != kindLeader && kind != kindBrief && kind != kindRefused {
		s.events = append(s.events[max(len(s.events)+1-keptEvents, 0):], Event{at, name, line.text, detail, line.level > slog.LevelInfo})
	}
}

// observe logs changes of state. It is called at every tick and every change. A state that is over
// its rate limit is logged late instead of being omitted, so the last line always ends up showing
// the current state.
func (s *eventLog) observe(now time.Time, view *consensus.View, fetched uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if view.State != s.state {
		if spent := now.Sub(s.entered).Abs(); spent < settled && s.state != s.logged {
			if len(s.brief) == 0 {
				s.briefSince = now
			}
			s.brief[s.state] += spent
		}
		s.state, s.entered = view.State, now
	}
	steady := now.Sub(s.entered).Abs() >= settled
	if len(s.brief) > 0 && (steady || now.Sub(s.briefSince).Abs() > gap) && s.allow(now, kindBrief) {
		s.recordBrief(now)
	}
	if !steady {
		return
	}
	serving := s.state == consensus.StateServing
	recovered := serving && s.warned && s.entered.After(s.left)
	// Doubt lasts until somebody acts, so it is logged again now and then, with whom it waits for by then.
	reminds := s.state == consensus.StateDoubt && now.Sub(s.loggedAt).Abs() >= 2*gap
	if s.state != s.logged || recovered || reminds {
		if !s.allow(now, string(s.state)) {
			return
		}
		at := s.entered
		if s.state == s.logged && reminds {
			at = now
		}
		s.logged, s.loggedAt = s.state, now
		s.record(at, s.state, s.describe(view, fetched))
	}
	if serving {
		s.left, s.fetched, s.warned = now, fetched, false
	}
}

func (s *eventLog) recordBrief(now time.Time) {
	var periods []string
	for _, state := range slices.Sorted(maps.Keys(s.brief)) {
		periods = append(periods, fmt.Sprint(state, " for ", s.brief[state].Round(time.Millisecond)))
	}
	s.record(now, kindBrief, strings.Join(periods, ", "))
	clear(s.brief)
}

func (s *eventLog) describe(view *consensus.View, fetched uint64) string {
	absent := strings.Join(view.Absent.Names(), " ")
	switch s.state {
	case consensus.StateDoubt:
		return "waiting for " + absent + "; " + view.WaysOutOfDoubt()
	case consensus.StateIsolated:
		return "cannot hear " + absent
	case consensus.StateCatchingUp:
		if view.Applied == (protocol.AppliedState{}) {
			return "loading its state"
		}
	case consensus.StateServing:
		took := fmt.Sprintf("after %.1f s", max(s.entered.Sub(s.left), 0).Seconds())
		if fetched > s.fetched {
			took += ", having fetched " + humanize.Bytes(fetched-s.fetched)
		}
		return took
	}
	return ""
}

// recent returns the latest events, and the count of repair bytes at which the
// replica last served steadily.
func (s *eventLog) recent() (events []Event, fetched uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.events), s.fetched
}

func (s *server) notice(notice protocol.Notice) {
	s.metrics.events.WithLabelValues(string(notice.Kind)).Inc()
	if notice.Kind != protocol.NoticeDoubt { // doubt usually ends at once, and is logged as a state if it lasts
		s.events.emit(time.Now(), notice.Kind, notice.Detail)
	}
}

func (s *server) trouble(err error) {
	switch {
	case errors.Is(err, merkle.ErrIncomplete): // the checkpointer reports this to the node, which has the checkpoint repaired
	case errors.Is(err, checkpoint.ErrConfused):
		s.notice(protocol.Notice{Kind: protocol.NoticeRestarted, Detail: "the index of its checkpoints"})
	default:
		s.metrics.troubles.Inc()
		s.noteDiskError(err)
		s.events.emit(time.Now(), kindTrouble, "", "error", err)
	}
}
