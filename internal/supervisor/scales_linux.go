package supervisor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// scales compare the memory that the kernel says a worker holds with what the
// worker says that it needs. They make no garbage, which is not collected here.
type scales struct {
	statm int
	// overweight counts the ticks in a row on which it held more.
	overweight uint
	buffer     [128]byte
}

// newScales weigh nothing if there is no /proc.
func newScales(pid int) *scales {
	statm, _ := unix.Open(fmt.Sprintf("/proc/%d/statm", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &scales{statm: statm}
}

// tooHeavy takes beats that were just heard, so a worker that is short of time
// is not held to an old figure.
func (s *scales) tooHeavy(beats []byte) bool {
	if len(beats) < beatSize {
		return false
	}
	holds, needs := s.resident(), binary.NativeEndian.Uint64(beats[len(beats)-beatSize:])
	if s.overweight = s.overweight%bloatPatience + 1; holds <= needs {
		s.overweight = 0
	}
	if s.overweight == bloatPatience {
		slog.Warn("the worker holds more memory than it needs", "holds_mib", holds>>20, "needs_mib", needs>>20)
	}
	return s.overweight == bloatPatience
}

func (s *scales) resident() (pages uint64) {
	n, _ := unix.Pread(s.statm, s.buffer[:], 0)
	_, rest, _ := bytes.Cut(s.buffer[:max(n, 0)], []byte{' '})
	digits, _, _ := bytes.Cut(rest, []byte{' '})
	for _, digit := range digits {
		pages = 10*pages + uint64(digit-'0')
	}
	return pages * uint64(os.Getpagesize())
}
