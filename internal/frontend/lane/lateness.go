package lane

import "time"

// A process that is short of a processor keeps slices waiting, as a queue on the link does. But a smaller window does not shorten
// that wait, so the window would shrink to nothing just when the link is busiest. Each end therefore times its own timers, and
// the window overlooks as much delay as those have met.
const latenessLasts, longestLateness = time.Second, 250 * time.Millisecond

// A lateness is the worst that one end has lately noted.
//
// Invariant: none is needed.
// Restored: it is bounded, and lasts for latenessLasts.
type lateness struct {
	by time.Duration
	at time.Time
}

func (l *lateness) note(by time.Duration, now time.Time) {
	if by = min(by, longestLateness); by >= l.recent(now) {
		l.by, l.at = by, now
	}
}

func (l *lateness) recent(now time.Time) time.Duration {
	if now.Sub(l.at).Abs() > latenessLasts {
		return 0
	}
	return min(max(l.by, 0), longestLateness)
}

// Late is told how long after it was due a timer of this end's was served.
func (l *Lane) Late(by time.Duration, now time.Time) { l.late.note(by, now) }
