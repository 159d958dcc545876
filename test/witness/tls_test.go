package main

import (
	"cmp"
	"slices"
	"strings"
)

// The faults of testdata/tls, in order. Each opens one epoch.
const giveUp, restore = 0, 1

func attempt(r *Record, client, key, outcome string) *Attempt {
	return pick(r.Attempts, func(a *Attempt) bool { return a.Client == client && a.Key == key && a.Outcome == outcome })
}

// editEpoch changes every copy of the record of the epoch that a fault opened.
func editEpoch(r *Record, fault int, edit func(*Epoch)) {
	opened := r.Epochs[fault].Opened
	for _, epochs := range [][]Epoch{r.Epochs, r.Announced} {
		for i := range epochs {
			if epochs[i].Opened == opened {
				edit(&epochs[i])
			}
		}
	}
}

// reread picks a reading of a receipt from the first epoch that was still there in a given one.
func reread(r *Record, epoch int64) *Call {
	return pick(r.Calls, func(c *Call) bool {
		return c.Kind == "reread" && c.Epoch == epoch && len(c.Results[0].KVs) > 0 && c.Results[0].KVs[0].Mod < r.Epochs[giveUp].Opened.Index
	})
}

// writer returns the call that wrote the receipt that was read.
func writer(r *Record, read *Call) *Call {
	return pick(r.Calls, func(c *Call) bool { return c.Kind == "receipt" && c.firstKey() == read.firstKey() })
}

// secondAdd picks an addition that follows another to the same counter in the same epoch.
func secondAdd(r *Record) *Call {
	return pick(r.Calls, func(c *Call) bool {
		return c.Kind == "kv" && c.Then[0].Do == "add" && c.Outcome == answered && c.Results[0].Count > 1 &&
			slices.ContainsFunc(r.Calls, func(b *Call) bool { return b.firstKey() == c.firstKey() && b.Epoch == c.Epoch && b.Index < c.Index })
	})
}

// prolong continues the run by 35 s, and lets replica 1 say once, after 31 of them, that it is not serving.
func prolong(r *Record) {
	end, later := r.Stopped, 35*second
	for _, s := range r.Statuses {
		if moved := *s; s.Seen > end-4*second {
			moved.Seen += later
			r.Statuses = append(r.Statuses, &moved)
		}
	}
	for _, c := range r.Calls {
		if moved := *c; c.Kind == "hash" && c.Start > end-4*second {
			moved.Start, moved.End = c.Start+later, c.End+later
			r.Calls = append(r.Calls, &moved)
		}
	}
	r.Stopped += later
	r.Statuses = append(r.Statuses, &Status{Replica: 1, Seen: end + 31*second, State: "catching-up"})
	slices.SortFunc(r.Statuses, func(a, b *Status) int { return cmp.Compare(a.Seen, b.Seen) })
}

// misread repeats the first reading of a receipt in an epoch, with another key and result.
func misread(r *Record, epoch int64, key string, kvs ...KV) {
	c := *r.Calls[slices.IndexFunc(r.Calls, func(c *Call) bool { return c.Kind == "reread" && c.Epoch == epoch })]
	c.Then, c.Results = []Op{{Do: "get", Span: Span{Key: key}}}, []Result{{KVs: kvs}}
	r.Calls = append(r.Calls, &c)
}

// givenUp picks a receipt that was acknowledged and then given up.
func givenUp(r *Record) KV {
	e := r.Epochs[giveUp]
	c := pick(r.Calls, func(c *Call) bool {
		return c.Kind == "receipt" && c.wrote() && e.Previous.Index < c.Index && c.Index < e.Opened.Index &&
			slices.ContainsFunc(r.Calls, func(b *Call) bool {
				return b.Kind == "reread" && b.Epoch == e.Opened.Epoch && b.Index <= r.Epochs[restore].Restored.Index && b.firstKey() == c.firstKey()
			})
	})
	return KV{Key: c.firstKey(), Value: c.Then[0].Value, Created: c.Index, Mod: c.Index, Version: 1}
}

// show makes every reading of a receipt in an epoch find it.
func show(r *Record, epoch int64, kv KV) {
	for _, c := range r.Calls {
		if c.Kind == "reread" && c.Epoch == epoch && c.firstKey() == kv.Key {
			c.Results[0].KVs = []KV{kv}
		}
	}
}

// unwatch ends the watches of the first epoch just before its last guarded transaction that held, and returns that.
func unwatch(r *Record) (last *Call) {
	for _, c := range r.Calls {
		if c.Kind == "kv" && c.Epoch == 1 && c.If != nil && c.If.Below > 0 && !c.Failed && len(c.Results[0].KVs) > 0 && (last == nil || c.Index > last.Index) {
			last = c
		}
	}
	r.Changes = slices.DeleteFunc(r.Changes, func(c *Change) bool { return c.Epoch == 1 && c.Index >= last.Index })
	return last
}

var tlsForgeries = []forgery{
	{"activity", "nothing is answered", func(r *Record, _ *notes) { r.Calls, r.Changes, r.Watches = nil, nil, nil }},
	{"stamps", "the first reply has no index", func(r *Record, _ *notes) {
		slices.MinFunc(r.Calls, func(a, b *Call) int { return cmp.Compare(a.End, b.End) }).Index = 0
	}},
	{"porcupine", "a new group already has a key", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			for i, op := range c.ran() {
				if c.Epoch == 1 && i < len(c.Results) && strings.HasPrefix(op.Key, watched+"0/") && (op.End != "" || permanent(op.Key)) &&
					(len(c.Results[i].KVs) == 0 || !permanent(c.Results[i].KVs[0].Key)) {
					c.Results[i].KVs = []KV{{Key: watched + "0/a", Value: "x"}}
				}
			}
		}
	}},
	{"genuine", "a value that nobody wrote", func(r *Record, _ *notes) { reread(r, 1).Results[0].KVs[0].Value = "x" }},
	{"genuine", "a refused write is read", func(r *Record, _ *notes) { writer(r, reread(r, 1)).Outcome = refused }},
	{"genuine", "a failed transaction is read", func(r *Record, _ *notes) { writer(r, reread(r, 1)).Failed = true }},
	{"genuine", "a value is read before it is written", func(r *Record, _ *notes) { c := reread(r, 1); writer(r, c).Start = c.End + 1 }},
	{"announced", "a resting key vanishes", func(r *Record, _ *notes) { reread(r, 1).Results[0].KVs = nil }},
	{"announced", "a loss is called lossless", func(r *Record, _ *notes) { editEpoch(r, giveUp, func(e *Epoch) { e.Lossy = false }) }},
	{"announced", "only a later epoch covers a loss", func(r *Record, _ *notes) { reread(r, r.Epochs[giveUp].Opened.Epoch).Results[0].KVs = nil }},
	{"announced", "a loss is admitted only later", func(r *Record, _ *notes) {
		r.Announced[slices.IndexFunc(r.Announced, func(e Epoch) bool { return e.Opened == r.Epochs[giveUp].Opened })].Lossy = false
	}},
	{"announced", "a long-abandoned write replaces later ones", func(r *Record, _ *notes) {
		c := reread(r, r.Epochs[giveUp].Opened.Epoch)
		late := *writer(r, c)
		late.Then, late.If = []Op{{Do: "put", Span: late.Then[0].Span, Value: "late"}}, nil
		late.Outcome, late.Stamp, late.Results, late.Start, late.End = unknown, Stamp{}, nil, late.Start-40*second, late.Start-39*second
		r.Calls = append(r.Calls, &late)
		kv := c.Results[0].KVs[0]
		kv.Value, kv.Mod = "late", kv.Mod+1
		show(r, c.Epoch, kv)
	}},
	{"steady", "a key that was given up comes and goes", func(r *Record, _ *notes) {
		kv := givenUp(r)
		misread(r, r.Epochs[giveUp].Opened.Epoch, kv.Key, kv)
	}},
	{"guards", "one holds wrongly where no watch reached", func(r *Record, _ *notes) { unwatch(r).If.Below = 1 }},
	{"guards", "one holds on another value", func(r *Record, _ *notes) {
		c := pick(r.Calls, func(c *Call) bool { return c.Kind == "kv" && c.If == nil && c.wrote() && permanent(c.firstKey()) })
		c.If = &Guard{Span: c.Then[0].Span, Value: "x"}
	}},
	{"announced", "a cold key has an older value", func(r *Record, _ *notes) {
		c := reread(r, 1)
		w := writer(r, c)
		older := *w
		older.Then, older.Outcome, older.Stamp = []Op{{Do: "put", Span: Span{Key: cold}, Value: "older"}}, unknown, Stamp{}
		w.Kind, older.Kind, w.Then[0].Key, c.Then[0].Key = "cold", "cold", cold, cold
		c.Results[0].KVs = []KV{{Key: cold, Value: "older", Mod: w.Index - 1, Version: 1}}
		r.Calls = append(r.Calls, &older)
	}},
	{"guards", "one fails wrongly", func(r *Record, _ *notes) {
		c := pick(r.Calls, func(c *Call) bool { return c.Kind == "kv" && c.Failed && c.If.Below > 0 })
		c.If.Below = c.Index + 1
	}},
	{"restores", "it lacks a key that an earlier epoch had kept", func(r *Record, _ *notes) { show(r, r.Epochs[giveUp].Opened.Epoch, givenUp(r)) }},
	{"restores", "it has a key that was gone before the backup", func(r *Record, _ *notes) {
		kv, epoch := givenUp(r), r.Epochs[restore].Opened.Epoch
		show(r, epoch, kv)
		misread(r, epoch, kv.Key, kv)
		page := &call(r, "audit", "").Results[0]
		page.KVs = append(page.KVs, kv)
	}},
	{"restores", "a watched key is missing", func(r *Record, _ *notes) {
		for _, w := range r.Watches {
			if w.Index == r.Epochs[restore].Opened.Index {
				w.KVs = w.KVs[1:]
			}
		}
	}},
	{"lease-times", "a late lease is lost with its epoch", func(r *Record, _ *notes) {
		l := newLedger(r)
		kv := pick(l.list(prefix(leased), l.stretches[0].to, nil), func(kv KV) bool { return l.get(kv.Key, r.Epochs[giveUp].Opened.Index) == KV{} })
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return c.Arg == kv.Lease && c.Kind != "grant" })
		c := pick(r.Calls, func(c *Call) bool { return c.Kind == "grant" && c.Arg == kv.Lease })
		c.Start, c.End, c.Index = c.Start-70*second, c.End-70*second, 1
	}},
	{"converges", "hashes take over half a second", func(r *Record, n *notes) {
		for _, c := range r.Calls {
			if c.Kind == "hash" && c.Replica == 2 && c.Start > n.faults[restore].end {
				c.End += second
			}
		}
	}},
	{"restores", "the backup is of an earlier moment", func(r *Record, _ *notes) { editEpoch(r, restore, func(e *Epoch) { e.Restored.Index -= 100 }) }},
	{"restores", "the backup is of a later moment", func(r *Record, _ *notes) { editEpoch(r, restore, func(e *Epoch) { e.Restored.Index += 100 }) }},
	{"restores", "a resting key is missing", func(r *Record, _ *notes) { reread(r, r.Epochs[restore].Opened.Epoch).Results[0].KVs = nil }},
	{"restores", "a watched key differs", func(r *Record, _ *notes) {
		for _, w := range r.Watches {
			if w.Index == r.Epochs[restore].Opened.Index {
				w.KVs[0].Version++
			}
		}
	}},
	{"restores", "it is incomplete", func(r *Record, _ *notes) { editEpoch(r, restore, func(e *Epoch) { e.Restored = Stamp{} }) }},
	{"restores", "nobody asked for it", func(_ *Record, n *notes) { delete(n.faults[restore].limits, "restores") }},
	{"salvage", "a restore hides an earlier loss", func(_ *Record, n *notes) { delete(n.faults[giveUp].limits, "loses") }},
	{"exports", "a write is not exported", func(r *Record, n *notes) {
		from, opened := r.Epochs[giveUp].Previous.Index, r.Epochs[giveUp].Opened.Index
		lost := pick(r.Calls, func(c *Call) bool { return c.Kind == "receipt" && c.wrote() && from < c.Index && c.Index < opened })
		delete(n.faults[giveUp].exported, lost.firstKey())
	}},
	{"rights", "a forbidden request is answered", func(r *Record, _ *notes) { attempt(r, limited, forbidden, refused).Outcome = answered }},
	{"rights", "a revoked client is answered", func(r *Record, _ *notes) { attempt(r, revoked, permitted, refused).Outcome = answered }},
	{"rights", "a right is withheld", func(r *Record, _ *notes) { attempt(r, limited, permitted, answered).Outcome = refused }},
	{"rights", "the limited client never gets through", func(r *Record, _ *notes) {
		r.Attempts = slices.DeleteFunc(r.Attempts, func(a *Attempt) bool { return a.Outcome == answered })
	}},
	{"counters", "an addition counts twice", func(r *Record, _ *notes) {
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return c.Outcome == unknown })
		secondAdd(r).Results[0].Count++
	}},
	{"counters", "an addition is lost", func(r *Record, _ *notes) { secondAdd(r).Results[0].Count-- }},
	{"lease-times", "a shorter TTL is granted", func(r *Record, _ *notes) { call(r, "grant", "").Number-- }},
	{"lease-times", "a lease ends late", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Kind == "grant" {
				c.Start, c.End = c.Start-4*second, c.End-4*second
			}
		}
	}},
	{"holds", "two hold the lock", func(r *Record, _ *notes) { r.Holds[0].End = r.Holds[1].Start + 1 }},
	{"holds", "a token repeats", func(r *Record, _ *notes) { r.Holds[1].Token = r.Holds[0].Token }},
	{"resident", "memory grows", func(r *Record, _ *notes) { r.Memories[0].Resident = 600 << 20 }},
	{"resident", "memory passes the limit that was given", func(_ *Record, n *notes) { n.maxResident = 1 << 20 }},
	{"silence", "a roaming client is answered in doubt", func(r *Record, n *notes) {
		c := pick(r.Calls, func(c *Call) bool { return c.Replica == 0 && c.Outcome == answered })
		c.Start, c.End = n.faults[giveUp].mute+second, n.faults[giveUp].mute+2*second
	}},
	{"states", "doubt is not reported", func(r *Record, _ *notes) {
		r.Statuses = slices.DeleteFunc(r.Statuses, func(s *Status) bool { return s.State == "doubt" })
	}},
	{"resets", "the group never gives up", func(r *Record, _ *notes) {
		for _, c := range r.Calls {
			if c.Epoch == r.Epochs[giveUp].Opened.Epoch {
				c.Epoch = 1
			}
		}
	}},
	{"converges", "a replica leaves serving for a moment, after 30 s", func(r *Record, _ *notes) { prolong(r) }},
	{"converges", "one replica never gives its hash", func(r *Record, n *notes) {
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return c.Kind == "hash" && c.Replica == 2 && c.End > n.faults[restore].begin })
	}},
	{"converges", "a replica answers but never serves", func(r *Record, n *notes) {
		for _, s := range r.Statuses {
			if s.Replica == 2 && s.Seen > n.faults[restore].begin {
				s.State = "repairing"
			}
		}
	}},
	{"stalls", "a stall runs on into the next fault", func(r *Record, n *notes) {
		next := n.faults[restore].begin
		n.faults[giveUp].limits["stall"] = 19 // the real stall was 16.3 s
		r.Calls = slices.DeleteFunc(r.Calls, func(c *Call) bool { return next-second < c.End && c.End < next+19*second })
	}},
	{"churn", "replicas that do not serve change their leader", func(r *Record, n *notes) {
		f := n.faults[giveUp]
		f.limits["leaders"] = 3
		for _, s := range r.Statuses {
			if s.State == "doubt" {
				s.Leader = []string{"r6", "r7"}[s.Seen/second%2]
			}
		}
	}},
}
