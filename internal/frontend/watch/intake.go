package watch

import "time"

// After an intake of crowdedIntake watchers, the next waits for intakePause.
const crowdedIntake, intakePause = 8, 500 * time.Millisecond

// An intake gathers the new watchers that start in the past. A pass over history costs the same for any number of them.
// So when a fleet resumes its watches, each pass serves half a second's worth, and the state machine is not kept at
// one pass after another. The broker's mutex guards it. See journal/speed/a-wave-gets-the-processor.md.
//
// Invariant: a watcher waits for one intakePause at most.
// Restored: each plan that finds the time passed, or impossible, lets in all that wait.
type intake struct {
	number  uint
	waiting int
	next    time.Time
}

// join returns the number that the intake has until the watcher is let in.
func (i *intake) join() uint {
	i.waiting++
	return i.number + 1
}

func (i *intake) holds(w *watcher) bool { return w.intake == i.number+1 }

func (i *intake) letIn(now time.Time) {
	if wait := i.next.Sub(now); wait > 0 && wait <= intakePause {
		return
	}
	if i.next = now; i.waiting >= crowdedIntake {
		i.next = now.Add(intakePause)
	}
	i.number, i.waiting = i.number+1, 0
}
