package worker

import "context"

// StopAfter is [context.WithCancelCause], but the parent's end passes on only once drain has returned. So a worker
// that is told to stop can answer the writes in hand, and one that finds itself damaged still stops at once.
func StopAfter(parent context.Context, drain func()) (context.Context, context.CancelCauseFunc) {
	life, stop := context.WithCancelCause(context.WithoutCancel(parent))
	detach := context.AfterFunc(parent, func() {
		drain()
		stop(context.Cause(parent))
	})
	return life, func(cause error) {
		detach()
		stop(cause)
	}
}
