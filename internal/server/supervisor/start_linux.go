package supervisor

import (
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a sleeping thread. While a thread waits for the disk,
// the Go runtime's monitor sleeps for 20 µs at a time, and with the default slack those wakeups took
// a seventh of a replica's time.
const timerSlack = 400 * time.Microsecond

func startWorker() (pid, socket int, err error) {
	// The worker cannot set the slack for its runtime's threads, but they inherit it from this
	// thread.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // only a matter of speed
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, 0, err
	}
	defer unix.Close(ends[1])
	crashPipe, err := hangOnCrash()
	if err == nil {
		defer unix.Close(crashPipe)
		pid, err = syscall.ForkExec(self, os.Args, &syscall.ProcAttr{
			Env:   environment(workerRole),
			Files: []uintptr{0, 1, 2, workerSocket: uintptr(ends[1]), workerCrashPipe: uintptr(crashPipe)},
			Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		})
	}
	if err != nil {
		unix.Close(ends[0])
	}
	return pid, ends[0], err
}

// hangOnCrash turns a crash of the supervisor into a hang. If the supervisor died, the kernel would
// kill the worker, as it must for kill -9. If the supervisor hangs, the worker replaces it. So the
// runtime is told to copy its crash report into a pipe that is already full. The pipe's read end is
// returned, and only the worker keeps it open. Without a worker the write fails, and the crash goes
// ahead.
func hangOnCrash() (int, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	output := os.NewFile(uintptr(ends[1]), "crash-pipe")
	defer output.Close()
	// A container's first process cannot be replaced from within.
	if os.Getpid() == 1 {
		return ends[0], nil
	}
	size, err := unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, 1)
	if err == nil {
		_, err = output.Write(make([]byte, size))
	}
	if err = errors.Join(err, debug.SetCrashOutput(output, debug.CrashOptions{})); err != nil {
		slog.Warn("a crash of the supervisor will end the replica", "error", err)
	}
	return ends[0], nil
}
