package torture

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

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
		if s.State == cluster.Silent || now >= nonsense {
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
