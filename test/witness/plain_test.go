package main

import (
	"slices"
	"strings"
	"testing"
)

// reading picks an answered write from before the old disks, by a producer whose name begins so.
func reading(r *Record, name string, duplicate bool) *Call {
	return pick(r.Calls, func(c *Call) bool {
		return strings.HasPrefix(c.firstKey(), produced+name) && c.Outcome == answered && c.Epoch < r.Epochs[1].Opened.Epoch && c.duplicate() == duplicate
	})
}

// refuseAsLost has Python's producer refused for a lost write, just before one of its answers in an epoch. It returns that answer.
func refuseAsLost(r *Record, epoch Epoch, answers int) *Call {
	for i, c := range r.Calls {
		if c.Kind == "produce" && c.Client == "python" && c.Outcome == answered && c.Epoch == epoch.Opened.Epoch {
			if answers--; answers < 0 {
				r.Calls = slices.Insert(r.Calls, i, &Call{Kind: c.Kind, Client: c.Client, Plain: true, Then: c.Then, Arg: c.Arg, Start: c.Start, End: c.Start, Outcome: refused, Err: "sequence_lost"})
				return c
			}
		}
	}
	panic("the sample has too few answers")
}

func TestAProducerMayBeRefusedForAnAnnouncedLoss(t *testing.T) {
	r, n := sample("testdata/plain")
	refuseAsLost(r, r.Epochs[1], 0)
	for _, c := range judge(r, n).checks {
		if len(c.broken) > 0 {
			t.Errorf("%s was broken by %q", c.name, c.broken)
		}
	}
}

// garble and skip doctor what one plain door has shown.
func garble(client string) func(*Record, *notes) {
	return func(r *Record, _ *notes) {
		pick(r.Calls, func(c *Call) bool { return c.Client == client && len(c.Results) > 0 && len(c.Results[0].KVs) > 0 }).Results[0].KVs[0].Value = "x"
	}
}

func skip(client string) func(*Record, *notes) {
	return func(r *Record, _ *notes) {
		w := r.Watches[slices.IndexFunc(r.Watches, func(w *Watch) bool { return w.Client == client })]
		pick(r.Changes, func(c *Change) bool { return c.Watch == w.ID && len(c.Events) > 0 }).Events = nil
	}
}

var plainForgeries = []forgery{
	{"producers", "a copy applies again", func(r *Record, _ *notes) {
		c := reading(r, "adder", true)
		c.First, c.Results[0].Count = 0, c.Results[0].Count+1
	}},
	{"producers", "a write is lost", func(r *Record, _ *notes) { reading(r, "adder", false).Results[0].Count-- }},
	{"producers", "a duplicate names another first index", func(r *Record, _ *notes) { reading(r, "putter", true).Results[1].KVs[0].Mod++ }},
	{"producers", "a copy passes for another write", func(r *Record, _ *notes) {
		c := reading(r, "adder", true)
		c.Outcome, c.Err = refused, "sequence_reused"
	}},
	{"producers", "a refusal for a loss, after a roll call that lost nothing", func(r *Record, _ *notes) { refuseAsLost(r, r.Epochs[0], 0) }},
	{"producers", "a refusal for a loss, before it", func(r *Record, _ *notes) {
		i := slices.Index(r.Calls, refuseAsLost(r, r.Epochs[1], 0)) - 1
		r.Calls[i].End -= 10 * second
	}},
	{"producers", "a refusal for a loss, which a later write has made good", func(r *Record, _ *notes) { refuseAsLost(r, r.Epochs[1], 1) }},
	{"producers", "a refusal for a loss, of a write that still counts", func(r *Record, _ *notes) {
		first, last := refuseAsLost(r, r.Epochs[1], 0), int64(0)
		for _, c := range r.Calls[:slices.Index(r.Calls, first)] {
			if c.Kind == "produce" && c.Client == "python" && c.Outcome == answered {
				last = c.Results[0].Count
			}
		}
		shift := last + 1 - first.Results[0].Count
		for _, c := range r.Calls[slices.Index(r.Calls, first):] {
			if c.Kind == "produce" && c.Client == "python" && c.Outcome == answered {
				c.Results[0].Count += shift
			}
		}
	}},
	{"producers", "a roll call loses a write", unexcused},
	{"replies", "the HTTP API gives a wrong value", garble("http-r9")},
	{"replies", "Python gives a wrong value", garble("python")},
	{"replies", "C gives a wrong value", garble("c")},
	{"watches", "the HTTP API's skips", skip("http-r9")},
	{"watches", "Python's skips", skip("python")},
	{"watches", "C's skips", skip("c")},
}
