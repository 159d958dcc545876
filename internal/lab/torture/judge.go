package torture

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Result is how a check came out.
type Result string

const (
	Held   Result = "held"
	Broken Result = "BROKEN"
	// Undecided means that the record was too thin or too hard. It fails the run.
	Undecided Result = "UNDECIDED"
	// Unseen means that the check needs a view that the run was never meant to
	// have, such as the memory of a replica on another machine.
	Unseen Result = "unseen"
)

// Verdict is the judgement on one promise.
type Verdict struct {
	Name, Promise string
	Result        Result
	// Checked counts the things examined, and Violations those found wrong.
	Checked, Violations int
	// Evidence describes the first few violations.
	Evidence []string `json:",omitempty"`
}

const evidenceKept = 5

func (v *Verdict) fail(format string, args ...any) {
	v.Violations++
	if len(v.Evidence) < evidenceKept {
		v.Evidence = append(v.Evidence, fmt.Sprintf(format, args...))
	}
}

func (v *Verdict) conclude() {
	switch {
	case v.Violations > 0:
		v.Result = Broken
	case v.Result != "":
	case v.Checked == 0:
		v.Result = Undecided
	default:
		v.Result = Held
	}
}

func (o *Op) String() string {
	text, _ := json.Marshal(o)
	return string(text)
}

var checks = []struct {
	name, promise string
	check         func(*Record, *Verdict)
}{
	{"one-group", "every answer comes from the group under test", checkOneGroup},
	{"linearizable", "each key is linearizable between resets, and across a roll call", checkLinearizable},
	{"durable", "no acknowledged write is lost without a new epoch, or to a minority", checkDurable},
	{"genuine", "no reply holds a value that nobody wrote", checkGenuine},
	{"epochs", "crashes and a corrupt minority open no epoch but a roll call's", checkEpochs},
	{"roll-calls", "a roll call opens an epoch, and takes a majority that has booted or is corrupt", checkRollCalls},
	{"client-stamps", "no client sees its epoch or index fall", checkClientStamps},
	{"real-time-stamps", "no reply is stamped below one that ended before it began", checkRealTimeStamps},
	{"adds", "an add applies exactly once", checkAdds},
	{"producers", "a producer's write applies once, however often it is sent", checkProducers},
	{"leases", "a lease lasts its TTL, and ends if it is not renewed", checkLeases},
	{"locks", "a lock has one holder, and its fencing tokens rise", checkLocks},
	{"watches", "a watch delivers every change once and in order", checkWatches},
	{"watch-lag", "a watch is at most 5 s behind, from 30 s after the last fault", checkWatchLag},
	{"answers", "every replica answers within 30 s of the last fault", checkAnswers},
	{"converges", "all replicas serve one state within 30 s of the last fault", checkConverges},
	{"bounded", "memory and disk stay within their bounds", checkBounded},
}

// Judgement is the verdict on each promise, and what the faults cost.
type Judgement struct {
	Verdicts []Verdict
	Measures Measures
}

// Judge checks a record against each promise and its scenario's expectations.
func Judge(r *Record) Judgement {
	j := Judgement{Measures: measure(r)}
	for _, c := range checks {
		v := Verdict{Name: c.name, Promise: c.promise}
		c.check(r, &v)
		v.conclude()
		j.Verdicts = append(j.Verdicts, v)
	}
	if want := r.Expect.LeaderChanges; want != nil {
		got := j.Measures.LeaderChanges
		j.Verdicts = append(j.Verdicts, finding("leader-changes", fmt.Sprintf("leader changes: at most %d", *want), got <= uint64(*want), "there were %d", got))
	}
	if want := r.Expect.Stall; want > 0 {
		got := j.Measures.LongestStall
		j.Verdicts = append(j.Verdicts, finding("stall", fmt.Sprintf("writes stall for at most %v", want), got <= want, "they stalled for %v", got))
	}
	if want := r.Expect.RepairBytes; want != nil {
		got := j.Measures.RepairBytes
		j.Verdicts = append(j.Verdicts, finding("repair-bytes", fmt.Sprintf("repair fetches at most %d bytes", *want), got <= *want, "it fetched %d", got))
	}
	j.Verdicts = append(j.Verdicts, r.Findings...)
	return j
}

// finding is the verdict on a single fact.
func finding(name, promise string, holds bool, format string, args ...any) Verdict {
	v := Verdict{Name: name, Promise: promise, Checked: 1}
	if !holds {
		v.fail(format, args...)
	}
	v.conclude()
	return v
}

// Passed reports that nothing was broken or left undecided.
func (j Judgement) Passed() bool {
	return !slices.ContainsFunc(j.Verdicts, func(v Verdict) bool { return v.Result == Broken || v.Result == Undecided })
}
