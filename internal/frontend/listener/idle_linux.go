package listener

import "golang.org/x/sys/unix"

// yieldCore lets any thread that waits for this core have it first.
func yieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // it cannot fail
