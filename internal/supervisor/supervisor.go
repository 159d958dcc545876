// Package supervisor keeps a replica running although any of its memory may be
// overwritten, the Go runtime's included.
//
// The process that was started is the supervisor. It runs the same program
// again as the worker, and the two exchange a beat every tick:
//
//	the worker crashes or falls silent      the supervisor re-executes itself, then starts another
//	the worker holds more than it needs     the same; each of its beats says how much memory that is
//	the supervisor crashes or falls silent  the worker starts an heir, kills the supervisor, and dies with it
//	the supervisor is killed                the kernel kills the worker
//	both are paused                         nothing: silence is counted in ticks lived, not read off a clock
//
// If both break at once, or the supervisor is too damaged to report its own
// crash, only a service manager can help: run it under one.
//
// Nothing here touches a replica's data, so no number of restarts can lose any.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// Work runs a replica until ctx ends. It calls progress about every 100 ms for
// as long as it can show that it works, while it starts up too, with the
// bytes of memory that it needs.
type Work func(ctx context.Context, progress func(needs uint64)) error

// Refuse marks an error that starting again will not cure. If the first worker
// returns one, the program ends with it. Later workers are always replaced:
// that configuration has worked, and nobody is there to start it again.
func Refuse(err error) error { return refusal{err} }

type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

const (
	tick = 100 * time.Millisecond

	// How long each side bears the other's silence, in ticks.
	patience        = 40
	startupPatience = 150
	stopPatience    = 50
	// bloatPatience is how long a worker may hold more memory than it needs.
	bloatPatience = 10
)

// A worker's exit codes. Any other, or a signal, is a crash.
const (
	exitStopped = 0
	exitFailed  = 1
	exitRefused = 78
)

// perform runs work until it is told to stop, and returns the exit code.
func perform(work Work, stop chan os.Signal, progress func(uint64)) int {
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT)
	ctx, cancel := context.WithCancelCause(context.Background())
	told := errors.New("told to stop")
	go func() {
		<-stop
		cancel(told)
	}()
	err := work(ctx, progress)
	if context.Cause(ctx) == told {
		if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, told) {
			slog.Warn("error while stopping", "error", err)
		}
		return exitStopped
	}
	if errors.As(err, new(refusal)) {
		fmt.Fprintln(os.Stderr, "keelhaul:", err)
		return exitRefused
	}
	slog.Error("the worker gave up", "error", err)
	return exitFailed
}
