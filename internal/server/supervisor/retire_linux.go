package supervisor

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// retireSignal stops a supervisor as SIGTERM does, and tells it that nothing should start it again.
	retireSignal = syscall.SIGPWR
	// exitRetired is the exit code after which the unit in deploy/ does not restart.
	exitRetired = 75
)

// exitCodeAfter returns the exit code of a supervisor that a signal has stopped.
func exitCodeAfter(signal os.Signal) int {
	if signal == retireSignal && underSystemd() {
		return exitRetired
	}
	return 0
}

// Processes returns the processes whose command lines the caller may read.
func Processes() (found []Process) {
	all, _ := procfs.AllProcs() // without /proc none is found, and the lock on the data directory says so
	for _, p := range all {
		if arguments, _ := p.CmdLine(); len(arguments) > 0 {
			found = append(found, Process{ID: p.PID, Arguments: arguments[1:], Dir: fmt.Sprint("/proc/", p.PID)})
		}
	}
	return found
}

// Retire stops the supervisors and workers that a test selects, and returns once there is none. It wakes
// those that are paused, and kills those that take longer than a supervisor needs for a worker that hangs.
func Retire(ctx context.Context, selects func(Process) bool) error {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(tick / 2) {
		running := slices.DeleteFunc(Processes(), func(p Process) bool { return !selects(p) })
		if len(running) == 0 {
			return nil
		}
		signal := retireSignal
		if time.Since(began) > (stopTicks+10)*tick {
			signal = syscall.SIGKILL
		}
		for _, p := range running {
			_ = syscall.Kill(p.ID, signal) // it may have ended meanwhile
			_ = syscall.Kill(p.ID, syscall.SIGCONT)
		}
	}
	return context.Cause(ctx)
}
