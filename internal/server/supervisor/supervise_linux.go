package supervisor

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/monotonic"
)

// workerRecord describes a worker. It is all that a supervisor passes on to its successor.
type workerRecord struct {
	pid      int
	failures int           // consecutive short-lived workers before this one
	started  time.Duration // since boot
	first    bool
}

const (
	workerRecordFormat = "%d,%d,%d,%t"

	stableAfter     = time.Minute
	maxFailures     = 5
	minDelay        = 100 * time.Millisecond // doubles with each short-lived worker after the first
	ticksPerFailure = silenceTicks / 4       // added for each, so that a slow machine is not taken for hung for ever
)

func (l workerRecord) String() string {
	return fmt.Sprintf(workerRecordFormat, l.pid, l.failures, l.started, l.first)
}

// supervise starts one worker and watches it until it ends. It returns only if the program is to
// exit.
func supervise(role string) (code int, err error) {
	// The worker dies with the thread that started it.
	runtime.LockOSThread()
	// Garbage collection reads the whole heap, and would crash on corruption that is otherwise
	// harmless.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(64 << 20)
	// The runtime's timers may be damaged by the time that there is something to log.
	stderr.pause = func() { _, _ = unix.Poll(nil, 1) }
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT, retireSignal)

	current := workerRecord{first: role == ""}
	var last workerRecord
	if _, err := fmt.Sscanf(role, workerRecordFormat, &last.pid, &last.failures, &last.started, &last.first); err == nil && last.pid > 0 {
		status := reap(last.pid)
		switch {
		case status.ExitStatus() == exitStopped:
			return 0, nil
		case status.ExitStatus() == exitRefused && last.first:
			return 1, nil
		case monotonic.Now()-last.started < stableAfter:
			current.failures = min(max(last.failures, 0)+1, maxFailures)
		}
		slog.Warn("replacing the worker", "pid", last.pid, "exit", describe(status))
	}

	delay := minDelay << current.failures / 2
	if current.failures <= 1 {
		delay = 0
	}
	for ; ; delay = time.Second {
		select {
		case signal := <-stop:
			return exitCodeAfter(signal), nil
		case <-time.After(delay):
		}
		pingManager()
		current.started = monotonic.Now()
		var socket int
		if current.pid, socket, err = startWorker(); err == nil {
			return watchWorker(current, socket, stop)
		}
		if current.first {
			return 1, err
		}
		slog.Error("cannot start a worker", "error", err)
	}
}

// watchWorker watches a worker. When the worker fails, this process re-executes itself before
// starting the next, because whatever corrupted the worker may have corrupted the supervisor too.
func watchWorker(worker workerRecord, socket int, stop chan os.Signal) (code int, err error) {
	successor, err := prepareExec(self, os.Args, environment(worker.String()))
	if err != nil {
		return 1, err
	}
	exchangeBeats(socket, silenceTicks+worker.failures*ticksPerFailure, newMemoryMonitor(worker.pid), stop)
	if len(stop) == 0 {
		stopCatching(stop)
	}
	if len(stop) == 0 {
		ask(socket, killWarning, hangUpTicks)
		return 1, successor.exec()
	}
	notify(daemon.SdNotifyStopping)
	ask(socket, stopRequest, stopTicks)
	reap(worker.pid)
	return exitCodeAfter(<-stop), nil
}

// ask sends the worker a request, and gives it some ticks to close its end of the socket.
func ask(socket int, request byte, ticks int) {
	defer func() { _ = recover() }()
	send(socket, request)
	for range ticks {
		if hasEnded(socket) {
			return
		}
	}
}

// stopCatching keeps a signal from being lost in an exec. One that was caught is then in the
// channel, and a later one ends the process, and so the worker. The runtime may be too damaged to
// do that, so the wait for it is limited, and needs no timer.
func stopCatching(stop chan os.Signal) {
	defer func() { _ = recover() }()
	var done atomic.Bool
	go func() {
		for signal.Stop(stop); handlingSignal(); {
			_, _ = unix.Poll(nil, 1)
		}
		done.Store(true)
	}()
	for began := monotonic.Now(); !done.Load() && monotonic.Now()-began < 10*tick; {
		_, _ = unix.Poll(nil, 1)
	}
}

// exchangeBeats exchanges heartbeats with the worker. It returns when the worker has exited, fallen
// silent or used too much memory, when this process is told to stop, or when this process panics.
func exchangeBeats(socket, limit int, memory *memoryMonitor, stop chan os.Signal) {
	debug.SetPanicOnFault(true)
	defer func() { _ = recover() }()
	ready := false
	var buffer [256 * beatSize]byte
	for credit := startupTicks; credit > 0 && len(stop) == 0 && !hasEnded(socket); credit = min(credit, startupTicks) - 1 {
		send(socket, beat)
		beats := receive(socket, buffer[:])
		if memory.exceeded(beats) {
			return
		}
		if len(beats) > 0 {
			credit = limit
			ready = ready || notify(daemon.SdNotifyReady)
		}
		pingManager()
	}
}

// hasEnded waits up to a tick for the worker to close its end of the socket. Signals do not extend
// the wait, or else a stream of signals would stop this process's heartbeats.
func hasEnded(socket int) bool {
	for began := monotonic.Now(); ; {
		left := min(max(began+tick-monotonic.Now(), 0), tick)
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}, int(left.Milliseconds()))
		if err != unix.EINTR {
			return n != 0
		}
	}
}

// reap kills a worker if it is still running, and returns its exit status. It signals only a child
// of this process, even if pid is corrupt.
func reap(pid int) (status unix.WaitStatus) {
	reaped := make(chan struct{})
	defer close(reaped)
	go reportUndead(pid, reaped)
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

// reportUndead hangs up for a worker that has outlived its kill, and says so once a minute. No other worker
// can start meanwhile, since this one holds the data directory. So systemd is kept from replacing the supervisor too.
func reportUndead(pid int, reaped <-chan struct{}) {
	const first, every = 3, 60
	for seconds := 1; ; seconds++ {
		select {
		case <-reaped:
			return
		case <-time.After(time.Second):
		}
		pingManager()
		if seconds <= first {
			hangUpFor(pid)
		}
		if seconds%every == first {
			slog.Error("the worker was killed but does not end, as when a disk hangs; this replica is out until it does", "pid", pid, "seconds", seconds)
		}
	}
}

func describe(status unix.WaitStatus) string {
	if status.Signaled() {
		return status.Signal().String()
	}
	return fmt.Sprint("code ", status.ExitStatus())
}
