package cli

import (
	"bytes"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// executable is this program, even if an upgrade has replaced its file.
func executable() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans keeps a descendant whose parent has ended from passing to init.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// arm has each end send SIGKILL to a process group when the other closes.
func (w tripwire) arm(group int) {
	for _, end := range w {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETOWN, -group)
		if _, err := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(syscall.SIGKILL)); err == nil {
			_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		}
	}
}

// processes is where Linux lists them. Tests point it elsewhere.
var processes = "/proc/"

// parents returns the parent of each process that this one may see.
func parents() map[int]int {
	parentOf := map[int]int{}
	if self, _ := os.Readlink(processes + "self"); self != strconv.Itoa(os.Getpid()) {
		return parentOf // Its numbers are those of another namespace.
	}
	entries, _ := os.ReadDir(processes)
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// The state and the parent follow the name, which may hold anything.
		stat, _ := os.ReadFile(processes + entry.Name() + "/stat")
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
			parentOf[pid], _ = strconv.Atoi(string(fields[1]))
		}
	}
	return parentOf
}
