package volumes

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// listed stands in for a record that is lost, or names no volume. It has a place for each path
// that lies under a mount point which the system is to mount at a boot, and has not.
func (w *Watch) listed(found []mount) (record, error) {
	if info, err := os.Stat(w.fstab); err == nil && info.Mode()&fs.ModeNamedPipe != 0 {
		return nil, errors.New(w.fstab + " is a pipe") // to open it would block
	}
	table, err := os.ReadFile(w.fstab)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	places := make(record, len(w.paths))
	for line := range strings.Lines(string(table)) {
		fields := append(strings.Fields(line), "", "", "", "")
		point, err := filepath.EvalSymlinks(unescape(fields[1]))
		if err != nil || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(point) || slices.Contains(strings.Split(fields[3], ","), "noauto") {
			continue
		}
		for i, path := range w.paths {
			above, _ := filepath.EvalSymlinks(nearest(path))
			if at := found[i].Point; strings.HasPrefix(above+"/", point+"/") && at != "" && depth(at) < depth(point) {
				places[i] = place{Path: path, Mount: mount{Point: point}}
			}
		}
	}
	return places, nil
}
