package torture

import (
	"slices"
	"sort"
	"strings"
)

// checkAdds needs no search, because every add is of one: a counter is at least
// what was seen before, at most the adds begun so far, and no add repeats a total.
func checkAdds(r *Record, v *Verdict) {
	histories := r.histories()
	for _, ops := range grouped(r.where(func(o *Op) bool { return o.Kind == Add || o.Kind == Count }), byKey) {
		begun := slices.DeleteFunc(slices.Clone(ops), func(o *Op) bool { return o.Kind != Add || o.Outcome == Refused })
		answered := slices.DeleteFunc(ops, func(o *Op) bool { return !o.answered() })
		for _, ops := range grouped(answered, histories.byKey) {
			var minCount int64
			taken := map[int64]*Op{}
			sweep(ops, func(op *Op) { minCount = max(minCount, op.Number) }, func(op *Op) {
				maxCount := sort.Search(len(begun), func(i int) bool { return begun[i].Call > op.Return })
				switch {
				case op.Number > int64(maxCount):
					v.fail("%v counts more than the %d adds begun by then", op, maxCount)
				case op.Number < minCount || op.Kind == Add && op.Number == minCount:
					v.fail("%v began after the counter had reached %d", op, minCount)
				case op.Kind == Add && taken[op.Number] != nil:
					v.fail("%v and %v reached the same total", op, taken[op.Number])
				}
				if op.Kind == Add {
					v.Checked++
					taken[op.Number] = op
				}
			})
		}
	}
}

// checkProducers demands that a producer's counter keeps step with its sequence. They may part only where writes may be lost.
func checkProducers(r *Record, v *Verdict) {
	histories, sent := r.histories(), r.where(func(o *Op) bool { return o.Kind == Produce })
	if len(sent) == 0 { // as against etcd
		v.Result = Unseen
	}
	for _, op := range sent {
		if strings.Contains(op.Error, "sequence") {
			v.fail("%v was not known for its producer's latest write", op)
		}
	}
	for _, ops := range grouped(slices.DeleteFunc(sent, func(o *Op) bool { return !o.answered() }), histories.byKey) {
		before := new(Op)
		if histories.of(ops[0].Epoch) != histories.of(r.FirstEpoch) {
			before, ops = ops[0], ops[1:]
		}
		for _, op := range ops {
			if v.Checked++; op.Number-before.Number != op.Sequence-before.Sequence {
				v.fail("%v is out of step with %v", op, before)
			} else if op.Sequence == before.Sequence && !op.Yes {
				v.fail("%v was not called a duplicate of %v", op, before)
			}
			before = op
		}
	}
}
