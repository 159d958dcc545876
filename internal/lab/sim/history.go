package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// judgeable returns the operations that began at or after from, and were answered.
func judgeable(history []*operation, from time.Duration) []*operation {
	return slices.DeleteFunc(slices.Clone(history), func(o *operation) bool { return o.outcome != answered || o.began < from })
}

// checkHistory judges what clients saw from a moment on, by the stamps alone.
//
// Each put has an index, and each operation saw the state at one. If no stamp is
// below one that was seen before its operation began, and each operation saw the
// last put before its index, then the order of the indexes is a linearization.
// Puts that were seen only in an earlier epoch may be missing: that was announced.
func checkHistory(history []*operation, from time.Duration) error {
	type sighting struct {
		what  string
		epoch uint64
	}
	puts := map[string]*operation{}
	for _, o := range history {
		puts[o.value] = o
	}
	// A reset may keep entries that were never committed, in place of some that
	// were, so an index names one put only within the epoch that it is seen in.
	indexOf, valueAt, seen := map[sighting]uint64{}, map[stamp]string{}, map[sighting][]version{}

	witness := func(o *operation, v version) error {
		put, value, at := puts[v.value], sighting{v.value, o.stamp.epoch}, stamp{o.stamp.epoch, v.index}
		switch index, known := indexOf[value]; {
		case v.value == "":
			return nil
		case from > 0 && (put == nil || put.began < from):
			// It is part of the state that the group converged to.
		case put == nil || put.key != o.key || put.began > o.ended:
			return fmt.Errorf("a value that nobody wrote: %v", o)
		case put.outcome == refused:
			return fmt.Errorf("a refused put took effect: %v", o)
		case v.index <= put.floor.index && put.floor.epoch >= o.stamp.epoch:
			return fmt.Errorf("a put went in before index %d, which was seen before it began: %v", put.floor.index, o)
		case known && index != v.index:
			return fmt.Errorf("a put was applied at index %d too: %v", index, o)
		case valueAt[at] != "" && valueAt[at] != v.value:
			return fmt.Errorf("index %d also holds %.8q: %v", v.index, valueAt[at], o)
		default:
			indexOf[value], valueAt[at] = v.index, v.value
		}
		where := sighting{o.key, o.stamp.epoch}
		seen[where] = append(seen[where], v)
		return nil
	}

	judged := judgeable(history, from)
	for _, o := range judged {
		if o.stamp.epoch < o.floor.epoch || o.stamp.index < o.floor.index {
			return fmt.Errorf("a stamp fell below %d/%d: %v", o.floor.epoch, o.floor.index, o)
		}
		if err := witness(o, o.saw); err != nil {
			return err
		}
		if err := witness(o, version{o.value, o.stamp.index}); err != nil {
			return err
		}
	}

	// A reset may renumber what it keeps, but only below its own index. So a put
	// that an earlier epoch saw, and that has an index of this one, ran twice.
	lowest, firstSeen := map[uint64]uint64{}, map[string]uint64{}
	for _, o := range judged {
		epoch := o.stamp.epoch
		lowest[epoch] = min(cmp.Or(lowest[epoch], o.stamp.index), o.stamp.index)
		for _, value := range []string{o.value, o.saw.value} {
			firstSeen[value] = min(cmp.Or(firstSeen[value], epoch), epoch)
		}
	}

	for _, o := range judged {
		if o.saw.value != "" && firstSeen[o.saw.value] < o.stamp.epoch && o.saw.index >= lowest[o.stamp.epoch] {
			return fmt.Errorf("a put of an earlier epoch was applied again: %v", o)
		}
		at := o.stamp.index
		if o.value != "" {
			at--
		}
		if o.saw.index > at {
			return fmt.Errorf("a value from the future: %v", o)
		}
		for _, v := range seen[sighting{o.key, o.stamp.epoch}] {
			if o.saw.index < v.index && v.index <= at {
				return fmt.Errorf("the put of %.8q at index %d is lost or was not seen: %v", v.value, v.index, o)
			}
		}
	}
	return nil
}
