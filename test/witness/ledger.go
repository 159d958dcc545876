package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strconv"
)

// A ledger is the history of the watched keys, put together from all watches but the plain ones. It is not trusted:
// each of its revisions must follow from a call, and every reply and every watch must agree with it.
type ledger struct {
	changes   map[int64]*Change // the first sight of each revision
	indexes   []int64
	stretches []stretch
	keys      []string
	versions  map[string][]version
}

// A stretch is history without a gap: a read, and watches from there.
type stretch struct {
	*Watch
	to int64
}

type version struct {
	from int64
	KV
}

func newLedger(r *Record) *ledger {
	l := &ledger{changes: map[int64]*Change{}, versions: map[string][]version{}}
	reached := map[int64]int64{}
	whole, plain := []*Watch(nil), map[int64]bool{}
	for _, w := range r.Watches {
		if plain[w.ID] = w.Plain; !w.Plain {
			whole = append(whole, w)
		}
	}
	for _, c := range r.Changes {
		if plain[c.Watch] {
			continue
		}
		reached[c.Watch] = max(reached[c.Watch], c.Index)
		if len(c.Events) > 0 && l.changes[c.Index] == nil {
			l.changes[c.Index] = c
		}
	}
	l.indexes = slices.Sorted(maps.Keys(l.changes))
	for _, w := range slices.SortedFunc(slices.Values(whole), func(a, b *Watch) int { return cmp.Compare(a.Index, b.Index) }) {
		if n := len(l.stretches); n == 0 || w.Index > l.stretches[n-1].to {
			l.stretches = append(l.stretches, stretch{w, w.Index})
		}
		last := &l.stretches[len(l.stretches)-1]
		last.to = max(last.to, reached[w.ID])
	}
	for _, s := range l.stretches {
		for key, versions := range l.versions {
			l.versions[key] = append(versions, version{from: s.Index})
		}
		for _, kv := range s.KVs {
			l.versions[kv.Key] = append(l.versions[kv.Key], version{s.Index, kv})
		}
		for _, index := range l.between(s.Index, s.to) {
			for _, e := range l.changes[index].Events {
				l.versions[e.New.Key] = append(l.versions[e.New.Key], version{index, e.New})
			}
		}
	}
	l.keys = slices.Sorted(maps.Keys(l.versions))
	return l
}

// between returns the revisions above from, up to and with to.
func (l *ledger) between(from, to int64) []int64 {
	i, _ := slices.BinarySearch(l.indexes, from+1)
	j, _ := slices.BinarySearch(l.indexes, to+1)
	return l.indexes[i:max(i, j)]
}

func (l *ledger) covers(index int64) bool {
	return slices.ContainsFunc(l.stretches, func(s stretch) bool { return s.Index <= index && index <= s.to })
}

// get returns a key as it was at an index, or the zero KV.
func (l *ledger) get(key string, index int64) KV {
	versions := l.versions[key]
	if i := sort.Search(len(versions), func(i int) bool { return versions[i].from > index }); i > 0 && versions[i-1].Version > 0 {
		return versions[i-1].KV
	}
	return KV{}
}

// list returns a span as it was at an index, with some more events on top.
func (l *ledger) list(span Span, index int64, more []Event) (kvs []KV) {
	for i, _ := slices.BinarySearch(l.keys, span.Key); i < len(l.keys) && span.has(l.keys[i]); i++ {
		kv := l.get(l.keys[i], index)
		for _, e := range more {
			if e.New.Key == l.keys[i] {
				kv = e.New
			}
		}
		if kv.Version > 0 {
			kvs = append(kvs, kv)
		}
	}
	return kvs
}

// run is the model of etcd: what a call must answer and change, if it meets the state at an index.
func (l *ledger) run(c *Call, index int64) (failed bool, results []Result, events []Event) {
	ops := c.Then
	if g := c.If; g != nil {
		if failed = g.fails(l.list(g.Span, index, nil)); failed {
			ops = c.Else
		}
	}
	for _, op := range ops {
		r := Result{KVs: l.list(op.Span, cmp.Or(op.At, index), events)}
		switch op.Do {
		case "get":
			if op.Descending {
				slices.Reverse(r.KVs)
			}
			if r.More = op.Limit > 0 && int(op.Limit) < len(r.KVs); r.More {
				r.KVs = r.KVs[:op.Limit]
			}
		case "count":
			r = Result{Count: int64(len(r.KVs))}
		case "delete":
			r.Count = int64(len(r.KVs))
			for _, old := range r.KVs {
				events = append(events, Event{KV{Key: old.Key, Mod: index + 1}, old})
			}
		case "put", "add":
			old := l.get(op.Key, index)
			if op.Do == "add" {
				sum, _ := strconv.ParseInt(old.Value, 10, 64)
				r, op.Value = Result{Count: sum + 1}, strconv.FormatInt(sum+1, 10)
			}
			events = append(events, Event{KV{op.Key, op.Value, cmp.Or(old.Created, index+1), index + 1, old.Version + 1, op.Lease}, old})
		}
		results = append(results, r)
	}
	return failed, results, events
}

// events returns what changed at an index.
func (l *ledger) events(index int64) []Event {
	if c := l.changes[index]; c != nil {
		return c.Events
	}
	return nil
}
