package client

import (
	"slices"
	"time"
)

// waits is a sample of how long the group has lately taken to answer.
type waits struct {
	// usual is what four fifths of the sample took at most, or zero while it is empty. So a few
	// stalls do not move it, and it allows for writes that are slower than the reads among them.
	usual time.Duration
	// doubt is a wait that so small a sample cannot show to be unusual. Each one halves it.
	doubt time.Duration

	sample [16]time.Duration
	count  int
	last   time.Time
}

// samplePause keeps a busy client from growing used to a failing replica before it has tried another.
const samplePause = 500 * time.Millisecond

func (w *waits) add(wait time.Duration, now time.Time) {
	if now.Sub(w.last) < samplePause {
		return
	}
	w.sample[w.count%len(w.sample)] = max(wait, 1)
	w.count, w.last, w.doubt = w.count+1, now, w.doubt/2
	sample := w.sample
	taken := sample[:min(w.count, len(sample))]
	slices.Sort(taken)
	w.usual = taken[(len(taken)-1)*4/5]
}
