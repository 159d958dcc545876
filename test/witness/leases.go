package main

import (
	"cmp"
	"slices"
)

// leaseTimes is a second limit on late leases. Where lease-ends excuses an outage and a second
// more, this check counts the first half second of each outage against the lease. Of the times
// that a majority was down it counts only the first, or enough restarts would fail any group.
func (v *verdict) leaseTimes() {
	check := v.check("lease-times", "a lease gets the TTL that was asked for, and within an epoch outlives it by 3 s of service at most")
	renewed, uncertain := map[int64]*Call{}, map[int64]bool{}
	for _, c := range v.Calls {
		if c.Kind != "grant" && c.Kind != "renew" {
			continue
		}
		if c.Outcome == answered {
			check.that(c.Number == leaseTTL, "%v", c)
			renewed[c.Arg] = c
		} else if last := renewed[c.Arg]; last != nil && c.renewedUnseen() {
			renewed[c.Arg] = c.latestRenewal(last)
		}
		uncertain[c.Arg] = uncertain[c.Arg] || c.Outcome == unknown // such a renewal may land at any later time
	}
	ends := map[int64]*Change{}
	for _, index := range v.indexes {
		if id := endedLease(v.changes[index]); id != 0 && ends[id] == nil {
			ends[id] = &Change{Seen: v.madeBy(v.changes[index]), Stamp: v.changes[index].Stamp}
		}
	}
	for _, kv := range v.list(prefix(leased), v.LastWrite, nil) {
		ends[kv.Lease] = cmp.Or(ends[kv.Lease], &Change{Seen: v.Stopped, Stamp: Stamp{Epoch: v.epochAt(v.Stopped)}})
	}
	// A lease that its own epoch never ended is timed up to the last change that a watch saw in that epoch.
	for _, s := range slices.Backward(v.stretches) {
		changes := v.between(s.Index, s.to)
		if len(changes) == 0 {
			continue
		}
		last := v.changes[changes[len(changes)-1]]
		for _, kv := range v.list(prefix(leased), last.Index, nil) {
			if c, end := renewed[kv.Lease], ends[kv.Lease]; c != nil && c.Epoch == last.Epoch && (end == nil || end.Epoch != c.Epoch) {
				ends[kv.Lease] = &Change{Seen: v.madeBy(last), Stamp: last.Stamp}
			}
		}
	}
	down := v.majorityDown()
	for id, c := range renewed {
		end := ends[id]
		if end == nil || uncertain[id] || end.Epoch != c.Epoch {
			continue
		}
		from := c.Start
		if c.End-c.Start > 2*second {
			from = c.End // its replica was paused or cut off, while others served
		}
		served, wasDown := Time(0), false
		for i, _ := slices.BinarySearch(v.written, from); i < len(v.written) && v.written[i] <= end.Seen; i++ {
			gap := v.written[i] - from
			next, _ := slices.BinarySearch(down, from)
			isDown := gap > second/2 && next < len(down) && down[next] < v.written[i]
			if !isDown || !wasDown {
				served += min(gap, second/2)
			}
			from, wasDown = v.written[i], wasDown || isDown
		}
		check.that(served <= (leaseTTL+3)*second, "it lasted for %.1f s of service after %v", served.seconds(), c)
	}
}

// renewedUnseen is whether a renewal that was refused had an earlier attempt which may have taken effect.
// The lease is then timed from the end of that call, by when it must be gone.
func (c *Call) renewedUnseen() bool { return c.Kind == "renew" && c.Outcome == refused && c.Doubted }

// latestRenewal returns the last renewal that fits such a call: a TTL before its end, or else the last that was answered.
func (c *Call) latestRenewal(last *Call) *Call {
	renewal := *last
	renewal.Start, renewal.End = c.End-leaseTTL*second, c.End-leaseTTL*second
	if renewal.Start < last.End {
		return last
	}
	return &renewal
}

// majorityDown returns the moments at which most replicas had not answered the latest request for their status.
func (v *verdict) majorityDown() (moments []Time) {
	silent := map[int]bool{}
	for _, s := range slices.SortedFunc(slices.Values(v.Statuses), func(a, b *Status) int { return cmp.Compare(a.Seen, b.Seen) }) {
		if s.State != "" {
			delete(silent, s.Replica)
		} else if silent[s.Replica] = true; len(silent) > v.Replicas/2 {
			moments = append(moments, s.Seen)
		}
	}
	return moments
}

func (v *verdict) holds() {
	check := v.check("holds", "two clients are never told at once that they hold a lock, even across epochs, and tokens rise")
	holds := slices.SortedFunc(slices.Values(v.Holds), func(a, b *Hold) int { return cmp.Compare(a.Start, b.Start) })
	for i := 1; i < len(holds); i++ {
		a, b := holds[i-1], holds[i]
		check.that(a.End <= b.Start && a.Token < b.Token, "%+v after %+v", *b, *a)
	}
}
