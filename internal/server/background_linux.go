package server

import (
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readUsage() (u usage) {
	var own syscall.Rusage
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || syscall.Getrusage(syscall.RUSAGE_SELF, &own) != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return u
	}
	u.own = float64(own.Utime.Nano()+own.Stime.Nano()) / 1e9
	stat, _ := proc.Stat() // or else it has no cores
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			u.cores, u.unused = u.cores+1, u.unused+times.Idle+times.Iowait+times.Steal
		}
	}
	return u
}

// niceness returns that of the calling thread. The system call counts down from 20.
func niceness() (int, error) {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - priority, err
}

func lowerThread(steps int) {
	if now, err := niceness(); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), now+steps) // only a matter of speed
	}
}

// batchThreads says whether the threads wait their turn when they wake. It leaves alone any policy but those two.
func batchThreads(batch bool) {
	from, to := uint32(unix.SCHED_BATCH), uint32(unix.SCHED_NORMAL)
	if batch {
		from, to = to, from
	}
	threads, _ := procfs.AllThreads(syscall.Getpid()) // only a matter of speed
	for _, thread := range threads {
		if attributes, err := unix.SchedGetAttr(thread.PID, 0); err == nil && attributes.Policy == from {
			_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: to, Nice: attributes.Nice}, 0)
		}
	}
}
