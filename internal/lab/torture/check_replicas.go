package torture

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func checkOneGroup(r *Record, v *Verdict) {
	for _, group := range slices.Sorted(maps.Keys(r.Answerers)) {
		v.Checked += r.Answerers[group]
		if group != r.Group && (r.Group != 0 || len(r.Answerers) > 1) {
			v.fail("group %x gave %d answers", group, r.Answerers[group])
		}
	}
}

func checkAnswers(r *Record, v *Verdict) {
	ops := r.where(func(o *Op) bool { return o.wrote() && o.Replica > 0 })
	for _, e := range r.episodes() {
		for replica := 1; replica <= r.Replicas; replica++ {
			v.Checked++
			if !slices.ContainsFunc(ops, func(o *Op) bool { return o.Replica == replica && o.Call >= e.end && o.Return <= e.end+Patience }) {
				v.fail("r%d acknowledged no write within %v of %v", replica, Patience, e.end)
			}
		}
	}
}

// recovered returns the moment from which a replica served until the next
// episode, or forever. Its first "serving" is not enough: it may not yet have
// noticed the damage.
func (r *Record) recovered(e episode, seat int) time.Duration {
	since := forever
	for _, s := range r.Samples {
		if s.Seat != seat || s.At < e.end || s.At >= e.next {
			continue
		}
		if s.State != cluster.Serving {
			since = forever
		} else if since == forever {
			since = s.At
		}
	}
	return since
}

func checkConverges(r *Record, v *Verdict) {
	if len(r.Samples) == 0 {
		v.Result = Unseen
		return
	}
	for _, e := range r.episodes() {
		for seat := range r.Replicas {
			v.Checked++
			if at := r.recovered(e, seat); at == forever {
				v.fail("r%d did not recover from the faults that ended at %v", seat+1, e.end)
			} else if at > e.end+Patience {
				v.fail("r%d took %v to recover from the faults that ended at %v", seat+1, at-e.end, e.end)
			}
		}
		digests := map[[2]uint64]Sample{}
		for _, s := range r.Samples {
			if s.State == cluster.Serving && s.At > e.end+Patience && s.At < e.next {
				place := [2]uint64{s.Epoch, s.Position}
				if other, ok := digests[place]; ok && other.Digest != s.Digest {
					v.fail("r%d and r%d served different states at position %d", other.Seat+1, s.Seat+1, s.Position)
				}
				digests[place] = s
			}
		}
	}
	if last := lastSamples(r.Samples, r.Replicas); !agree(last) {
		var states []string
		for _, s := range last {
			states = append(states, fmt.Sprintf("%s %d %.8s", s.State, s.Position, s.Digest))
		}
		v.fail("the idle replicas do not agree: %q", states)
	}
}

func lastSamples(samples []Sample, replicas int) []Sample {
	last := make([]Sample, replicas)
	for _, s := range samples {
		last[s.Seat] = s
	}
	return last
}

func agree(samples []Sample) bool {
	first := samples[0]
	return !slices.ContainsFunc(samples, func(s Sample) bool {
		return s.State != cluster.Serving || s.Digest == "" || s.Digest != first.Digest || s.Position != first.Position || s.Epoch != first.Epoch
	})
}

func checkBounded(r *Record, v *Verdict) {
	memory, disk := r.StateBytes*3/2+512<<20, r.StateBytes*3+1<<30
	for _, s := range r.Samples {
		if s.Usage == (cluster.Usage{}) {
			continue
		}
		v.Checked++
		if s.Memory > memory && !r.Raced { // the detector takes several times what it watches
			v.fail("r%d used %d MiB of memory at %v; the bound is %d MiB", s.Seat+1, s.Memory>>20, s.At, memory>>20)
		}
		if s.Disk > disk {
			v.fail("r%d used %d MiB of disk at %v; the bound is %d MiB", s.Seat+1, s.Disk>>20, s.At, disk>>20)
		}
	}
	if v.Checked == 0 && r.Scenario == outside {
		v.Result = Unseen
	}
}
