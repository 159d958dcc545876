package supervisor

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

// life is all that a supervisor knows of the worker before its own.
type life struct {
	pid     int
	strikes int           // short lives in a row before this one
	born    time.Duration // since boot
	first   bool
}

const (
	lifeFormat = "%d,%d,%d,%t"

	longLife       = time.Minute
	mostStrikes    = 5
	shortestDelay  = 100 * time.Millisecond // doubles with each strike after the first
	strikePatience = patience / 4           // so that a slow machine is not taken for a hung one for ever
)

func (l life) String() string { return fmt.Sprintf(lifeFormat, l.pid, l.strikes, l.born, l.first) }

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return time.Duration(now.Nano())
}

// supervise sees one worker through its life. It returns only if the program is to end.
func supervise(role string) (code int, err error) {
	// The worker dies with the thread that started it.
	runtime.LockOSThread()
	// A collection reads the whole heap, and would trip over damage that does not otherwise matter.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(64 << 20)
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT)

	current := life{first: role == ""}
	var last life
	if _, err := fmt.Sscanf(role, lifeFormat, &last.pid, &last.strikes, &last.born, &last.first); err == nil && last.pid > 0 {
		status := bury(last.pid)
		switch {
		case status.ExitStatus() == exitStopped:
			return 0, nil
		case status.ExitStatus() == exitRefused && last.first:
			return 1, nil
		case sinceBoot()-last.born < longLife:
			current.strikes = min(max(last.strikes, 0)+1, mostStrikes)
		}
		slog.Warn("replacing the worker", "pid", last.pid, "exit", describe(status))
	}

	delay := shortestDelay << current.strikes / 2
	if current.strikes <= 1 {
		delay = 0
	}
	for ; ; delay = time.Second {
		select {
		case <-stop:
			return 0, nil
		case <-time.After(delay):
		}
		notify(daemon.SdNotifyWatchdog)
		current.born = sinceBoot()
		var line int
		if current.pid, line, err = startWorker(); err == nil {
			return attend(current, line, stop)
		}
		if current.first {
			return 1, err
		}
		slog.Error("cannot start a worker", "error", err)
	}
}

// attend watches a worker. What follows its end is left to a new image of this
// process, since whatever damaged the worker may have damaged us too.
func attend(worker life, line int, stop chan os.Signal) (code int, err error) {
	successor, err := prepareExec(self, os.Args, environment(worker.String()))
	if err != nil {
		return 1, err
	}
	exchangeBeats(line, patience+worker.strikes*strikePatience, newScales(worker.pid), stop)
	if len(stop) == 0 {
		return 1, successor.exec()
	}
	notify(daemon.SdNotifyStopping)
	say(line, farewell)
	for range stopPatience {
		if hasEnded(line) {
			break
		}
	}
	bury(worker.pid)
	return 0, nil
}

// exchangeBeats returns when the worker has ended, fallen silent or swollen, when this
// process is told to stop, or when it finds itself damaged.
func exchangeBeats(line, limit int, scales *scales, stop chan os.Signal) {
	debug.SetPanicOnFault(true)
	defer func() { _ = recover() }()
	underSystemd, ready := os.Getenv("NOTIFY_SOCKET") != "", false
	var buffer [256 * beatSize]byte
	for credit := startupPatience; credit > 0 && len(stop) == 0 && !hasEnded(line); credit = min(credit, startupPatience) - 1 {
		say(line, beat)
		beats := hear(line, buffer[:])
		if scales.tooHeavy(beats) {
			return
		}
		if len(beats) > 0 {
			credit = limit
			if !ready {
				ready = true
				notify(daemon.SdNotifyReady)
			}
		}
		if underSystemd {
			notify(daemon.SdNotifyWatchdog)
		}
	}
}

// hasEnded waits up to a tick for the worker's end of the line to close. Signals
// do not lengthen the wait, or a stream of them would keep this process from beating.
func hasEnded(line int) bool {
	for began := sinceBoot(); ; {
		left := min(max(began+tick-sinceBoot(), 0), tick)
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(line), Events: unix.POLLRDHUP}}, int(left.Milliseconds()))
		if err != unix.EINTR {
			return n != 0
		}
	}
}

func notify(state string) { _, _ = daemon.SdNotify(false, state) } // if systemd misses it, it restarts us

// bury ends a worker if it still runs, and returns how it ended. It signals
// only a child of this process, whatever number it is given.
func bury(pid int) (status unix.WaitStatus) {
	for flags := unix.WNOHANG; pid > 0; flags = 0 {
		ended, err := unix.Wait4(pid, &status, flags, nil)
		if ended == pid {
			return status
		}
		if err != nil && err != unix.EINTR {
			break
		}
		_ = unix.Kill(pid, unix.SIGKILL) // it may have ended meanwhile
	}
	return unix.WaitStatus(unix.SIGKILL)
}

func describe(status unix.WaitStatus) string {
	if status.Signaled() {
		return status.Signal().String()
	}
	return fmt.Sprint("code ", status.ExitStatus())
}
