package keelhaulv1

import (
	"fmt"
	"slices"
)

// QueueFront reads the first key of a lock's queue.
func QueueFront(name []byte) *RangeRequest {
	return &RangeRequest{
		Key:        slices.Concat(name, []byte{'/'}),
		RangeEnd:   slices.Concat(name, []byte{'/' + 1}),
		SortTarget: SortTarget_SORT_TARGET_CREATE,
		SortOrder:  SortOrder_SORT_ORDER_ASCEND,
		Limit:      1,
	}
}

// QueueStem is what the keys of a lease in a queue begin with.
func QueueStem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%x", name, lease) }

// Stem is what the key of the request's place begins with.
func (r *AcquireRequest) Stem() []byte {
	if r.GetClaimant() == Claimant_CLAIMANT_DECIMAL {
		return fmt.Appendf(nil, "%s/%d", r.Name, r.Lease)
	}
	return QueueStem(r.GetName(), r.GetLease())
}

// Key is that of the request's place, unless it takes up another.
func (r *AcquireRequest) Key() []byte { return append(r.Stem(), r.GetNonce()...) }

// MayBePlain reports whether the request may be about no queue at all. Its response then names no other key.
func (r *AcquireRequest) MayBePlain() bool {
	return r.GetClaimant() == Claimant_CLAIMANT_ELECTION || r.GetClaimant() == Claimant_CLAIMANT_DECIMAL
}

// Reads returns those of both outcomes.
func (r *AcquireRequest) Reads() []*RangeRequest { return slices.Concat(r.GetIfNew(), r.GetIfFound()) }
