package server

import "time"

// emitRefusal is emit for a client's certificate. Its client is a short text that tells it from others.
func (s *eventLog) emitRefusal(now time.Time, client, reason string, private ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.refusals.Allows(now, reason+" "+client) {
		s.limits[kindRefused] = rateLimit{omitted: s.limits[kindRefused].omitted + 1}
		return
	}
	s.record(now, kindRefused, reason, private...)
}
