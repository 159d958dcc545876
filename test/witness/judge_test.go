package main

import (
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"
)

// samples are real records of short runs that held, each with the forgeries that are made of it.
var samples = map[string][]forgery{
	"testdata":           forgeries,         // a pause, a partition and a lossy reset
	"testdata/tls":       tlsForgeries,      // TLS and rights, giving up, and a restore
	"testdata/blackouts": blackoutForgeries, // one on sound disks, and one on old disks
	"testdata/plain":     plainForgeries,    // the same, with producers and the plain doors
	"testdata/audit":     trailForgeries,    // a lossy reset, with an audit trail
}

func sample(dir string) (*Record, *notes) {
	file := must(os.Open(dir + "/record.gz"))
	defer file.Close()
	return must(readRecord(must(gzip.NewReader(file)))), must(readNotes(string(must(os.ReadFile(dir + "/notes")))))
}

// pick returns the middle one of the items that match.
func pick[T any](items []T, match func(T) bool) T {
	items = slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !match(item) })
	return items[len(items)/2]
}

// call picks an answered call by its kind and, unless do is empty, its only operation.
func call(r *Record, kind, do string) *Call {
	return pick(r.Calls, func(c *Call) bool {
		return c.Outcome == answered && c.Kind == kind && !c.Failed && (do == "" || c.If == nil && len(c.Then) == 1 && c.Then[0].Do == do && len(c.Results[0].KVs) > 0)
	})
}

// revocation picks one whose effect a watch saw.
func revocation(r *Record) *Call {
	l := newLedger(r)
	return pick(r.Calls, func(c *Call) bool { return c.Kind == "revoke" && c.Outcome == answered && len(l.events(c.Index)) > 0 })
}

func change(r *Record) *Change {
	return pick(r.Changes, func(c *Change) bool { return len(c.Events) == 3 })
}

// outage makes a replica look dead from a moment on, and the run long enough for that to count.
func outage(r *Record, from Time) {
	r.Stopped += healWithin
	r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return c.Replica == 2 && c.End > from && c.wrote() })
	for _, s := range r.Statuses {
		if s.Replica == 2 && s.Seen > from {
			s.State = "repairing"
		}
	}
}

// A forgery doctors a record so that a check must fail.
type forgery struct {
	check, name string
	doctor      func(*Record, *notes)
}

var forgeries = []forgery{
	{"stamps", "an index falls", func(r *Record, _ *notes) { call(r, "renew", "").Index -= 500 }},
	{"stamps", "an epoch falls", func(r *Record, _ *notes) { call(r, "audit", "").Epoch = 1 }},
	{"replies", "a wrong value", func(r *Record, _ *notes) { call(r, "kv", "get").Results[0].KVs[0].Value = "x" }},
	{"replies", "a deletion miscounts", func(r *Record, _ *notes) { call(r, "kv", "delete").Results[0].Count++ }},
	{"replies", "a guard is ignored", func(r *Record, _ *notes) {
		pick(r.Calls, func(c *Call) bool {
			return c.Outcome == answered && c.Kind == "kv" && c.If != nil && c.If.Below > 0 && !c.Failed
		}).If.Below = 1
	}},
	{"replies", "half a transaction", func(r *Record, _ *notes) {
		index := change(r).Index
		for _, c := range r.Changes {
			if c.Index == index && len(c.Events) > 0 {
				c.Events = c.Events[:1]
			}
		}
	}},
	{"coverage", "the watches see nothing", func(r *Record, _ *notes) { r.Changes = nil }},
	{"causes", "a refused write happens", func(r *Record, _ *notes) { call(r, "kv", "put").Outcome = refused }},
	{"causes", "two writes at one index", func(r *Record, _ *notes) { call(r, "receipt", "").Index = call(r, "kv", "put").Index }},
	{"porcupine", "a stale read with a fresh stamp", func(r *Record, _ *notes) {
		c := pick(r.Calls, func(c *Call) bool {
			return c.Outcome == answered && c.Epoch == 1 && c.Kind == "kv" && c.Then[0].Do == "get" && strings.HasSuffix(c.Then[0].Key, "/a")
		})
		c.Start, c.End = c.Start+5*second, c.End+5*second
	}},
	{"watches", "one skips", func(r *Record, _ *notes) { c := change(r); c.Events = nil }},
	{"watches", "one repeats", func(r *Record, _ *notes) {
		r.Changes = slices.Insert(r.Changes, slices.Index(r.Changes, change(r)), change(r))
	}},
	{"watches", "a wrong previous value", func(r *Record, _ *notes) { change(r).Events[0].Old.Value = "x" }},
	{"watch-ends", "one falls silent", func(r *Record, _ *notes) { r.LastWrite += 1000 }},
	{"durable", "a write vanishes", func(r *Record, _ *notes) { page := &call(r, "audit", "").Results[0]; page.KVs = page.KVs[1:] }},
	{"durable", "an epoch understates its loss", func(r *Record, _ *notes) { r.Epochs[0].Previous.Index = r.Epochs[0].Opened.Index - 1 }},
	{"faithful", "a failed transaction takes effect", func(r *Record, _ *notes) {
		pick(r.Calls, func(c *Call) bool { return c.Kind == "receipt" && c.wrote() && c.Epoch > 1 }).Failed = true
	}},
	{"salvage", "an epoch loses what had survived", func(_ *Record, n *notes) { delete(n.faults[1].limits, "loses") }},
	{"epochs", "no record", func(r *Record, _ *notes) { r.Epochs = nil }},
	{"epochs", "a loss is denied", func(r *Record, _ *notes) { r.Epochs[0].Lossy = false }},
	{"epochs", "another state than the record's", func(r *Record, _ *notes) { r.Epochs[0].Previous.Index += 100 }},
	{"epochs", "a key vanishes where the watches saw all", func(r *Record, _ *notes) {
		e := r.Epochs[0]
		r.Changes = slices.DeleteFunc(r.Changes, func(c *Change) bool { return c.Epoch < e.Opened.Epoch && c.Index > e.Previous.Index })
		r.Changes = append(r.Changes, &Change{Watch: r.Changes[0].Watch, Stamp: e.Previous})
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return c.Epoch < e.Opened.Epoch && c.Index > e.Previous.Index })
		r.Watches = slices.DeleteFunc(r.Watches, func(w *Watch) bool { return w.Epoch < e.Opened.Epoch && w.Index > e.Previous.Index })
		for _, w := range r.Watches {
			if w.Epoch == e.Opened.Epoch {
				w.KVs = slices.DeleteFunc(w.KVs, func(kv KV) bool { return kv.Key == watched+"1/n" })
			}
		}
	}},
	{"compaction", "it is undone", func(r *Record, _ *notes) { c := call(r, "compact", ""); c.Arg = c.Index }},
	{"lease-keeps", "a lease ends early", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Kind == "renew" {
				c.Number++
			}
		}
	}},
	{"lease-keeps", "a lease ends early, and its only revocation finds none", func(r *Record, _ *notes) {
		c := revocation(r)
		c.Outcome, c.Err, c.Stamp = refused, "etcdserver: requested lease not found", Stamp{}
	}},
	{"lease-keeps", "a lease ends early, before a revocation that was in doubt", func(r *Record, _ *notes) {
		c := revocation(r)
		c.Outcome, c.Doubted, c.Stamp, c.Start, c.End = refused, true, Stamp{}, c.End, c.End+1
	}},
	{"lease-ends", "a lease ends late", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Kind == "grant" {
				c.Start, c.End = c.Start-5*second, c.End-5*second
			}
		}
	}},
	{"locks", "a waiter is told that it won", func(r *Record, _ *notes) { call(r, "fenced", "").Results[0].KVs[0].Created = 1 }},
	{"locks", "a token falls", func(r *Record, _ *notes) { call(r, "fenced", "").Arg = 1 }},
	{"agreement", "hashes differ", func(r *Record, _ *notes) { call(r, "hash", "").Number++ }},
	{"agreement", "digests differ", func(r *Record, _ *notes) {
		s := *pick(r.Statuses, func(s *Status) bool { return s.State == "serving" })
		s.Digest = "x"
		r.Statuses = append(r.Statuses, &s)
	}},
	{"service", "a replica never answers again", func(r *Record, n *notes) { outage(r, n.faults[1].end) }},
	{"healing", "a replica heals and relapses", func(r *Record, _ *notes) { outage(r, r.Stopped-2*second) }},
	{"silence", "a replica answers though cut off", func(_ *Record, n *notes) { n.faults[1].muted = []int{1} }},
	{"resets", "an epoch without cause", func(_ *Record, n *notes) { delete(n.faults[1].limits, "epochs") }},
	{"stalls", "writes stall", func(r *Record, n *notes) {
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return n.faults[0].begin < c.End && c.End < n.faults[0].end })
	}},
	{"churn", "the leader changes back and forth", func(r *Record, n *notes) {
		pick(r.Statuses, func(s *Status) bool {
			return s.State == "serving" && n.faults[0].end < s.Seen && s.Seen < n.faults[1].begin
		}).Leader = "r0"
	}},
	{"bounds", "memory grows", func(_ *Record, n *notes) { n.memory *= 10 }},
}

func TestSamplesHoldAndEveryCheckHasAForgery(t *testing.T) {
	tried, forged := map[string]int{}, map[string]bool{}
	for dir, forgeries := range samples {
		for _, c := range judge(sample(dir)).checks {
			if tried[c.name] += c.tried; len(c.broken) > 0 {
				t.Errorf("%s: %s was broken by %q", dir, c.name, c.broken)
			}
		}
		for _, f := range forgeries {
			forged[f.check] = true
		}
	}
	for name, times := range tried {
		if times == 0 {
			t.Errorf("no sample tries %s", name)
		}
		if !forged[name] {
			t.Errorf("nothing shows that %s can fail", name)
		}
	}
}

func TestForgeriesAreCaught(t *testing.T) {
	for dir, forgeries := range samples {
		for _, f := range forgeries {
			t.Run(f.check+"/"+f.name, func(t *testing.T) {
				t.Parallel()
				r, n := sample(dir)
				f.doctor(r, n)
				if !slices.ContainsFunc(judge(r, n).checks, func(c *check) bool { return c.name == f.check && len(c.broken) > 0 }) {
					t.Error("the check held")
				}
			})
		}
	}
}
