package volumes

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// locate returns how a path is mounted, or would be if it were made.
func locate(path string) mount {
	path = resolve(path, 40)
	descriptor, err := unix.Open(nearest(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return mount{}
	}
	defer unix.Close(descriptor)
	self, err := procfs.Self()
	if err != nil {
		return mount{}
	}
	info, err := self.FDInfo(strconv.Itoa(descriptor))
	if err != nil {
		return mount{}
	}
	id, _ := strconv.Atoi(info.MntID)
	table, _ := self.MountInfo() // without it no mount is found
	found := mountIn(table, id, path)
	var system unix.Statfs_t
	_ = unix.Fstatfs(descriptor, &system) // without it the file system has no ID and no type
	if len(found.Root) > len("/") {
		found.FileSystem = system.Fsid.Val
	}
	found.Fleeting = slices.Contains([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, uint32(system.Type))
	return found
}

// resolve follows up to so many links, even one whose target is missing. It does not follow one
// to a device or the like, which is damage, and will be moved aside.
func resolve(path string, links int) string {
	if filepath.Dir(path) == path {
		return path
	}
	path = filepath.Join(resolve(filepath.Dir(path), links), filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || links == 0 {
		return path
	}
	if info, err := os.Stat(path); !os.IsNotExist(err) && (err != nil || !info.IsDir() && !info.Mode().IsRegular()) {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	return resolve(filepath.Clean(target), links-1)
}

// mountIn looks a path's mount up in the table. A directory that is mounted on itself, as systemd does for a unit, is no volume.
func mountIn(table []*procfs.MountInfo, id int, path string) mount {
	find := func(id int) int {
		return slices.IndexFunc(table, func(m *procfs.MountInfo) bool { return m.MountID == id })
	}
	within := func(m *procfs.MountInfo, path string) string {
		return filepath.Join(unescape(m.Root), strings.TrimPrefix(path, unescape(m.MountPoint)))
	}
	i := find(id)
	if i < 0 {
		return mount{}
	}
	m := table[i]
	table = slices.Delete(table, i, i+1)
	if under := find(m.ParentID); under >= 0 && table[under].MajorMinorVer == m.MajorMinorVer && within(table[under], path) == within(m, path) {
		return mountIn(table, m.ParentID, path)
	}
	return mount{Point: unescape(m.MountPoint), Depth: depth(within(m, path)), Root: unescape(m.Root)}
}
