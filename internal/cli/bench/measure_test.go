package bench

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"testing"
	"time"
)

func near(t *testing.T, name string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %v, want %v", name, got, want)
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	var h histogram
	for milli := range time.Duration(995) {
		h.add((milli + 1) * time.Millisecond)
	}
	h.failed.Add(5)
	w := h.waits()
	w.summarize()
	near(t, "p50", float64(w.P50), 500, 1.0/64)
	near(t, "p99", float64(w.P99), 990, 1.0/64)
	if w.P50 < 500 || w.P99 < 990 || w.P999.String() != "inf" || w.Max.String() != "inf" {
		t.Errorf("%v %v %v %v", w.P50, w.P99, w.P999, w.Max)
	}
}

func TestStallIsSilenceInEveryShard(t *testing.T) {
	shard := func(writes ...time.Duration) Report {
		tally := newTally(time.Second)
		for _, milli := range writes {
			tally.answered(opPut, 0, milli*time.Millisecond, true)
			tally.answered(opRead, 0, (milli+200)*time.Millisecond, false)
		}
		return tally.report()
	}
	r, err := Merge([]Report{shard(100, 900), shard(400)})
	if err != nil || r.LongestStall != 499 || r.Throughput != 5 || r.All.Answered != 6 {
		t.Errorf("%v: stall %v, throughput %v, answered %d", err, r.LongestStall, r.Throughput, r.All.Answered)
	}
}

func TestDistributions(t *testing.T) {
	const draws = 2_000_000
	z, hottest, sizes := newZipf(100_000), 0, 0
	placed := map[int]bool{}
	for rank := range z.n {
		placed[z.place(rank)] = true
	}
	a, inBurst := arrivals{rate: 1000, burst: 3, seconds: -5}, 0
	var due time.Duration
	for range draws {
		if z.draw() == z.place(0) {
			hottest++
		}
		sizes += spreadSize()
		if due = a.next(); (due+time.Minute)%time.Second < burstLength {
			inBurst++
		}
	}
	var zeta float64
	for i := range z.n {
		zeta += math.Pow(float64(i+1), -0.99)
	}
	near(t, "keys with a rank", float64(len(placed)), 100_000, 0)
	near(t, "the hottest key's share", float64(hottest)/draws, 1/zeta, 0.02)
	near(t, "mean spread size", float64(sizes)/draws, 222, 0.05)
	near(t, "share in bursts", float64(inBurst)/draws, 0.3, 0.02)
	near(t, "rate", draws/(due.Seconds()+5), 1000, 0.02)
}

func TestTwoSwapsFromOneVersionAreCaughtInEitherOrder(t *testing.T) {
	key := []byte("key")
	for _, order := range [][2]int64{{11, 12}, {12, 11}} {
		l := newLedger(true, stamp{1, 10}, 1, 0)
		won := func(index int64) error {
			return l.wrote(0, key, newValue(key, 30), stamp{1, 10}, stamp{1, index}, 10)
		}
		if first, second := won(order[0]), won(order[1]); first != nil || !errors.Is(second, errWrong) {
			t.Errorf("%v: %v, then %v", order, first, second)
		}
	}
}

func FuzzMerge(f *testing.F) {
	tally := newTally(time.Second)
	tally.answered(opPut, 0, time.Millisecond, true)
	tally.failed(opRead, 0, "timed out")
	report, _ := Merge([]Report{tally.report()})
	seed, _ := json.Marshal(report)
	f.Add(seed)
	f.Add([]byte(`{"seconds":1e300,"regions":{"a":{}},"servers":{}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var r Report
		if json.Unmarshal(text, &r) == nil {
			if sum, err := Merge([]Report{r, r}); err == nil {
				sum.print(io.Discard)
			}
		}
	})
}
