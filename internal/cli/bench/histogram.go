package bench

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// histogram counts waits in microseconds, to within 1/64, without a lock.
type histogram struct {
	buckets [27 * 64]atomic.Int64 // up to 2^32 µs, over an hour
	failed  atomic.Int64
}

func (h *histogram) add(wait time.Duration) {
	micros := uint64(min(max(wait.Microseconds(), 0), math.MaxUint32))
	shift := max(bits.Len64(micros)-7, 0)
	h.buckets[shift*64+int(micros>>shift)].Add(1)
}

func (h *histogram) waits() Waits {
	w := Waits{Failed: h.failed.Load(), Buckets: map[int64]int64{}}
	for bucket := range h.buckets {
		if count := h.buckets[bucket].Load(); count != 0 {
			shift := max(bucket/64-1, 0)
			w.Buckets[int64(bucket-shift*64+1)<<shift-1] = count
		}
	}
	return w
}

// Waits is a distribution in which a failed request is infinitely slow.
type Waits struct {
	Answered int64  `json:"answered"`
	Failed   int64  `json:"failed"`
	P50      Millis `json:"p50_ms"`
	P99      Millis `json:"p99_ms"`
	P999     Millis `json:"p999_ms"`
	Max      Millis `json:"max_ms"`
	// Buckets counts the answered by their bucket's longest wait in microseconds.
	Buckets map[int64]int64 `json:"buckets"`
}

func (w *Waits) merge(other Waits) {
	if w.Buckets == nil {
		w.Buckets = map[int64]int64{}
	}
	w.Failed += other.Failed
	for micros, count := range other.Buckets {
		w.Buckets[micros] += count
	}
}

func (w *Waits) summarize() {
	w.Answered = 0
	for _, count := range w.Buckets {
		w.Answered += count
	}
	bounds := slices.Sorted(maps.Keys(w.Buckets))
	quantile := func(thousandths int64) Millis {
		rank := ((w.Answered+w.Failed)*thousandths + 999) / 1000
		if rank == 0 {
			return 0
		}
		for _, micros := range bounds {
			if rank -= w.Buckets[micros]; rank <= 0 {
				return Millis(micros) / 1000
			}
		}
		return Millis(math.Inf(1))
	}
	w.P50, w.P99, w.P999, w.Max = quantile(500), quantile(990), quantile(999), quantile(1000)
}

// Millis is a wait in milliseconds. JSON has no infinity, so there it is "inf".
type Millis float64

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == `"inf"` {
		*m = Millis(math.Inf(1))
		return nil
	}
	value, err := strconv.ParseFloat(string(text), 64)
	*m = Millis(value)
	return err
}
