package main

import (
	"slices"
	"time"
)

// audited picks the record of a put that was answered after the reset.
func audited(r *Record) *Audited {
	put := pick(r.Calls, func(c *Call) bool {
		return c.Kind == "kv" && c.Epoch > 1 && c.wrote() && len(c.Then) == 1 && c.Then[0].Do == "put"
	})
	return pick(r.Trail, func(a *Audited) bool { return a.Index == put.Index })
}

var trailForgeries = []forgery{
	{"trail", "a record is missing", func(r *Record, _ *notes) { audited(r).Key = "" }},
	{"trail", "a record is repeated", func(r *Record, _ *notes) { r.Trail = append(r.Trail, audited(r)) }},
	{"trail", "a wrong value", func(r *Record, _ *notes) { audited(r).Old = AuditedValue{"x", 1} }},
	{"trail", "a wrong author", func(r *Record, _ *notes) { audited(r).Name = "x" }},
	{"trail", "a wrong time", func(r *Record, _ *notes) { audited(r).Latest = time.Time{} }},
	{"trail", "a loss is not shown", func(r *Record, _ *notes) {
		r.Trail = slices.DeleteFunc(r.Trail, func(a *Audited) bool { return a.Kind == "lost" })
	}},
}
