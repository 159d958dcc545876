package torture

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
