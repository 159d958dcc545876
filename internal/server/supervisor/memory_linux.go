package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// memoryMonitor compares the worker's resident memory, as the kernel reports it, with what the
// worker says that it needs. It does not allocate, because the supervisor runs with garbage
// collection off.
type memoryMonitor struct {
	statm int
	// excessTicks counts the consecutive ticks on which the worker held more than it needs.
	excessTicks uint
	buffer      [128]byte
}

// newMemoryMonitor returns a monitor for a process. Without /proc the monitor never finds an excess.
func newMemoryMonitor(pid int) *memoryMonitor {
	statm, _ := unix.Open(fmt.Sprintf("/proc/%d/statm", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &memoryMonitor{statm: statm}
}

// exceeded reports whether the worker has held too much memory for too long. It judges only by
// heartbeats that have just arrived, so a worker that is starved of CPU is not held to an outdated
// figure.
func (s *memoryMonitor) exceeded(beats []byte) bool {
	if len(beats) < beatSize {
		return false
	}
	holds, needs := s.resident(), binary.NativeEndian.Uint64(beats[len(beats)-beatSize:])
	if s.excessTicks = s.excessTicks%excessMemoryTicks + 1; holds <= needs {
		s.excessTicks = 0
	}
	if s.excessTicks == excessMemoryTicks {
		slog.Warn("the worker holds more memory than it needs", "holds_mib", holds>>20, "needs_mib", needs>>20)
	}
	return s.excessTicks == excessMemoryTicks
}

func (s *memoryMonitor) resident() (pages uint64) {
	n, _ := unix.Pread(s.statm, s.buffer[:], 0)
	_, rest, _ := bytes.Cut(s.buffer[:max(n, 0)], []byte{' '})
	digits, _, _ := bytes.Cut(rest, []byte{' '})
	for _, digit := range digits {
		pages = 10*pages + uint64(digit-'0')
	}
	return pages * uint64(os.Getpagesize())
}
