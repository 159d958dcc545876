package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// disk is one replica's file system, on a loop device, and the control group that throttles the
// replica's use of that device. On a shared file system, a throttled replica would hold up the
// journal for all the others.
type disk struct {
	dir, cgroup string
	// device is its major and minor number.
	device string
	// legacy is set for version 1 of control groups.
	legacy bool
}

const cgroups = "/sys/fs/cgroup"

// newDisk mounts an empty file system at dir. Its image is a sparse file beside dir.
func newDisk(dir string, gib int) (_ *disk, err error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("capped disks need root, for loop devices and control groups; capped links do not")
	}
	d, parent := &disk{dir: dir, legacy: true}, filepath.Join(cgroups, "blkio")
	if _, err := os.Stat(parent); err != nil {
		d.legacy, parent = false, cgroups
		// Without the memory controller, the kernel does not know whose pages it writes back.
		if err := os.WriteFile(filepath.Join(cgroups, "cgroup.subtree_control"), []byte("+io +memory"), 0); err != nil {
			return nil, fmt.Errorf("capped disks need the io controller of control groups: %w", err)
		}
	}
	if d.cgroup, err = os.MkdirTemp(parent, "keelhaul-"); err != nil {
		return nil, err
	}
	err = errors.Join(os.Mkdir(dir, 0o755), command("mkfs.ext4", "-q", "-N", "65536", "-E", "lazy_journal_init=1", dir+".img", fmt.Sprint(gib, "G")))
	if err == nil {
		err = command("mount", "-o", "loop,discard,noinit_itable", dir+".img", dir)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(d.cgroup))
	}
	device, err := exec.Command("mountpoint", "-d", dir).Output()
	d.device = strings.TrimSpace(string(device))
	return d, errors.Join(err, os.Symlink(d.cgroup, filepath.Join(dir, "cgroup")))
}

// written returns what the device has been given to write, including the file system's journal.
func (d *disk) written() (bytes, writes int64) {
	var other, sectors int64
	stat, _ := os.ReadFile(filepath.Join("/sys/dev/block", d.device, "stat"))
	_, _ = fmt.Sscan(string(stat), &other, &other, &other, &other, &writes, &other, &sectors) // or else zero
	return sectors * 512, writes
}

func (d *disk) throttle(caps Caps) (err error) {
	for _, limit := range []struct {
		key, legacyKey string
		value          int
	}{
		{"rbps", "read_bps", caps.DiskMiB << 20}, {"wbps", "write_bps", caps.DiskMiB << 20},
		{"riops", "read_iops", caps.DiskIOPS}, {"wiops", "write_iops", caps.DiskIOPS},
	} {
		file, line := "io.max", fmt.Sprintf("%s %s=%d", d.device, limit.key, limit.value)
		if d.legacy {
			file, line = "blkio.throttle."+limit.legacyKey+"_device", fmt.Sprint(d.device, " ", limit.value)
		}
		if limit.value > 0 {
			err = errors.Join(err, os.WriteFile(filepath.Join(d.cgroup, file), []byte(line), 0))
		}
	}
	return err
}

// confine returns a command line that runs another inside the control group.
func (d *disk) confine(args []string) []string {
	return append([]string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(d.cgroup, "cgroup.procs")}, args...)
}

// dropCache makes the next read of every file go to the device. Only clean pages can be dropped.
func (d *disk) dropCache() error {
	return command("sh", "-c", `sync -f "$0" && find "$0" -type f -exec dd if={} iflag=nocache count=0 status=none \;`, d.dir)
}

func (d *disk) remove() error {
	return errors.Join(command("umount", "--lazy", d.dir), os.Remove(d.dir+".img"), os.Remove(d.cgroup))
}
