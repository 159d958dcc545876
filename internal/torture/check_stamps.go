package torture

import (
	"slices"
	"sort"
)

// newEpochs returns the first reply of each epoch after the run's first.
func (r *Record) newEpochs() []*Op {
	var firsts []*Op
	for _, op := range byReturn(r.where(func(o *Op) bool { return o.answered() && o.Epoch != r.FirstEpoch })) {
		if !slices.ContainsFunc(firsts, func(first *Op) bool { return first.Epoch == op.Epoch }) {
			firsts = append(firsts, op)
		}
	}
	return firsts
}

func checkEpochs(r *Record, v *Verdict) {
	v.Checked = len(r.where((*Op).answered))
	firsts := r.newEpochs()
	if want := r.Expect.NewEpochs; want != nil {
		// A reset that came and went between two replies counts too.
		if resets := r.growth(func(s Sample) uint64 { return s.Resets }); len(firsts) != *want || slices.Max(resets) > uint64(*want) {
			v.fail("want %d new epochs; clients saw %d, and the replicas counted %v resets", *want, len(firsts), resets)
		}
		return
	}
	for _, first := range firsts {
		excused := slices.ContainsFunc(r.episodes(), func(e episode) bool {
			enough := len(e.corrupt) > r.Replicas/2 || r.Expect.GivesUp && len(e.corrupt) > 0
			return enough && e.start <= first.Return && first.Return < e.next
		})
		if !excused {
			v.fail("no corrupt majority explains the new epoch of %v", first)
		}
	}
}

// peak remembers the replies with the highest epoch and the highest index.
type peak struct{ epoch, index *Op }

func (p *peak) raise(op *Op) {
	if p.epoch == nil || op.Epoch > p.epoch.Epoch {
		p.epoch = op
	}
	if p.index == nil || op.Index > p.index.Index {
		p.index = op
	}
}

func (p *peak) check(op *Op, v *Verdict) {
	v.Checked++
	if p.epoch != nil && op.Epoch < p.epoch.Epoch {
		v.fail("%v has a lower epoch than %v", op, p.epoch)
	} else if p.index != nil && op.Index < p.index.Index {
		v.fail("%v has a lower index than %v", op, p.index)
	}
}

func checkClientStamps(r *Record, v *Verdict) {
	for _, ops := range grouped(r.where((*Op).answered), byClient) {
		var highest peak
		for _, op := range ops {
			highest.check(op, v)
			highest.raise(op)
		}
	}
}

// checkRealTimeStamps lets events lag, as they may, but not run ahead.
func checkRealTimeStamps(r *Record, v *Verdict) {
	var highest peak
	sweep(r.where((*Op).answered), highest.raise, func(op *Op) {
		if op.Kind != Event {
			highest.check(op, v)
		}
	})
}

// checkAdds needs no search, because every add is of one: a counter is at least
// what was seen before, at most the adds begun so far, and no add repeats a total.
func checkAdds(r *Record, v *Verdict) {
	for _, ops := range grouped(r.where(func(o *Op) bool { return o.Kind == Add || o.Kind == Count }), byKey) {
		begun := slices.DeleteFunc(slices.Clone(ops), func(o *Op) bool { return o.Kind != Add || o.Outcome == Refused })
		answered := slices.DeleteFunc(ops, func(o *Op) bool { return !o.answered() })
		for _, ops := range grouped(answered, byKeyInEpoch) {
			var least int64
			taken := map[int64]*Op{}
			sweep(ops, func(op *Op) { least = max(least, op.Number) }, func(op *Op) {
				most := sort.Search(len(begun), func(i int) bool { return begun[i].Call > op.Return })
				switch {
				case op.Number > int64(most):
					v.fail("%v counts more than the %d adds begun by then", op, most)
				case op.Number < least || op.Kind == Add && op.Number == least:
					v.fail("%v began after the counter had reached %d", op, least)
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

// checkLeases counts a TTL from when its renewal was sent, as a careful holder must.
func checkLeases(r *Record, v *Verdict) {
	ops := r.where(func(o *Op) bool { return o.answered() && (o.Kind == Grant || o.Kind == Renew || o.Kind == Probe) })
	for _, ops := range grouped(ops, byKeyInEpoch) {
		var renewed, ended *Op
		for _, op := range ops {
			v.Checked++
			switch {
			case !op.Yes && renewed != nil && op.Return < renewed.Call+renewed.TTL:
				v.fail("%v found the lease gone within the TTL of %v", op, renewed)
			case op.Yes && ended != nil:
				v.fail("%v found the lease alive after %v", op, ended)
			}
			if op.Yes && op.Kind != Probe {
				renewed = op
			}
			// Only a missing key is final: etcd refuses to renew a moment before it deletes.
			if !op.Yes && op.Kind == Probe {
				ended = op
			}
		}
	}
	if r.Audit.Leases < 0 {
		v.Result, v.Evidence = Undecided, append(v.Evidence, "the leases could not be counted at the end")
	} else if r.Audit.Leases > 0 {
		v.fail("%d leases were still there %v after their last renewal", r.Audit.Leases, Patience)
	}
}

// checkLocks judges only the time for which a holder could be sure of its lock:
// from the reply until it let go, or until its lease could first have run out.
func checkLocks(r *Record, v *Verdict) {
	sure := func(o *Op) bool { return o.Kind == Lock && o.answered() && o.Return < o.Call+o.TTL }
	for _, holds := range grouped(byReturn(r.where(sure)), byKey) {
		for i, hold := range holds[1:] {
			v.Checked++
			before := holds[i]
			if hold.Epoch == before.Epoch && hold.Return < min(before.Until, before.Call+before.TTL) {
				v.fail("%v and %v held the lock at once", before, hold)
			} else if hold.Epoch >= before.Epoch && hold.Number <= before.Number {
				v.fail("the token of %v is not above that of %v", hold, before)
			}
		}
	}
}
