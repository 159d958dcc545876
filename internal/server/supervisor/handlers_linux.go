package supervisor

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

var blockedSignals = regexp.MustCompile(`SigBlk:\s*([0-9a-f]+)`)

// handlingSignal reports whether some thread is in a signal's handler, or has been given one and waits for a processor.
// The runtime does not know of that signal yet, and an exec would end it with its thread. Only then does a thread block SIGTERM.
func handlingSignal() bool {
	threads, _ := filepath.Glob("/proc/self/task/*/status") // the pattern is well formed
	for _, thread := range threads {
		status, _ := os.ReadFile(thread) // a thread that has ended handles nothing
		if found := blockedSignals.FindSubmatch(status); found != nil {
			if mask, _ := strconv.ParseUint(string(found[1]), 16, 64); mask&(1<<(syscall.SIGTERM-1)) != 0 {
				return true
			}
		}
	}
	return false
}
