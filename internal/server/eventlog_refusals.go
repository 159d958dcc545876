package server

import "time"

// Refused devices retry for ever, and would use up a limit on all refusals. So each is logged once in a period, and the
// limit is on how many are.
const refusalPeriod, refusalsPerPeriod = 10 * time.Minute, 1000

// refusalLimit has the refusals that were logged since a time.
type refusalLimit struct {
	since  time.Time
	logged map[string]bool
}

// emitRefusal is emit for a client's certificate. Its client is a short text that tells it from others.
func (s *eventLog) emitRefusal(now time.Time, client, reason string, private ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusals.logged == nil || now.Sub(s.refusals.since).Abs() >= refusalPeriod {
		s.refusals = refusalLimit{now, map[string]bool{}}
	}
	key := reason + " " + client
	if s.refusals.logged[key] || len(s.refusals.logged) >= refusalsPerPeriod {
		s.limits[kindRefused] = rateLimit{omitted: s.limits[kindRefused].omitted + 1}
		return
	}
	s.refusals.logged[key] = true
	s.record(now, kindRefused, reason, private...)
}
