// Package supervisor keeps a replica running although any of its memory may be overwritten,
// including the Go runtime's. The program calls [Main] with its work, and the work uses
// [Exclusively] to lock its data directory.
//
// The process that the user started is the supervisor. It runs the same program again as the worker,
// and the two exchange a heartbeat over a socket every tick:
//
//	the worker crashes or falls silent      the supervisor re-executes itself, then starts a new worker
//	the worker uses too much memory         the same; each heartbeat says how much memory it needs
//	the worker's arguments have changed     it exits, before it can pass them on to a new supervisor
//	the worker outlives the kill            the supervisor says so and waits; one of them has hung up on the worker's clients
//	the supervisor crashes or falls silent  the worker starts a new supervisor, kills the old one, and exits
//	the supervisor is killed                the kernel kills the worker
//	both are paused                         nothing, because silence is counted in ticks and not by a clock
//	the reader of the log stalls            nothing, because both write through [Stderr], which then drops lines
//
// If both processes fail at once, or the supervisor is too damaged to report its own crash, only a
// service manager can help, so run the program under one.
//
// This package never touches a replica's data, so no number of restarts can lose any.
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

// Work runs a replica until ctx ends. It must call progress about every 100 ms for as long as it is
// healthy, also during startup, with the number of bytes of memory that it needs.
type Work func(ctx context.Context, progress func(needs uint64)) error

// Refuse marks an error that a restart will not cure. If the first worker returns such an error, the
// program exits. Later workers are always replaced, because the configuration has worked before, and
// no operator may be there to start the program again.
func Refuse(err error) error { return refusal{err} }

type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

const (
	tick = 100 * time.Millisecond

	// How many ticks of silence are tolerated: in normal operation, at startup, and while stopping.
	silenceTicks = 40
	startupTicks = 150
	stopTicks    = 50
	// hangUpTicks is how long a worker has to end its connections before it is killed.
	hangUpTicks = 5
	// excessMemoryTicks is how long a worker may hold more memory than it needs.
	excessMemoryTicks = 10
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
		fmt.Fprintln(stderr, "keelhaul:", err)
		return exitRefused
	}
	slog.Error("the worker gave up", "error", err)
	return exitFailed
}
