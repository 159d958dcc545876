package main

import (
	"fmt"
	"math"
	"slices"
	"text/tabwriter"
)

const (
	recovery = 30  // seconds from the end of a fault until all replicas agree
	skew     = 0.5 // seconds by which a fault may begin late or end early
)

// faults judges the time from each fault to the next, and prints a row for it.
func (j *jury) faults(faults []Fault) {
	var writes []Op
	for _, op := range j.ops {
		if op.wrote() {
			writes = append(writes, op)
		}
	}
	finish := j.ops[len(j.ops)-1].Return
	whole := j.whole()
	table := tabwriter.NewWriter(j.out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "fault\tat\trequests/s before\treplicas hit\tlongest stall\tservice after\tall agree after\tleaders\tepochs\tpeak MB")
	known, leader := writes[0].Epoch, ""
	for i, f := range faults {
		next := finish
		if i+1 < len(faults) {
			next = faults[i+1].Begin
		}
		if i == 0 && last(writes, f.Begin).Epoch > known {
			j.miss("epochs", "a new epoch before any fault")
		}
		var epochs, elections int
		var peak int64
		var stateSeen bool
		hit, views := map[int]bool{}, make([]string, j.seats+1)
		troubled := f.End
		for _, op := range j.ops[position(j.ops, f.Begin-1):position(j.ops, next)] {
			during := op.Call > f.Begin+skew && op.Return < f.End-skew
			if op.Outcome == answered && op.Epoch > known {
				known = op.Epoch
				epochs++
			}
			if during && (op.Outcome == answered || op.Kind == "hash") && (slices.Contains(f.Silent, op.Replica) || len(f.Silent) == j.seats) {
				j.miss("silent", "%s: %v", f.Name, op)
			}
			if op.Kind == "memory" {
				peak = max(peak, op.Number)
			}
			if op.Kind != "status" {
				continue
			}
			stateSeen = stateSeen || during && op.State == f.State
			if op.State != "serving" && op.Return > f.Begin {
				hit[op.Replica] = true
				if op.Return < next-skew {
					troubled = max(troubled, op.Return)
				}
			}
			if views[op.Replica] = op.Leader; op.Leader != "" && op.Leader != leader && count(views, op.Leader) > j.seats/2 {
				if leader != "" {
					elections++
				}
				leader = op.Leader
			}
		}
		stall, resumed := longestStall(writes, f.Begin, next, finish)
		agreed := math.Inf(1)
		if k, _ := slices.BinarySearch(whole, troubled); k < len(whole) {
			agreed = whole[k]
		}
		agreement := fmt.Sprintf("%.1f", agreed-f.End)
		if agreed > next {
			agreement = fmt.Sprintf("over %.1f (cut short)", next-f.End)
		}
		// A later fault restarts the clock, if it comes in time.
		if min(agreed, next)-f.End > recovery || i == len(faults)-1 && agreed > finish {
			j.miss("converge", "%s: seconds until all agree: %s", f.Name, agreement)
		}
		if epochs < f.Epochs[0] || epochs > f.Epochs[1] {
			j.miss("epochs", "%s: %d new epochs, want %v", f.Name, epochs, f.Epochs)
		}
		if f.Stall > 0 && stall > f.Stall {
			j.miss("stall", "%s: no write for %.2f s", f.Name, stall)
		}
		if f.Elections > 0 && elections > f.Elections {
			j.miss("churn", "%s: %d changes of leader", f.Name, elections)
		}
		if f.State != "" && !stateSeen {
			j.miss("state", "%s: nobody reported %q", f.Name, f.State)
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%d\t%.2f\t%.1f\t%s\t%d\t%d\t%d\n", f.Name, clock(f.Begin), j.load(f.Begin), len(hit),
			stall, max(0, resumed-f.End), agreement, elections, epochs, peak/1e6)
	}
}

func count(all []string, wanted string) (n int) {
	for _, one := range all {
		if one == wanted {
			n++
		}
	}
	return n
}

// whole returns the moments at which every replica said that it was serving, and
// answered for one revision; agreement compares the answers. An answer alone
// proves nothing, since a replica that is being repaired gives them too.
func (j *jury) whole() (moments []float64) {
	answers, states := map[float64]int{}, make([]string, j.seats+1)
	for _, op := range j.ops {
		switch op.Kind {
		case "status":
			states[op.Replica] = op.State
		case "hash":
			if answers[op.Call]++; answers[op.Call] == j.seats && count(states, "serving") == j.seats {
				moments = append(moments, op.Call)
			}
		}
	}
	return moments
}

// longestStall finds the longest gap between acknowledged writes that begins in a period, and its end.
func longestStall(writes []Op, from, to, finish float64) (longest, resumed float64) {
	previous := from
	for i := position(writes, from); previous < min(to, finish)-skew; i++ {
		at := finish
		if i < len(writes) {
			at = writes[i].Return
		}
		if at-previous > longest {
			longest = at - previous
			if longest > skew {
				resumed = at
			}
		}
		previous = at
	}
	return longest, resumed
}

// load is the rate at which the group answered requests just before a moment, by its own counters.
func (j *jury) load(moment float64) (total float64) {
	previous, rates := map[int]Op{}, map[int]float64{}
	for _, op := range j.ops[position(j.ops, moment-3):position(j.ops, moment)] {
		if op.Kind == "memory" {
			if before, ok := previous[op.Replica]; ok && op.Requests >= before.Requests {
				rates[op.Replica] = float64(op.Requests-before.Requests) / (op.Return - before.Return)
			}
			previous[op.Replica] = op
		}
	}
	for _, rate := range rates {
		total += rate
	}
	return total
}
