package batcher

import (
	"slices"
	"time"
)

func (c *call) overdue(now time.Time) bool { return !c.due.IsZero() && now.After(c.due) }

// takeOverdue appends the calls that cannot wait for the batch's end. They keep their places, and their part of the load.
func (p *pendingBatch) takeOverdue(overdue []call, now time.Time) []call {
	for i := range p.calls {
		if c := &p.calls[i]; c.done != nil && c.overdue(now) {
			overdue = append(overdue, *c)
			c.done = nil
		}
	}
	return overdue
}

// takeIf removes and returns some of a queue's calls.
func takeIf(calls *[]call, late func(*call) bool) (taken []call) {
	kept := 0
	for i := range *calls {
		if c := &(*calls)[i]; late(c) {
			taken = append(taken, *c)
		} else {
			(*calls)[kept], kept = *c, kept+1
		}
	}
	*calls = slices.Delete(*calls, kept, len(*calls))
	return taken
}
