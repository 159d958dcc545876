package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// self is this program even if its file was replaced or deleted.
	self = "/proc/self/exe"

	// roleVariable is unset for the process that the user started, workerRole
	// for a worker, and a life for a supervisor that follows another.
	roleVariable = "KEELHAUL_ROLE"
	workerRole   = "worker"

	// What the supervisor says on the line between the two.
	beat     = '.'
	farewell = 'q'
	// beatSize is of the worker's beat, a number. So short a message is never split.
	beatSize = 8
)

// Main takes on this process's role, and never returns. The program runs again
// with the same arguments for each role, and must reach this call each time.
func Main(work Work) {
	role := os.Getenv(roleVariable)
	os.Unsetenv(roleVariable)
	// To lose the reader of our log is no reason to stop serving.
	signal.Ignore(syscall.SIGPIPE)
	if role != "" {
		_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or ps shows "exe"
	}
	if role == workerRole {
		os.Exit(runWorker(work))
	}
	code, err := supervise(role)
	if err != nil {
		fmt.Fprintln(os.Stderr, "keelhaul: supervisor:", err)
	}
	os.Exit(code)
}

// EndsWithParent makes a child process stop when the thread that started it ends.
func EndsWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }

func environment(role string) []string { return append(os.Environ(), roleVariable+"="+role) }

// say never waits. What does not get through is silence, which the other side handles.
func say(line int, word ...byte) {
	_ = unix.Sendto(line, word, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil)
}

// hear returns what has been said since it was last called.
func hear(line int, buffer []byte) []byte {
	n, _ := unix.Read(line, buffer)
	return buffer[:max(n, 0)]
}
