package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"
)

// The descriptors that a worker inherits.
const (
	workerLine  = 3
	workerSnare = 4
)

func runWorker(work Work) int {
	syscall.CloseOnExec(workerLine)
	syscall.CloseOnExec(workerSnare)
	stop := make(chan os.Signal, 2)
	go watchSupervisor(stop)
	return perform(work, stop, func(needs uint64) { say(workerLine, binary.NativeEndian.AppendUint64(nil, needs)...) })
}

func watchSupervisor(stop chan<- os.Signal) {
	var buffer [256]byte
	// A count that is out of range starts over: a false alarm costs a restart.
	for silence := uint(0); ; silence = (silence + 1) % (patience + 1) {
		time.Sleep(tick)
		heard := hear(workerLine, buffer[:])
		if bytes.IndexByte(heard, farewell) >= 0 {
			stop <- syscall.SIGTERM
			return
		}
		if len(heard) > 0 || isHeldUp(os.Getppid()) {
			silence = 0
		}
		if silence == patience {
			depose()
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

// depose puts a new supervisor in the place of ours, in the same process group.
func depose() {
	supervisor := os.Getppid()
	slog.Warn("replacing the supervisor", "pid", supervisor)
	if supervisor == 1 {
		return // the kernel shields it; whoever runs the container must restart it
	}
	_, err := syscall.ForkExec(self, os.Args, &syscall.ProcAttr{Env: environment(life{}.String()), Files: []uintptr{0, 1, 2}})
	if err != nil {
		slog.Error("cannot start a supervisor", "error", err)
		return
	}
	_ = syscall.Kill(supervisor, syscall.SIGKILL) // it may have ended meanwhile
	os.Exit(exitFailed)
}
