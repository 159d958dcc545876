package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Audited is a line that "keelhaul audit --json" prints of the watched keys, after the run.
type Audited struct {
	Kind, Name, Address, Key string
	Stamp
	Old, New         AuditedValue
	Earliest, Latest time.Time
}

// AuditedValue is the head of a value, and the size of the whole.
type AuditedValue struct {
	Value string
	Size  int
}

func (a AuditedValue) is(abridged string) bool {
	if a.Size > len(a.Value) {
		return strings.HasPrefix(abridged, fmt.Sprint(a.Size, "#"))
	}
	return abridge([]byte(a.Value)) == abridged
}

// during reports whether the record's time meets a span.
func (a *Audited) during(from, to Time) bool {
	return Time(a.Earliest.UnixMicro()) <= to+skew && from-skew <= Time(a.Latest.UnixMicro())
}

func (a *Audited) shows(e Event) bool {
	return a.Key == e.New.Key && (a.Kind == "put") == (e.New.Version > 0) && a.Old.is(e.Old.Value) && a.New.is(e.New.Value)
}

// trail holds the audit trail against the ledger, and against the calls. All of those come from one address, under one name.
func (v *verdict) trail() {
	check := v.check("trail", "the audit trail has each change once, with its values, time and author, or says that its time is incomplete")
	if len(v.Trail) == 0 {
		return
	}
	records, gaps, author := map[int64][]*Audited{}, []*Audited(nil), new(Audited)
	for _, a := range v.Trail {
		switch {
		case a.Key != "":
			records[a.Index] = append(records[a.Index], a)
			check.that(v.changes[a.Index] != nil || !v.covers(a.Index-1) || !v.covers(a.Index), "nothing changed at %v", *a)
		case a.Kind == "enable":
			author = a
		case a.Kind == "lost" || a.Kind == "roll_call":
			gaps = append(gaps, a)
		}
	}
	for index, got := range records {
		if events := slices.Clone(v.events(index)); len(events) > 0 {
			slices.SortFunc(got, func(a, b *Audited) int { return cmp.Compare(a.Key, b.Key) })
			slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.New.Key, b.New.Key) })
			check.that(slices.EqualFunc(got, events, (*Audited).shows), "%v has %d records, from %v", events, len(got), *got[0])
		}
	}
	// A gap excuses a missing record only if an epoch was entitled to lose its change.
	lost := func(s Stamp, from, to Time) bool {
		return v.announced("", s) && slices.ContainsFunc(gaps, func(a *Audited) bool { return a.during(from, to) })
	}
	for _, c := range v.changes {
		check.that(records[c.Index] != nil || lost(c.Stamp, 0, v.madeBy(c)), "no record of %v", *c)
	}
	for _, c := range v.answered {
		if c.Kind != "kv" || !c.wrote() {
			continue
		}
		check.that(records[c.Index] != nil || lost(c.Stamp, c.Start, c.End), "no record of %v", c)
		for _, a := range records[c.Index] {
			check.that(a.during(c.Start, c.End) && a.Name == author.Name && a.Address == author.Address, "%v for %v", *a, c)
		}
	}
}
