package access

import (
	"context"
	"sync/atomic"
	"time"
)

// Go shares the processor among goroutines, so a client with thousands of streams that never pause
// would get nearly all of it, and the consensus node would wait behind them. So the messages that
// no other limit holds back are rationed: each stream has a small allowance, and beyond that draws
// on its principal's. A stream that has used up both is not read, which stops its sender too.
//
// A controller lives within the first, however many share its name. A proxy lives within the second.
const (
	// A message may come at every interval, and what was not used can be saved up for the time of a burst.
	streamInterval, streamBurst       = time.Second / 2, 4 * time.Second
	principalInterval, principalBurst = time.Second / 20_000, time.Second
	futileWeight                      = 10
	throttleTime                      = 100 * time.Millisecond
)

// An Allowance limits the rate of one stream's messages. The zero Allowance is full.
//
// Invariant: it is full again within the time of a burst.
// Restored: any other value counts as full.
type Allowance struct {
	// fullAt is counted from origin.
	fullAt atomic.Int64
}

var origin = time.Now()

// take spends some of an allowance, unless too little is left.
func (a *Allowance) take(cost, burst time.Duration) bool {
	for {
		fullAt := a.fullAt.Load()
		now := time.Since(origin)
		spent := time.Duration(fullAt) - now
		if spent < 0 || spent > burst {
			spent = 0
		}
		if spent += cost; spent > burst {
			return false
		}
		if a.fullAt.CompareAndSwap(fullAt, int64(now+spent)) {
			return true
		}
	}
}

// Throttle waits until a stream may go on to another message, or ctx ends. A message is futile if it
// can have done no good.
func (c *Caller) Throttle(ctx context.Context, stream *Allowance, futile bool) {
	cost := principalInterval
	if futile {
		cost *= futileWeight
	}
	for c.controller != nil && !stream.take(streamInterval, streamBurst) && !c.principal.Load().allowance.take(cost, principalBurst) {
		if !sleep(ctx, throttleTime) {
			return
		}
	}
}
