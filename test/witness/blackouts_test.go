package main

import "slices"

// unexcused denies that the disks of the second blackout were old, so that its real losses must be caught.
func unexcused(_ *Record, n *notes) { delete(n.faults[1].limits, "loses") }

var blackoutForgeries = []forgery{
	{"roll-calls", "a roll call without a boot", func(_ *Record, n *notes) { clear(n.faults[0].limits) }},
	{"roll-calls", "a blackout has no roll call", func(r *Record, _ *notes) { r.Epochs[0].RollCall, r.Announced = false, nil }},
	{"resets", "a blackout ends in a reset", func(r *Record, _ *notes) { r.Epochs[0].RollCall, r.Announced = false, nil }},
	{"durable", "a roll call loses a receipt", unexcused},
	{"announced", "a roll call loses a value", unexcused},
	{"announced", "a roll call loses a value before the disks go back", func(_ *Record, n *notes) { n.faults[1].end += 10 * second }},
	{"announced", "a second roll call after old disks loses a value", func(_ *Record, n *notes) {
		n.faults = n.faults[:1]
		n.faults[0].limits = map[string]float64{"loses": 1, "roll_calls": 2}
	}},
	{"porcupine", "a roll call takes a register back", unexcused},
	{"counters", "a roll call loses an addition", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Outcome == answered && c.Epoch > 1 && c.Kind == "kv" && c.Then[0].Do == "add" {
				c.Results[0].Count--
			}
		}
	}},
	{"steady", "a roll call changes a key", unexcused},
	{"epochs", "a roll call opens on an earlier state", unexcused},
	{"durable", "old disks lose a write in silence", func(r *Record, _ *notes) { r.Epochs[1].Lossy = false }},
	{"history", "a roll call discards history", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Kind == "kv" && c.Then[0].At != 0 && c.Then[0].At < r.Epochs[0].Opened.Index && c.Epoch > 1 {
				c.Outcome, c.Err = refused, "compacted"
			}
		}
	}},
	{"compaction", "a roll call undoes one", func(r *Record, _ *notes) {
		read := pick(r.Calls, func(c *Call) bool {
			return c.Outcome == answered && c.Kind == "kv" && c.Then[0].At != 0 && c.Then[0].At < r.Epochs[0].Previous.Index && c.Epoch == r.Epochs[0].Opened.Epoch
		})
		r.Calls = append(r.Calls, &Call{Kind: "compact", Outcome: answered, Start: r.Calls[0].Start, End: read.Start - 1, Arg: read.Then[0].At + 1, Stamp: r.Epochs[0].Previous})
	}},
	{"watches", "one skips its first event after a roll call", func(r *Record, _ *notes) {
		i := slices.IndexFunc(r.Changes, func(c *Change) bool {
			return c.Watch == r.Changes[0].Watch && c.Index > r.Epochs[0].Opened.Index && len(c.Events) > 0
		})
		r.Changes = slices.Delete(r.Changes, i, i+1)
	}},
	{"lease-keeps", "a lease ends at a roll call, before its time", func(r *Record, _ *notes) {
		l := newLedger(r)
		for _, c := range r.Calls {
			if c.Epoch == 1 && c.Number == leaseTTL && slices.ContainsFunc(l.between(r.Epochs[0].Opened.Index, r.Epochs[1].Previous.Index),
				func(index int64) bool { return endedLease(l.changes[index]) == c.Arg }) {
				c.Number = 60
			}
		}
	}},
}
