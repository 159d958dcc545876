package main

import (
	"fmt"
	"io"
	"os"
	"testing"
)

// story is a correct record of a group of one, with a reset at 50 s that loses "c".
type story struct {
	ops   map[string]*Op
	fault Fault
}

func newStory() *story {
	s := &story{fault: Fault{Name: "wipe", Begin: 40, End: 50, Epochs: [2]int{1, 1}, Silent: []int{1}, Stall: 15, Elections: 1, State: "doubt"}}
	s.ops = map[string]*Op{
		"put a":    {Kind: "put", Call: 1, Outcome: answered, Epoch: 1, Index: 2, Key: "k", Value: "a"},
		"refused":  {Kind: "put", Call: 2, Outcome: refused, Key: "k", Value: "x"},
		"unknown":  {Kind: "put", Call: 3, Outcome: unknown, Key: "k", Value: "u"},
		"cas b":    {Kind: "cas", Call: 4, Outcome: answered, Epoch: 1, Index: 4, Key: "k", Expect: "u", Found: "u", Value: "b", Won: true},
		"get b":    {Kind: "get", Call: 5, Outcome: answered, Epoch: 1, Index: 4, Key: "k", Found: "b"},
		"add 1":    {Kind: "add", Call: 6, Outcome: answered, Epoch: 1, Index: 5, Key: "n", Number: 1},
		"add 2":    {Kind: "add", Call: 7, Outcome: answered, Epoch: 1, Index: 6, Key: "n", Number: 2},
		"put c":    {Kind: "put", Call: 8, Outcome: answered, Epoch: 1, Index: 7, Key: "k", Found: "b", Value: "c"},
		"event a":  {Kind: "event", Call: 9, Epoch: 1, Index: 2, Key: "k", Value: "a"},
		"event u":  {Kind: "event", Call: 10, Epoch: 1, Index: 3, Key: "k", Found: "a", Value: "u"},
		"event b":  {Kind: "event", Call: 11, Epoch: 1, Index: 4, Key: "k", Found: "u", Value: "b"},
		"event c":  {Kind: "event", Call: 12, Epoch: 1, Index: 7, Key: "k", Found: "b", Value: "c"},
		"lease":    {Kind: "lease", Call: 13, Return: 19, Number: 5},
		"lock 1":   {Kind: "lock", Call: 20, Return: 22, Number: 1},
		"lock 2":   {Kind: "lock", Call: 23, Return: 24, Number: 2},
		"memory":   {Kind: "memory", Call: 25, Replica: 1, Number: 1e9, Bytes: 1e9},
		"leader 1": {Kind: "status", Call: 39.5, Replica: 1, State: "serving", Leader: "r1", Number: 1},
		"doubt":    {Kind: "status", Call: 45, Replica: 1, State: "doubt"},
		"leader 2": {Kind: "status", Call: 51, Replica: 1, State: "serving", Leader: "r2", Number: 2},
		"reset":    {Kind: "reset", Call: 51.5, Epoch: 2, Index: 100, Number: 6, State: "lossy", Restored: 6},
		"allowed":  {Kind: "trespass", Call: 26, Client: limited, Key: permitted, State: allowed},
		"denied":   {Kind: "trespass", Call: 27, Client: limited, Key: forbidden, State: denied},
		"put d":    {Kind: "put", Call: 52, Outcome: answered, Epoch: 2, Index: 101, Key: "k", Found: "b", Value: "d"},
		"hash 1":   {Kind: "hash", Call: 53, Replica: 1, Epoch: 2, Number: 101, Value: "h"},
		"hash 2":   {Kind: "hash", Call: 54, Replica: 1, Epoch: 2, Number: 101, Value: "h"},
	}
	return s
}

func (s *story) judge(out io.Writer) map[string]int {
	var ops []Op
	for _, op := range s.ops {
		if op.Return == 0 {
			op.Return = op.Call + 0.1
		}
		ops = append(ops, *op)
	}
	return judge(out, ops, []Fault{s.fault}, 1, 0).misses
}

func TestCorrectRecordPasses(t *testing.T) {
	if misses := newStory().judge(io.Discard); len(misses) > 0 {
		newStory().judge(os.Stdout)
		t.Fatal(misses)
	}
}

func TestDoctoredRecordsFail(t *testing.T) {
	for _, c := range []struct {
		name, check string
		doctor      func(*story)
	}{
		{"nothing answered", "empty", func(s *story) { clear(s.ops) }},
		{"stale read", "linearizable", func(s *story) { s.ops["get b"].Found = "a" }},
		{"lost write", "linearizable", func(s *story) { s.ops["put c"].Found = "u" }},
		{"vanished key", "linearizable", func(s *story) { s.ops["get b"].Found = "" }},
		{"cas wins wrongly", "linearizable", func(s *story) { s.ops["cas b"].Expect = "a" }},
		{"unknown write applied twice", "linearizable", func(s *story) { s.ops["get b"].Found = "u" }},
		{"garbage", "invented", func(s *story) { s.ops["put d"].Found = "?" }},
		{"refused write applied", "refusal", func(s *story) { s.ops["unknown"].Outcome = refused }},
		{"index falls", "stamps", func(s *story) { s.ops["get b"].Index = 3 }},
		{"index falls at a reset", "stamps", func(s *story) { s.ops["put d"].Index = 6 }},
		{"epoch falls", "stamps", func(s *story) { s.ops["add 1"].Epoch = 2 }},
		{"silent rollback", "linearizable", func(s *story) { s.ops["put d"].Epoch = 1 }},
		{"loss called lossless", "announced", func(s *story) { s.ops["reset"].State = "lossless" }},
		{"loss understated", "announced", func(s *story) { s.ops["put d"].Found = "a" }},
		{"restore from another moment", "restore", func(s *story) { s.ops["reset"].Restored = 2 }},
		{"trespass allowed", "rights", func(s *story) { s.ops["denied"].State = allowed }},
		{"revoked client served", "rights", func(s *story) { s.ops["allowed"].Client = revoked }},
		{"right withheld", "rights", func(s *story) { s.ops["allowed"].State = denied }},
		{"added twice", "once", func(s *story) { s.ops["add 2"].Number = 3 }},
		{"addition lost", "once", func(s *story) { s.ops["add 2"].Number = 1 }},
		{"event skipped", "watch", func(s *story) { delete(s.ops, "event b") }},
		{"events swapped", "watch", func(s *story) { s.ops["event u"].Call = 11.5 }},
		{"lease ends early", "lease", func(s *story) { s.ops["lease"].Return = 17 }},
		{"lease never ends", "lease", func(s *story) {
			s.ops["lease"].Return = 39
			for i := range 20 {
				name := fmt.Sprint("busy", i)
				s.ops[name] = &Op{Kind: "put", Call: float64(15 + i), Outcome: answered, Epoch: 1, Index: uint64(8 + i), Key: name, Value: name}
			}
		}},
		{"two holders", "lock", func(s *story) { s.ops["lock 2"].Call = 21 }},
		{"token repeats", "lock", func(s *story) { s.ops["lock 2"].Number = 1 }},
		{"hashes differ", "agree", func(s *story) { s.ops["hash 2"].Value = "g" }},
		{"memory grows", "memory", func(s *story) { s.ops["memory"].Number = 3e9 }},
		{"minority answers", "silent", func(s *story) { s.ops["put d"].Call = 46 }},
		{"slow recovery", "converge", func(s *story) { s.ops["hash 1"].Call, s.ops["hash 2"].Call = 81, 82 }},
		{"no recovery", "converge", func(s *story) { s.ops["doubt"].Call = 55; s.ops["memory"].Call = 60 }},
		{"answers but never serves", "converge", func(s *story) { s.ops["leader 2"].State = "repairing" }},
		{"needless epoch", "epochs", func(s *story) { s.fault.Epochs = [2]int{} }},
		{"long stall", "stall", func(s *story) { s.fault.Stall = 2 }},
		{"churn", "churn", func(s *story) { s.ops["doubt"].Leader = "r3" }},
		{"doubt unreported", "state", func(s *story) { delete(s.ops, "doubt") }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.doctor(s)
			if misses := s.judge(io.Discard); misses[c.check] == 0 {
				t.Errorf("want a miss of %q, got %v", c.check, misses)
			}
		})
	}
}
