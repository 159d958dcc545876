package torture

import (
	"slices"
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
