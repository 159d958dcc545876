// Package lookup keeps the look-up of a host's name out of a short timeout, and gives each of its addresses a turn.
package lookup

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"
)

// Longest is how long a look-up may take. The usual resolver waits 5 s for each dead name server.
const Longest = 12 * time.Second

// ThenTimeout is [context.WithTimeout] for one dial or HTTP request, but the time counts only from
// when the address is known.
func ThenTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(Longest, func() { cancel(context.DeadlineExceeded) })
	var first sync.Once
	trace := &httptrace.ClientTrace{ConnectStart: func(_, _ string) { first.Do(func() { timer.Reset(timeout) }) }}
	return httptrace.WithClientTrace(ctx, trace), func() {
		timer.Stop()
		cancel(nil)
	}
}
