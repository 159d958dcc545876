package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A pen is the folder of a control group that has a command's steps, or empty. Linux kills all
// in it on request, even those of other users and those that /proc hides.
type pen string

// newPen makes one if this process's own control group has been delegated to its user. Others are their manager's alone.
func newPen() pen {
	own := ownControlGroup()
	if own == "" || !isDelegated(own) {
		return ""
	}
	folder, err := os.MkdirTemp(own, "keelhaul-lock-")
	if err != nil {
		return ""
	}
	_ = os.Chmod(folder, 0o755) // steps of other users may read their limits
	return pen(folder)
}

// ownControlGroup returns its folder in the unified hierarchy, or nothing.
func ownControlGroup() string {
	listed, _ := os.ReadFile("/proc/self/cgroup")
	_, path, found := strings.Cut("\n"+string(listed), "\n0::")
	if path, _, _ = strings.Cut(path, "\n"); !found || strings.Contains(path, "/..") { // which is outside this namespace
		return ""
	}
	for _, root := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
		if system := new(unix.Statfs_t); unix.Statfs(root, system) == nil && system.Type == unix.CGROUP2_SUPER_MAGIC {
			return filepath.Join(root, path)
		}
	}
	return ""
}

// isDelegated goes by the owner. Root owns every other group too, so it needs the mark that systemd sets.
func isDelegated(folder string) bool {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil || int(stat.Uid) != os.Geteuid() {
		return false
	}
	_, err := unix.Getxattr(folder, "user.delegate", nil)
	return stat.Uid != 0 || err == nil
}

// start starts a command in the pen, or outside if Linux refuses that.
func (p pen) start(compose func() *exec.Cmd) (*exec.Cmd, error) {
	if folder, err := os.Open(string(p)); err == nil {
		defer folder.Close()
		command := compose()
		command.SysProcAttr.UseCgroupFD, command.SysProcAttr.CgroupFD = true, int(folder.Fd())
		if command.Start() == nil {
			return command, nil
		}
	}
	command := compose()
	return command, command.Start()
}

// kill needs Linux 5.14.
func (p pen) kill() {
	if p != "" {
		_ = os.WriteFile(filepath.Join(string(p), "cgroup.kill"), []byte("1"), 0)
	}
}

// remove gives back what the command meant to leave running. That may fork meanwhile.
func (p pen) remove() {
	for tries := 0; p != "" && tries < 10 && unix.Rmdir(string(p)) == unix.EBUSY; tries++ {
		left, _ := os.ReadFile(filepath.Join(string(p), "cgroup.procs"))
		for pid := range bytes.FieldsSeq(left) {
			if string(pid) != "0" { // which is in another namespace, and would stand for this process
				_ = os.WriteFile(filepath.Join(filepath.Dir(string(p)), "cgroup.procs"), pid, 0)
			}
		}
	}
}
