package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"syscall"
	"time"
)

// The descriptors that a worker inherits.
const (
	workerSocket    = 3
	workerCrashPipe = 4
)

func runWorker(work Work) int {
	syscall.CloseOnExec(workerSocket)
	syscall.CloseOnExec(workerCrashPipe)
	stop := make(chan os.Signal, 2)
	go watchSupervisor(stop)
	return perform(work, stop, func(needs uint64) { send(workerSocket, binary.NativeEndian.AppendUint64(nil, needs)...) })
}

func watchSupervisor(stop chan<- os.Signal) {
	var buffer [256]byte
	// A corrupt count wraps around instead of triggering at once, because a false alarm costs a
	// restart.
	for silence := uint(0); ; silence = (silence + 1) % (silenceTicks + 1) {
		time.Sleep(tick)
		heard := receive(workerSocket, buffer[:])
		if bytes.IndexByte(heard, stopRequest) >= 0 {
			stop <- syscall.SIGTERM
			return
		}
		if bytes.IndexByte(heard, killWarning) >= 0 {
			hangUp()
		}
		if len(heard) > 0 || isHeldUp(os.Getppid()) {
			silence = 0
		}
		if silence == silenceTicks {
			replaceSupervisor()
		}
	}
}

// hangUp shuts every network socket, and then the one to the supervisor. A thread that waits for a disk
// may outlive a kill, and until it ends the kernel keeps the sockets open, and even accepts connections.
func hangUp() {
	for range 2 { // the second time for what was accepted during the first
		open, _ := os.ReadDir("/proc/self/fd")
		for _, entry := range open {
			socket, _ := strconv.Atoi(entry.Name())
			domain, _ := syscall.GetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_DOMAIN)
			if socket > workerCrashPipe && (domain == syscall.AF_INET || domain == syscall.AF_INET6) {
				_ = syscall.Shutdown(socket, syscall.SHUT_RDWR) // it may have been closed meanwhile
			}
		}
	}
	_ = syscall.Shutdown(workerSocket, syscall.SHUT_RDWR) // the supervisor does not wait long for this
}

// isHeldUp reports that a process is stopped, traced or waiting for a disk,
// which explains its silence.
func isHeldUp(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	state := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	return len(state) > 0 && bytes.ContainsAny(state[0], "TtD")
}

// replaceSupervisor starts a new supervisor in the same process group, kills the old one, and exits.
func replaceSupervisor() {
	supervisor := os.Getppid()
	slog.Warn("replacing the supervisor", "pid", supervisor)
	if supervisor == 1 {
		return // process 1 cannot be killed from inside its container, so the container must be restarted
	}
	_, err := syscall.ForkExec(self, os.Args, &syscall.ProcAttr{Env: environment(workerRecord{}.String()), Files: []uintptr{0, 1, 2}})
	if err != nil {
		slog.Error("cannot start a supervisor", "error", err)
		return
	}
	_ = syscall.Kill(supervisor, syscall.SIGKILL) // it may have ended meanwhile
	os.Exit(exitFailed)
}
