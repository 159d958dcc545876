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

// timerSlack is how late the kernel may wake a sleeper. While a thread waits for the
// disk, Go's monitor naps for 20 µs at a time, and that took a seventh of a replica's time.
const timerSlack = 400 * time.Microsecond

func startWorker() (pid, line int, err error) {
	// A process cannot set it for the runtime's threads, but they inherit it from this one.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // only a matter of speed
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, 0, err
	}
	defer unix.Close(ends[1])
	snare, err := snareCrashes()
	if err == nil {
		defer unix.Close(snare)
		pid, err = syscall.ForkExec(self, os.Args, &syscall.ProcAttr{
			Env:   environment(workerRole),
			Files: []uintptr{0, 1, 2, workerLine: uintptr(ends[1]), workerSnare: uintptr(snare)},
			Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		})
	}
	if err != nil {
		unix.Close(ends[0])
	}
	return pid, ends[0], err
}

// snareCrashes turns a crash of this process into a hang. If it died, the
// kernel would kill the worker, as it must for kill -9; if it hangs, the worker
// replaces it. So the runtime is told to copy its last words into a pipe that
// is full. Only the worker holds the other end, which is returned: with no
// worker the write fails, and the crash goes ahead.
func snareCrashes() (int, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	output := os.NewFile(uintptr(ends[1]), "snare")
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
