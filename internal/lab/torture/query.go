package torture

import (
	"cmp"
	"slices"
	"time"
)

// episode is a stretch of faults with less than Patience between them. The
// group owes a full recovery after each, so damage does not carry over.
type episode struct {
	start, end, next time.Duration
	// voteless has the corrupt seats, and those that may have booted.
	corrupt, voteless map[int]bool
}

func (r *Record) episodes() []episode {
	faults := slices.Clone(r.Faults)
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	var all []episode
	for _, f := range faults {
		if len(all) == 0 || f.Start > all[len(all)-1].end+Patience {
			if len(all) > 0 {
				all[len(all)-1].next = f.Start
			}
			all = append(all, episode{start: f.Start, next: forever, corrupt: map[int]bool{}, voteless: map[int]bool{}})
		}
		last := &all[len(all)-1]
		last.end = max(last.end, f.End)
		for _, seat := range f.Seats {
			if f.Corrupts {
				last.corrupt[seat] = true
			}
			if f.Corrupts || f.Boots {
				last.voteless[seat] = true
			}
		}
	}
	if len(all) == 0 {
		return []episode{{next: forever}}
	}
	return all
}

const forever = time.Duration(1<<63 - 1)

// where returns the ops that match, in the order of their calls.
func (r *Record) where(match func(*Op) bool) []*Op {
	var ops []*Op
	for i := range r.Ops {
		if match(&r.Ops[i]) {
			ops = append(ops, &r.Ops[i])
		}
	}
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	return ops
}

// grouped splits ops by name, keeping their order and that of the groups' first ops.
func grouped[K comparable](ops []*Op, name func(*Op) K) [][]*Op {
	var groups [][]*Op
	place := map[K]int{}
	for _, op := range ops {
		i, ok := place[name(op)]
		if !ok {
			i = len(groups)
			place[name(op)] = i
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], op)
	}
	return groups
}

func byKey(o *Op) string { return o.Key }

func byClient(o *Op) string { return o.Client }

// sweep walks through real time. Before it calls begun for an op, it has called
// finished for exactly the ops that returned before that op's call.
func sweep(ops []*Op, finished, begun func(*Op)) {
	returns := byReturn(ops)
	for _, op := range ops {
		for ; len(returns) > 0 && returns[0].Return < op.Call; returns = returns[1:] {
			finished(returns[0])
		}
		begun(op)
	}
}

func byReturn(ops []*Op) []*Op {
	ops = slices.Clone(ops)
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	return ops
}
