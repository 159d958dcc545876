package mirror

import (
	"time"
)

// A clock keeps two times apart. The wall's only labels cuts. What is due, and what is old, goes by how long mirrors have run
// in the directory. No setting of the wall's moves that, and it never runs ahead of the true time.
type clock struct {
	wall func() time.Time
	// Mirrors had run for ranBefore when this one started.
	started   time.Time
	ranBefore time.Duration
}

// A reading has both.
type reading struct {
	wall time.Time
	ran  time.Duration
}

// longestRun keeps a stored number from overflowing.
const longestRun = 100 * 365 * 24 * time.Hour

func ranOf(millis int64) time.Duration {
	return time.Duration(min(max(millis, 0), longestRun.Milliseconds())) * time.Millisecond
}

func (c clock) read() reading {
	return reading{c.wall().Round(0), c.ranBefore + time.Millisecond + time.Since(c.started)}
}

// since is the longer of the two, as a machine that is suspended does not run.
func (r reading) since(earlier reading) time.Duration {
	return max(r.ran-earlier.ran, r.wall.Sub(earlier.wall))
}

// ahead returns by how much the wall's time was ahead of the group's at a cut, or 0 if that is within slack or unknown.
func (a *arrival) ahead() time.Duration {
	group := a.Cut.GetTime()
	if group == nil {
		return 0
	}
	if by := a.answered.wall.Add(-a.answered.since(a.asked)).Sub(time.UnixMilli(group.Latest())); by > slack {
		return by
	}
	if by := a.answered.wall.Sub(time.UnixMilli(group.Earliest())); by < -slack {
		return by
	}
	return 0
}

// outlived reports whether a file is older than some age by both times.
func (c clock) outlived(f file, age time.Duration) bool {
	now := c.read()
	if now.wall.Sub(f.began) <= age {
		return false
	}
	label := f.label()
	return label != nil && now.ran-ranOf(label.RanMillis) > age
}
