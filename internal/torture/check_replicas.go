package torture

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab"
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
		if s.State != lab.Serving {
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
			if s.State == lab.Serving && s.At > e.end+Patience && s.At < e.next {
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
		return s.State != lab.Serving || s.Digest == "" || s.Digest != first.Digest || s.Position != first.Position || s.Epoch != first.Epoch
	})
}

func checkBounded(r *Record, v *Verdict) {
	memory, disk := r.StateBytes*3/2+512<<20, r.StateBytes*3+1<<30
	for _, s := range r.Samples {
		if s.Usage == (lab.Usage{}) {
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

// Measures are what the faults cost.
type Measures struct {
	Answered, Refused, Unknown int
	// LongestStall is the longest time under load with no write acknowledged.
	LongestStall time.Duration
	// Recovery is the longest time from the end of faults until all replicas
	// served for good, or -1 if they never did or were not watched.
	Recovery                           time.Duration
	NewEpochs                          int
	LeaderChanges, Resets, RepairBytes uint64
	PeakMemory, PeakDisk               int64
}

func measure(r *Record) Measures {
	m := Measures{NewEpochs: len(r.newEpochs())}
	outcomes := map[Outcome]int{}
	for _, op := range r.where(func(o *Op) bool { return o.Kind != Event }) {
		outcomes[op.Outcome]++
	}
	m.Answered, m.Refused, m.Unknown = outcomes[Answered], outcomes[Refused], outcomes[Unknown]

	underLoad := func(o *Op) bool { return o.Return <= r.LoadEnd && (o.wrote() || o.answered() && o.Kind == Add) }
	if writes := byReturn(r.where(underLoad)); len(writes) > 0 {
		m.LongestStall = max(0, r.LoadEnd-writes[len(writes)-1].Return)
		for i, write := range writes[1:] {
			m.LongestStall = max(m.LongestStall, write.Return-writes[i].Return)
		}
	}
	for _, e := range r.episodes() {
		for seat := range r.Replicas {
			if at := r.recovered(e, seat); at == forever || m.Recovery < 0 {
				m.Recovery = -1
			} else {
				m.Recovery = max(m.Recovery, at-e.end)
			}
		}
	}
	m.LeaderChanges = slices.Max(r.growth(func(s Sample) uint64 { return s.LeaderChanges }))
	m.Resets = slices.Max(r.growth(func(s Sample) uint64 { return s.Resets }))
	for _, bytes := range r.growth(func(s Sample) uint64 { return s.RepairBytes }) {
		m.RepairBytes += bytes
	}
	for _, s := range r.Samples {
		m.PeakMemory, m.PeakDisk = max(m.PeakMemory, s.Memory), max(m.PeakDisk, s.Disk)
	}
	return m
}

// growth returns how far a counter rose on each replica. Counters restart with
// their process, and one that an injection hit reads as nonsense.
func (r *Record) growth(counter func(Sample) uint64) []uint64 {
	const nonsense = 1 << 40
	total, last, seen := make([]uint64, r.Replicas), make([]uint64, r.Replicas), make([]bool, r.Replicas)
	for _, s := range r.Samples {
		now := counter(s)
		if s.State == lab.Silent || now >= nonsense {
			continue
		}
		if now < last[s.Seat] {
			last[s.Seat] = 0
		}
		if seen[s.Seat] {
			total[s.Seat] += now - last[s.Seat]
		}
		last[s.Seat], seen[s.Seat] = now, true
	}
	return total
}
