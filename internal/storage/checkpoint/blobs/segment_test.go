package blobs

import (
	"math"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

func TestACorruptWindowSizesNoAllocation(t *testing.T) {
	for _, size := range []int64{maxSegment, math.MaxInt64} {
		if g := (&segment{size: size}); g.looksLikeGarbage(new(checksum.Key), math.MaxInt) {
			t.Error("it calls a file garbage that it has not read")
		}
	}
}
