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

	// roleVariable is unset for the process that the user started, and workerRole for a worker. For
	// a supervisor that succeeds another, it holds the workerRecord of the last worker.
	roleVariable = "KEELHAUL_ROLE"
	workerRole   = "worker"

	// The bytes that the supervisor sends to the worker.
	beat        = '.'
	stopRequest = 'q'
	killWarning = 'k'
	// beatSize is the size of the worker's heartbeat, which is the memory that it needs. So short a
	// message is never split.
	beatSize = 8
)

// Main takes on this process's role, and never returns. The program runs again
// with the same arguments for each role, and must reach this call each time.
func Main(work Work) {
	role := os.Getenv(roleVariable)
	os.Unsetenv(roleVariable)
	// Keep serving even if the reader of the log goes away.
	signal.Ignore(syscall.SIGPIPE)
	if role != "" {
		_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or ps shows "exe"
	}
	if role == workerRole {
		exit(runWorker(work))
	}
	code, err := supervise(role)
	if err != nil {
		fmt.Fprintln(stderr, "keelhaul: supervisor:", err)
	}
	exit(code)
}

// EndsWithParent makes a child process stop when the thread that started it ends.
func EndsWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }

func environment(role string) []string { return append(os.Environ(), roleVariable+"="+role) }

// send never blocks. A message that does not get through looks like silence, which the other side
// handles.
func send(socket int, message ...byte) {
	_ = unix.Sendto(socket, message, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil)
}

// receive returns the bytes that have arrived since the last call, without blocking.
func receive(socket int, buffer []byte) []byte {
	n, _ := unix.Read(socket, buffer)
	return buffer[:max(n, 0)]
}
