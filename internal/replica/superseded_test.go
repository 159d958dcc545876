package replica

import (
	"slices"
	"testing"
)

func TestWhichHistoriesAreDeleted(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		sizes   []int64
		deleted []int
	}{
		"a small one stays beside a large one":     {[]int64{2 * gib, mib}, nil},
		"a smaller one does not push out a large":  {[]int64{2 * gib, gib - 1}, []int{1}},
		"many empty ones do not either":            {[]int64{2 * gib, 9, 7, 8, 6}, []int{4}},
		"nor do they push out the largest of them": {[]int64{99, 9, 7, 8, 6}, []int{4}},
		"a comparable one replaces it":             {[]int64{2 * gib, 2*gib - mib}, []int{0}},
		"the lesser ones share their room":         {[]int64{100 * mib, 2 * gib, 200 * mib, mib}, []int{0}},
	} {
		if deleted := surplus(c.sizes); !slices.Equal(deleted, c.deleted) {
			t.Errorf("%s: deleted %v, want %v", name, deleted, c.deleted)
		}
	}
}

func TestTwoLargeCheckpointsOfOneEpochDoNotPushEachOtherOut(t *testing.T) {
	all := []History{{Epoch: 1}, {Epoch: 2}, {Epoch: 2}}
	if deleted := surplus(countSharedOnce(all, []int64{2 << 30, 2 << 30, 1 << 30})); !slices.Equal(deleted, []int{0}) {
		t.Errorf("it deletes %v", deleted)
	}
}
