package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// lockedByTheDying reports whether Linux shows that the process which has locked a directory is exiting.
func lockedByTheDying(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	}
	// The device is left out, since some file systems number it differently there.
	inode := fmt.Sprint(":", info.Sys().(*syscall.Stat_t).Ino)
	locks, _ := os.ReadFile("/proc/locks")
	for lock := range strings.Lines(string(locks)) {
		const kind, holder, file = 1, 4, 5
		if f := strings.Fields(lock); len(f) > file && f[kind] == "FLOCK" && strings.HasSuffix(f[file], inode) && isExiting(f[holder]) {
			return true
		}
	}
	return false
}

func isExiting(pid string) bool {
	const flagsField, exiting = 6, 0x4 // the field after the name, and PF_EXITING
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= flagsField {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 10, 64)
	return flags&exiting != 0
}
