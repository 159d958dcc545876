package volumes

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// locate returns how each path is mounted, or would be if it were made.
func locate(paths []string) (mounts []mount, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	ids, resolved := make([]int, len(paths)), make([]string, len(paths))
	systems := make([]unix.Statfs_t, len(paths))
	for i, path := range paths {
		resolved[i] = resolve(path, 40)
		file, err := os.OpenFile(nearest(resolved[i]), unix.O_PATH, 0)
		for os.IsNotExist(err) { // it has just been removed
			file, err = os.OpenFile(nearest(resolved[i]), unix.O_PATH, 0)
		}
		if err != nil {
			return nil, err
		}
		defer file.Close()
		info, err := self.FDInfo(fmt.Sprint(file.Fd()))
		if err != nil {
			return nil, err
		}
		ids[i], _ = strconv.Atoi(info.MntID)
		_ = unix.Fstatfs(int(file.Fd()), &systems[i]) // without it the file system has no ID
	}
	text, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	table, err := parseTable(string(text))
	for i, id := range ids {
		mounts = append(mounts, mountIn(table, id, resolved[i]))
		mounts[i].FileSystem = systems[i].Fsid.Val
	}
	return mounts, err
}

// entry is a line of the table of mounts.
type entry struct {
	parent              int
	device, root, point string
}

// parseTable takes only the fields that the kernel escapes. Package procfs refuses the
// whole table if any file system puts a space in its options.
func parseTable(text string) (map[int]entry, error) {
	table := map[int]entry{}
	for line := range strings.Lines(text) {
		fields := append(strings.SplitN(line, " ", 6), "")
		id, err := strconv.Atoi(fields[0])
		parent, parentErr := strconv.Atoi(fields[1])
		if len(fields) < 7 || err != nil || parentErr != nil {
			return nil, fmt.Errorf("%q is no mount", line)
		}
		table[id] = entry{parent, fields[2], unescape(fields[3]), unescape(fields[4])}
	}
	return table, nil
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
func mountIn(table map[int]entry, id int, path string) mount {
	within := func(m entry) string { return filepath.Join(m.root, strings.TrimPrefix(path, m.point)) }
	m, ok := table[id]
	if !ok { // as in a chroot
		return mount{}
	}
	if under, ok := table[m.parent]; ok && m.parent != id && under.device == m.device && within(under) == within(m) {
		return mountIn(table, m.parent, path)
	}
	found := mount{Point: m.point, Depth: depth(within(m)), Root: m.root}
	if under, ok := table[m.parent]; ok && m.parent != id && under.point == m.point {
		if below := mountIn(table, m.parent, path); below.Point == m.point {
			found.Covers = below.Covers + 1
		}
	}
	return found
}
