package blobs

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const agedSlot = 7

// newAged returns versions whose base the cursor has just passed, and counts their reads from then on.
func newAged(t *testing.T) (v *versions, reads *int) {
	v, reads = newVersions(t), new(0)
	v.Set = v.open(disk.Observed(v.memory, func() { *reads++ }))
	for v.write(0); len(v.segments) < 8; {
		v.write(1)
	}
	v.Pin(v.hash(v.last()), agedSlot, 1)
	v.chooseVictim(0, true)
	if slots := v.Aged(1); !slices.Equal(slots, []uint32{agedSlot}) {
		t.Fatalf("the cursor names %v", slots)
	}
	*reads = 0
	return v, reads
}

func TestAnAgedFileGoesWithoutBeingRead(t *testing.T) {
	v, reads := newAged(t)
	last := v.hash(v.last())
	v.AddChange(last, v.all[v.last()], last, nil)
	v.Pin(last, agedSlot, 2)
	v.Unpin(1)
	for _, flushed := range []bool{false, true} {
		for v.Recount(); v.Clean(Needs{Whole: 2}); {
		}
		if gone := v.segment(1) == nil; !v.reads(v.open(v.memory.Clone()), v.last()) || flushed && !gone {
			t.Fatalf("flushed: %v; the old file has gone: %v; or the chunk has", flushed, gone)
		}
		v.flush()
	}
	if tables := 4 * 8; v.depth(v.last()) != 0 || *reads > tables {
		t.Errorf("it has %d patches, after %d reads", v.depth(v.last()), *reads)
	}
}

func TestCorruptMemoryDoesNotReplaceAnAgedChunk(t *testing.T) {
	v, _ := newAged(t)
	last := v.hash(v.last())
	v.AddChange(last, v.all[0], last, nil)
	if v.flush(); !v.reads(v.Set, v.last()) || v.TakeLoss().Count > 0 {
		t.Error("the chunk is lost")
	}
}
