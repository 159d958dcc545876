package torture

import (
	"slices"
	"sort"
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
