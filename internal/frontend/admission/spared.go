package admission

import "time"

// sparedEvery lets a full replica's connections take about a tenth of its time.
const sparedEvery = 3 * time.Second

// Spared reports whether a renewal is admitted unjudged, given how long ago its connection's last one was.
// A client whose renewal is refused connects again, and resumes its watches. That costs a hundred renewals, and
// lengthens the wait that caused the refusal. So a fleet that is refused its renewals does not come back.
//
// Restored: a time in the future counts as one in the past.
func Spared(since time.Duration) bool { return since.Abs() >= sparedEvery }
