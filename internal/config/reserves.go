package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
)

// Each reserve of a group gets a succession of its own. So if two take over, one outranks the other, and can have it retired.

// reservesFile has a line for each reserve that a directory knows of: its succession, and its first replica's address.
const reservesFile = "reserves"

func (a *Authority) reserves() (path string, lines []byte, err error) {
	path = filepath.Join(a.dir, "authority", reservesFile)
	if lines, err = readFile(path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if lines = bytes.TrimSpace(lines); len(lines) > 0 {
		lines = append(lines, '\n')
	}
	return path, lines, err
}

// numberReserve records a new reserve, and returns its succession. One at the address of the latest takes that one's place.
func (a *Authority) numberReserve(address string) (uint8, error) {
	unlock, err := a.Lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	path, lines, err := a.reserves()
	if err != nil {
		return 0, err
	}
	highest, again := a.Group.Succession, uint8(0)
	if len(lines) == 0 && !SignsMirrors(a.self.certificate) && highest < math.MaxUint8 {
		highest++ // An earlier program may have made a reserve, and kept no record.
	}
	for line := range strings.Lines(string(lines)) {
		var succession uint8
		var at string
		if _, err := fmt.Sscan(line, &succession, &at); err != nil {
			return 0, fmt.Errorf("%s: %q is not a reserve's succession and address", path, line)
		}
		if highest = max(highest, succession); at == address {
			again = max(again, succession)
		}
	}
	if again == highest && again > a.Group.Succession {
		return again, nil
	}
	if highest == math.MaxUint8 {
		return 0, fmt.Errorf("a group can have only %d reserves, one after another", math.MaxUint8)
	}
	var w writer
	w.write(path, fmt.Appendf(lines, "%d %s\n", highest+1, address), 0o600)
	return highest + 1, w.sync()
}

// learnReserves adds those that another directory knows of. The caller has the lock.
func (a *Authority) learnReserves(other *Authority) error {
	path, lines, err := a.reserves()
	_, theirs, failure := other.reserves()
	if err = errors.Join(err, failure); err != nil || bytes.Contains(lines, theirs) {
		return err
	}
	var w writer
	w.write(path, append(lines, theirs...), 0o600)
	return w.sync()
}
