package main

import "slices"

// An opening is a new epoch, and the first reply in it or after it. It may not have served.
type opening struct {
	epoch    int64
	first    *Call
	rollCall bool
	// excuses is whether the epoch may lose what it announces. A roll call's may only if
	// it is the first that clients meet at the end of a fault that destroys writes.
	excuses bool
}

// findOpenings returns the epochs after the first reply's, in order.
func (v *verdict) findOpenings(n *notes) (all []opening) {
	var epochs []int64
	rollCalls := map[int64]bool{}
	for _, e := range slices.Concat(v.Epochs, v.Announced) {
		epochs, rollCalls[e.Opened.Epoch] = append(epochs, e.Opened.Epoch), e.RollCall
	}
	for _, c := range v.answered {
		epochs = append(epochs, c.Epoch)
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		i := slices.IndexFunc(v.answered, func(c *Call) bool { return c.Epoch >= epoch })
		if i <= 0 {
			continue
		}
		first, destroyed := v.answered[i], false
		for _, f := range n.faults {
			if f.begin <= first.End {
				_, loses := f.limits["loses"]
				late := slices.ContainsFunc(all, func(o opening) bool { return o.first != first && f.end-skew <= o.first.End })
				destroyed = loses && f.end-skew <= first.End && !late
			}
		}
		all = append(all, opening{epoch, first, rollCalls[epoch], destroyed || !rollCalls[epoch]})
	}
	return all
}

// history numbers the runs of epochs within which nothing may be lost. The record begins in history 0.
func (v *verdict) history(epoch int64) (number int) {
	for _, o := range v.openings {
		if o.excuses && o.epoch <= epoch {
			number++
		}
	}
	return number
}

// mayLose reports whether an epoch announces loss, and is entitled to.
func (v *verdict) mayLose(e Epoch) bool {
	return e.Lossy && !slices.ContainsFunc(v.openings, func(o opening) bool { return o.epoch == e.Opened.Epoch && !o.excuses })
}

// opened counts the resets and the roll calls that clients met between two moments. Those with no reply between them count as one.
func (v *verdict) opened(from, to Time) (resets, rollCalls int) {
	byRollCall := map[*Call]bool{}
	for _, o := range v.openings {
		if only, met := byRollCall[o.first]; from <= o.first.End && o.first.End < to {
			byRollCall[o.first] = o.rollCall && (only || !met)
		}
	}
	for _, only := range byRollCall {
		if only {
			rollCalls++
		}
	}
	return len(byRollCall) - rollCalls, rollCalls
}

// keptHistory cannot fault one refusal, since clients compact and history trims itself. But not all may be refused.
func (v *verdict) keptHistory() {
	check := v.check("history", "revisions from before a roll call can still be read")
	for _, e := range v.Epochs {
		i := slices.IndexFunc(v.openings, func(o opening) bool { return o.epoch == e.Opened.Epoch })
		if !e.RollCall || i < 0 {
			continue
		}
		var read, gone int
		for _, c := range v.Calls {
			// Clients compact what is 20 s old, so the revision must be later than that.
			if c.Kind != "kv" || c.Start < v.openings[i].first.End || c.Then[0].At == 0 || c.Then[0].At > e.Previous.Index ||
				v.madeBy(&Change{Stamp: Stamp{Index: c.Then[0].At}}) < c.End-15*second {
				continue
			}
			if c.Outcome == answered {
				read++
			} else if compacted(c) {
				gone++
			}
		}
		if read+gone > 0 {
			check.that(read > 0, "epoch %v refused all %d reads", e.Opened, gone)
		}
	}
}
