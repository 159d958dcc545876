package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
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
	var arguments []string
	for _, argument := range os.Args {
		arguments = append(arguments, strings.Clone(argument))
	}
	go watchSupervisor(stop, arguments)
	return perform(work, stop, func(needs uint64) { send(workerSocket, binary.NativeEndian.AppendUint64(nil, needs)...) })
}

// watchSupervisor also holds the arguments to a copy, since a new supervisor would keep any damage to them for good.
func watchSupervisor(stop chan<- os.Signal, arguments []string) {
	var buffer [256]byte
	// A corrupt count wraps around instead of triggering at once, because a false alarm costs a
	// restart.
	for silence := uint(0); ; silence = (silence + 1) % (silenceTicks + 1) {
		time.Sleep(tick)
		if !slices.Equal(os.Args, arguments) {
			slog.Error("the worker's command line has been damaged")
			os.Exit(exitFailed)
		}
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
