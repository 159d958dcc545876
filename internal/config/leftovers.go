package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CheckLeftovers returns an error if the configuration has moved the data directory or the mark,
// and old files still lie where the replica would look after losing its configuration.
// logName is the name of the log in a data directory.
//
// A replica writes only at its current paths, so nothing at the former paths shows that
// the files there are out of date. If all replicas fell back on such files, the group would
// serve an old state in its old epoch. So a replica never runs while such files exist.
// A path from the command line cannot be lost, and is not checked.
func (c *Config) CheckLeftovers(logName string) error {
	s := c.source
	dataDirs, marks := []string{s.resolve(s.name())}, []string{s.resolve(s.name() + ".mark")}
	if original := readSpare(filepath.Join(c.Dir, SpareFile)); original != nil {
		dataDirs = append(dataDirs, s.resolve(salvageSetting(original.Config, "data_dir")))
		marks = append(marks, s.resolve(salvageSetting(original.Config, "mark")))
	}
	var leftovers []string
	check := func(flag, current string, former []string, suffixes ...string) {
		for _, path := range former {
			if flag != "" || isOneFile(path, current) {
				continue
			}
			for _, suffix := range suffixes {
				if _, err := os.Stat(path + suffix); err == nil && !slices.Contains(leftovers, path+suffix) {
					leftovers = append(leftovers, path+suffix)
				}
			}
		}
	}
	check(s.dataDir, c.DataDir, dataDirs, "/"+logName, "/"+SpareFile)
	check(s.mark, c.Mark, marks, "", "."+SpareFile)
	if len(leftovers) == 0 {
		return nil
	}
	return fmt.Errorf("%s puts the data in %s and the mark at %s, but files remain at the former paths: %s. If the configuration "+
		"were lost, the replica would start on those old files. Finish the move, or rename or delete what is out of date",
		s.path, c.DataDir, c.Mark, strings.Join(leftovers, ", "))
}

// isOneFile reports whether two paths are equal, or lead to one file through links or mounts.
func isOneFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return a == b || errA == nil && errB == nil && os.SameFile(first, second)
}
