//go:build !linux

package cli

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

func executable() (string, error) { return os.Executable() }

// adoptOrphans takes Linux. Elsewhere a process that was orphaned before the stop is out of reach.
func adoptOrphans() {}

func diesWithParent() *syscall.SysProcAttr { return nil }

func (tripwire) arm(int) {}

func newFuse() (set func(time.Duration), err error) { return func(time.Duration) {}, nil }

// children takes Linux. Elsewhere none is known to be inherited, so none is spared.
func children() (pids []int, all bool) { return nil, false }

// parents returns the parent of each process.
func parents(...int) map[int]int {
	parentOf := map[int]int{}
	ps := exec.Command("/bin/ps", "-A", "-o", "pid=", "-o", "ppid=")
	listed, _ := ps.Output() // reap may take its status
	for line := range strings.Lines(string(listed)) {
		var pid, parent int
		if _, err := fmt.Sscan(line, &pid, &parent); err == nil && pid != ps.Process.Pid {
			parentOf[pid] = parent
		}
	}
	return parentOf
}

// A pen takes Linux.
type pen string

func newPen() pen { return "" }

func (pen) start(compose func() *exec.Cmd) (*exec.Cmd, error) {
	command := compose()
	return command, command.Start()
}

func (pen) kill() {}

func (pen) remove() {}
