package main

import (
	"slices"
	"strings"
)

// reading picks an answered write from before the old disks, by a producer whose name begins so.
func reading(r *Record, name string, duplicate bool) *Call {
	return pick(r.Calls, func(c *Call) bool {
		return strings.HasPrefix(c.firstKey(), produced+name) && c.Outcome == answered && c.Epoch < r.Epochs[1].Opened.Epoch && c.duplicate() == duplicate
	})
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
	{"producers", "a roll call loses a write", unexcused},
	{"replies", "the HTTP API gives a wrong value", garble("http-r9")},
	{"replies", "Python gives a wrong value", garble("python")},
	{"replies", "C gives a wrong value", garble("c")},
	{"watches", "the HTTP API's skips", skip("http-r9")},
	{"watches", "Python's skips", skip("python")},
	{"watches", "C's skips", skip("c")},
}
