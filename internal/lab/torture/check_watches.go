package torture

import (
	"cmp"
	"time"
)

// promptness is how far a watch may lag while the group owes no recovery.
const promptness = 5 * time.Second

// watches returns each watch, followed by its events.
func (r *Record) watches() [][]*Op {
	return grouped(r.where(func(o *Op) bool { return o.answered() && (o.Kind == Watch || o.Kind == Event) }), byClient)
}

// checkWatches takes each watch to be a client of its own. A watch that was
// not ended by the group must have seen every write of the run after its start.
// Where writes may have been lost, it may go on only across a roll call, and only if it has seen nothing in the gap.
func checkWatches(r *Record, v *Verdict) {
	writes, histories := r.where((*Op).wrote), r.histories()
	epochOf := map[string]uint64{}
	for _, write := range writes {
		epochOf[write.Value] = write.Epoch
	}
	for _, ops := range r.watches() {
		watch, last, seen := ops[0], ops[0].Index, map[string]bool{}
		stamped := watch.Stamp
		for _, event := range ops[1:] {
			v.Checked++
			if event.Version <= last || seen[event.Got] {
				v.fail("%v is repeated or out of order, after index %d", event, last)
			}
			epoch := max(stamped.Epoch, event.Epoch, epochOf[event.Got])
			for _, crossed := range histories[histories.of(stamped.Epoch):histories.of(epoch)] {
				if !r.ByRollCall[crossed] || stamped.Index > r.GapAfter[crossed] {
					v.fail("%v ran on from index %d into epoch %d without ending", watch, stamped.Index, crossed)
				}
			}
			if written, known := epochOf[event.Got]; known && histories.of(written) < histories.of(watch.Epoch) {
				v.fail("%v is from epoch %d, before its watch began", event, written)
			}
			stamped = Stamp{epoch, event.Version}
			last, seen[event.Got] = max(last, event.Version), true
		}
		ended := watch.Error != ""
		for _, write := range writes {
			if write.Index > watch.Index && (write.Index <= last || !ended) && !seen[write.Value] {
				v.fail("%s never delivered %v", watch.Client, write)
			}
		}
	}
}

// checkWatchLag times each acknowledged write until a watch delivers it or ends.
// So a watch cannot hide that it fell behind by ending with the compaction error.
func checkWatchLag(r *Record, v *Verdict) {
	writes, episodes := r.where((*Op).wrote), r.episodes()
	for _, ops := range r.watches() {
		watch, delivered := ops[0], map[string]time.Duration{}
		for _, event := range ops[1:] {
			delivered[event.Got] = event.Return
		}
		for _, write := range writes {
			at, owed := cmp.Or(delivered[write.Value], watch.Until), max(write.Return, watch.Return)
			if write.Index <= watch.Index || at == 0 {
				continue
			}
			v.Checked++
			due := owed + promptness
			for _, e := range episodes {
				if len(r.Faults) > 0 && e.start < owed+promptness {
					due = max(due, e.end+Patience)
				}
			}
			if at > due {
				v.fail("%s was %v behind at %v, with %v", watch.Client, at-owed, at, write)
			}
		}
	}
}
