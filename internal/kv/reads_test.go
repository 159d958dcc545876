package kv

import (
	"slices"
	"testing"
	"time"
)

// slowly gives a rig a clock by which each unit of work takes some time.
func (r rig) slowly(unit time.Duration) (now func() time.Duration) {
	r.Tick(0)
	r.Clock = func() time.Duration { return unit * time.Duration(max(r.tx.store.Work(), r.spentReading.work)) }
	return r.Clock
}

func (r rig) readAll(list ...any) (shown []string) {
	for i, reply := range r.ReadBatch(batchOf(list...).Data) {
		shown = append(shown, show(r.open(reply, encoded(list[i]))))
	}
	return shown
}

func TestReadThatWouldTimeOutIsStoppedForGood(t *testing.T) {
	r := newRig(t, Limits{})
	r.fill(50_000, sized("k", 0))
	count := visitAll("k", "l")
	long := txn(slices.Repeat([]any{count}, 100)...)
	r.must(long)
	now := r.slowly(time.Microsecond)
	if got := r.readAll(long, get("small", ""), count); !slices.Equal(got, []string{"TOO_MUCH_WORK", "of 0", "BUSY"}) || now() > 3*time.Second {
		t.Errorf("after %v: %.20q", now(), got)
	}
	// A write is not timed, and a pause is not the read's fault.
	r.must(repeated(100, count))
	r.slowly(time.Minute)
	r.expect(txn(count, count, count), "true (of 50000) (of 50000) (of 50000)")
}

func TestFloodOfReadsHoldsASlowMachineBriefly(t *testing.T) {
	r := newRig(t, Limits{})
	r.fill(1, sized("k", 1<<20))
	now := r.slowly(10 * time.Microsecond)
	if got := r.readAll(slices.Repeat([]any{get("k0000000+", "")}, 128)...); got[0] != "of 0" || got[127] != "BUSY" || now() > time.Second {
		t.Errorf("after %v: %q", now(), got)
	}
}

func TestSlowReadSpendsTheTicksShare(t *testing.T) {
	r := newRig(t, Limits{})
	r.fill(5000, sized("k", 0))
	count := visitAll("k", "l")
	r.slowly(time.Millisecond)
	r.readAll(count)
	if got := r.readAll(get("small", ""), count); !slices.Equal(got, []string{"of 0", "BUSY"}) {
		t.Errorf("the next batch got %q", got)
	}
}

func TestAFlipInTheCostOfReadsRefusesNone(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("k", "v"), get("k", ""))
	r.spentReading.work ^= 1 << 40
	r.must(get("k", ""))
}

func TestAFlipInTheMetaBetweenTwoReadsOfABatchChangesNoAnswer(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("k", "v"))
	data := batchOf(get("k", ""), get("k", ""), get("k", "")).Data
	want := r.ReadBatch(data)
	r.Clock = func() time.Duration { r.tx.meta.index ^= 1 << 20; return 0 }
	if got := r.ReadBatch(data); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %x, want %x", got, want)
	}
}
