package kvapi

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A Gap is what the epoch of a roll call cannot vouch for: the revisions above Kept and below Opened. Those up to
// Last are in its history, but a lost write may have had the same revision. The rest only a lost write can have had.
type Gap struct {
	PreviousEpoch, Epoch uint64
	Kept, Last, Opened   int64
}

// Gaps are those of the epochs since the last that discarded history, oldest first.
type Gaps []Gap

// GapsOf returns the gaps in a list of records that ends with the current epoch's.
func GapsOf(records []*pb.Epoch) (gaps Gaps) {
	for _, r := range slices.Backward(records) {
		if !r.RollCall {
			break
		}
		gaps = append(gaps, Gap{r.PreviousEpoch, r.Epoch, int64(r.PreviousIndex), int64(r.LastIndex), int64(r.Index)})
	}
	slices.Reverse(gaps)
	return gaps
}

// Readable returns the first revision that is in no gap, from the given one on.
func (gaps Gaps) Readable(revision int64) int64 {
	for _, g := range gaps {
		if g.Kept < revision && revision < g.Opened {
			revision = g.Opened
		}
	}
	return revision
}

// Lost reports whether only a lost write can have had a revision.
func (gaps Gaps) Lost(revision int64) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.Last < revision && revision < g.Opened })
}

// Resume judges a reader of history that has had all before start, and saw that in epoch seenIn, or does not say in which.
// If some of it may be lost, Resume returns false, and the revision from which a new reader could begin, or zero.
func (gaps Gaps) Resume(start int64, seenIn, current uint64) (again int64, ok bool) {
	if seenIn == 0 {
		// A start at the very end of a gap is that of a reader that was refused before.
		if again = gaps.Readable(max(start, 1) - 1); again > max(start, 0) {
			return again, false
		}
		return 0, true
	}
	for _, g := range gaps {
		if g.Epoch <= seenIn {
			continue
		}
		if g.PreviousEpoch != seenIn || start-1 > g.Kept {
			return gaps.Readable(g.Opened), false
		}
		seenIn = g.Epoch
	}
	return 0, seenIn == current
}
