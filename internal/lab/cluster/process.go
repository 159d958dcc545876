package cluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// process is what /proc/PID/stat says.
type process struct {
	pid, parent, group int
	resident           int64
	// cpu includes that of the children that it has waited for.
	cpu time.Duration
}

// ClockTick is the unit of the times in /proc.
const ClockTick = 10 * time.Millisecond

// processes lists those that still hold files and ports. A zombie may, for as
// long as it has threads.
func processes() (all []process) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) < 22 || fields[0] == "Z" && fields[17] == "1" {
			continue
		}
		number := func(field int) int { n, _ := strconv.Atoi(fields[field]); return n }
		cpu := time.Duration(number(11)+number(12)+number(13)+number(14)) * ClockTick
		all = append(all, process{pid, number(1), number(2), int64(number(21)) * int64(os.Getpagesize()), cpu})
	}
	return all
}

func members(group int) []process {
	return slices.DeleteFunc(processes(), func(p process) bool { return p.group != group })
}

// Processes returns the ids of the replica's two processes, or 0 for one that
// is not running. A command line lies in memory and may have been hit, so
// either of the two is enough to find the other.
func (r Replica) Processes() (supervisor, worker int) {
	all := processes()
	for _, p := range all {
		if !r.servedBy(p.pid) {
			continue
		}
		if i := slices.IndexFunc(all, func(child process) bool { return child.parent == p.pid }); i >= 0 {
			return p.pid, all[i].pid
		}
		if program(p.parent) == program(p.pid) && !slices.Contains(arguments(p.parent), "up") {
			return p.parent, p.pid
		}
		supervisor = p.pid
	}
	return supervisor, 0
}

func program(pid int) string {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return path
}

// network names a process's network namespace, each of which has a loopback of its own.
func network(process string) string {
	name, _ := os.Readlink("/proc/" + process + "/ns/net")
	return name
}

func arguments(pid int) []string {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.Split(strings.ReplaceAll(string(line), "--config=", "--config\x00"), "\x00")
}

func (r Replica) servedBy(pid int) bool {
	args := arguments(pid)
	if r.gateway != "" {
		at := slices.Index(args, "--listen")
		return slices.Contains(args, "gateway") && at >= 0 && at+1 < len(args) && args[at+1] == r.gateway &&
			(!config.IsLoopback(r.gateway) || network(strconv.Itoa(pid)) == network("self"))
	}
	at := slices.Index(args, "--config")
	if at < 0 || at+1 == len(args) || !slices.Contains(args, "serve") {
		return false
	}
	path := args[at+1]
	if !filepath.IsAbs(path) {
		path = fmt.Sprintf("/proc/%d/cwd/%s", pid, path)
	}
	theirs, errTheirs := os.Stat(path)
	ours, errOurs := os.Stat(r.path)
	return errTheirs == nil && errOurs == nil && os.SameFile(theirs, ours)
}
