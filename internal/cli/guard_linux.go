package cli

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// executable is this program, even if an upgrade has replaced its file.
func executable() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans keeps a descendant whose parent has ended from passing to init.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// arm has each end send SIGKILL to a target, numbered as for kill(2), when the other closes.
func (w tripwire) arm(target int) {
	for _, end := range w {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETOWN, target)
		if _, err := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(syscall.SIGKILL)); err == nil {
			_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		}
	}
}

// newFuse returns a function that sets when, by sharedClock, Linux kills this process, even if it is paused.
func newFuse() (set func(time.Duration), err error) {
	event := struct {
		_      uintptr
		signal int32
		_      [14]int32
	}{signal: int32(syscall.SIGKILL)}
	var timer int32
	if _, _, failure := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer))); failure != 0 {
		return nil, os.NewSyscallError("timer_create", failure)
	}
	return func(at time.Duration) {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(at, 1)))} // Zero would stop the timer.
		_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}, nil
}

// processes is where Linux lists them. Tests point it elsewhere.
var processes = "/proc/"

// parents returns the parent of each descendant that can be found, but for the spared among
// [children] and theirs.
//
// /proc may be that of an outer PID namespace. Its numbers then mean other processes here, and a
// neighbouring namespace has ours again. So descent is traced in its numbers, and only then translated.
func parents(spared ...int) map[int]int {
	parentOf := map[int]int{}
	link, _ := os.Readlink(processes + "self")
	self, _ := strconv.Atoi(link)
	depth := len(numbers(self)) - 1
	if depth < 1 && self != os.Getpid() {
		return parentOf
	}
	listed, here := listChildren(), map[int]int{self: os.Getpid()}
	// Only this process's threads are asked. A step may have thousands, and the kill would come late.
	named, _ := children()
	listed[self] = append(listed[self], named...)
	for queue := []int{self}; len(queue) > 0; queue = queue[1:] {
		parent := queue[0]
		for _, child := range listed[parent] {
			if here[child] != 0 || slices.Contains(spared, child) {
				continue
			}
			here[child], queue = here[parent], append(queue, child) // One with no number here is passed over.
			if pid := translate(child, depth); pid > 0 {
				here[child], parentOf[pid] = pid, here[parent]
			}
		}
	}
	return parentOf
}

// translate returns a process's number in a namespace that lies some levels below that of /proc, or 0.
func translate(pid, depth int) int {
	if depth < 1 {
		return pid
	}
	if all := numbers(pid); depth < len(all) {
		return all[depth]
	}
	return 0
}

// numbers returns a process's number in each namespace, from that of /proc down to its own.
func numbers(pid int) []int {
	status, _ := os.ReadFile(processes + strconv.Itoa(pid) + "/status")
	_, line, _ := bytes.Cut(status, []byte("\nNSpid:"))
	line, _, _ = bytes.Cut(line, []byte("\n"))
	return integers(line)
}

// children returns this process's, as /proc numbers them, and whether those are all. They are not
// sure to be if one is reaped meanwhile. Its threads name even the children that /proc hides.
func children() (pids []int, all bool) {
	tasks := processes + "self/task/"
	threads, err := os.ReadDir(tasks)
	all = err == nil
	for _, thread := range threads {
		named, err := os.ReadFile(tasks + thread.Name() + "/children")
		pids, all = append(pids, integers(named)...), all && err == nil
	}
	return pids, all
}

// listChildren returns the processes that /proc shows, by their parents. Those may be hidden, and
// some kernels do not name a thread's children.
func listChildren() map[int][]int {
	listed := map[int][]int{}
	entries, _ := os.ReadDir(processes)
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// The state and the parent follow the name, which may hold anything.
		stat, _ := os.ReadFile(processes + entry.Name() + "/stat")
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
			parent, _ := strconv.Atoi(string(fields[1]))
			listed[parent] = append(listed[parent], pid)
		}
	}
	return listed
}

func integers(text []byte) (all []int) {
	for field := range bytes.FieldsSeq(text) {
		n, _ := strconv.Atoi(string(field))
		all = append(all, n)
	}
	return all
}
