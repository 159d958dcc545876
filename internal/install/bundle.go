// Package install takes a seat from the directory that `keelhaul init` made to the machine that will run it.
//
// A bundle is a tar file with the seat's configuration and credentials, under the names that they
// have in that directory. The seat's first bundle also has its mark, which makes it a founder of the
// group. A mark that is used twice is an old disk, so it is in one place at a time, and does not keep.
package install

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

const (
	// markKeeps is how long a bundle's mark is used. To go without one is always safe: the replica
	// then catches up before it votes, as a replacement does.
	markKeeps = 7 * 24 * time.Hour
	// maxBundleBytes is several times what a seat's files take with the longest list of revocations.
	maxBundleBytes = 64 << 20
)

var (
	seatName = regexp.MustCompile(`^r[1-9][0-9]?$`)
	fileName = regexp.MustCompile(`^\w[\w.-]*$`)
)

// Bundle is one seat's files, or one gateway's.
type Bundle struct {
	// Name is the seat's, such as r3.
	Name    string
	Gateway bool
	// files has the configuration and the credentials, by their paths with slashes.
	files map[string][]byte
	mark  []byte
	made  time.Time
	// unused is what a seat has before its first start. Collect sets it with the mark.
	unused seatState
}

func (b *Bundle) configName() string {
	if b.Gateway {
		return b.Name + gatewaySuffix
	}
	return b.Name + ".toml"
}

func (b *Bundle) markName() string { return b.Name + ".mark" }
func (b *Bundle) keysName() string { return "keys/" + b.Name }

// Founds reports whether the bundle has a mark that may still be used.
func (b *Bundle) Founds(now time.Time) bool {
	return b.mark != nil && now.Sub(b.made).Abs() < markKeeps
}

// IsSeat reports whether a name is one that a replica could have.
func IsSeat(name string) bool { return seatName.MatchString(name) }

// Collect reads a seat's files from a group's directory. It takes the mark only if
// that and the data are still what format writes, so never the mark of a replica that has run there.
func Collect(dir, name string, format func(*config.Config) error, now time.Time) (*Bundle, error) {
	if !seatName.MatchString(name) {
		return nil, fmt.Errorf("%q is not the name of a seat, such as r3", name)
	}
	b := &Bundle{Name: name, files: map[string][]byte{}, made: now}
	c, err := b.load(dir)
	if err != nil {
		return nil, err
	}
	if c.Removed() {
		return nil, fmt.Errorf("these are the keys of an %s that has been removed; if another copy of this directory has added it again, run \"keelhaul cert renew %[1]s\" first", name)
	}
	keys, err := os.ReadDir(c.Dir)
	if err != nil {
		return nil, err
	}
	names := []string{b.configName()}
	for _, key := range keys {
		if !key.IsDir() && fileName.MatchString(key.Name()) && path.Ext(key.Name()) != ".new" { // which is being written
			names = append(names, path.Join(b.keysName(), key.Name()))
		}
	}
	for _, name := range names {
		if b.files[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	return b, b.collectMark(dir, c, format)
}

// load reads the seat's configuration from dir, and accepts no damage, since a machine should begin with none.
func (b *Bundle) load(dir string) (*config.Config, error) {
	c, err := config.Load(filepath.Join(dir, b.configName()))
	if err != nil {
		return nil, err
	}
	if len(c.Damage) > 0 {
		return nil, fmt.Errorf("%s is damaged: %s", c.Damage[0].Path, c.Damage[0].Reason)
	}
	if keys, _ := filepath.Abs(filepath.Join(dir, b.keysName())); c.Name != b.Name || c.Dir != keys {
		return nil, fmt.Errorf("%s must have name = %q and keys = %q", b.configName(), b.Name, b.keysName())
	}
	return c, nil
}

// Write writes the bundle as a tar file. The configuration comes last, so that a bundle which is cut short lacks it.
func (b *Bundle) Write(to io.Writer) error {
	files := maps.Clone(b.files)
	delete(files, b.configName())
	if b.mark != nil {
		files[b.markName()] = b.mark
	}
	names := append(slices.Sorted(maps.Keys(files)), b.configName())
	files[b.configName()] = b.files[b.configName()]
	archive := tar.NewWriter(to)
	for _, name := range names {
		if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(files[name])), ModTime: b.made}); err != nil {
			return err
		}
		if _, err := archive.Write(files[name]); err != nil {
			return err
		}
	}
	return archive.Close()
}

// Read reads what Write wrote. It refuses any file that is not the one seat's.
func Read(from io.Reader) (*Bundle, error) {
	b := &Bundle{files: map[string][]byte{}}
	limited := &io.LimitedReader{R: from, N: maxBundleBytes}
	for archive := tar.NewReader(limited); ; {
		header, err := archive.Next()
		if err == io.EOF && limited.N > 0 {
			break
		}
		if err == nil && header.Typeflag == tar.TypeDir {
			continue
		}
		// The size of a sparse file is not that of its bytes in the archive.
		if err == nil && (header.Typeflag != tar.TypeReg || header.Size > limited.N) {
			return nil, fmt.Errorf("%q is not an ordinary file, or takes the bundle past %d MiB", header.Name, maxBundleBytes>>20)
		}
		var content []byte
		if err == nil {
			content, err = io.ReadAll(archive)
		}
		if err != nil {
			return nil, fmt.Errorf("this is not a whole bundle, as `keelhaul bundle` writes them: %w", err)
		}
		name := path.Clean(header.Name)
		b.files[name] = content
		if seat, found := strings.CutSuffix(name, ".toml"); found && seatName.MatchString(seat) {
			b.Name, b.Gateway = seat, false
		} else if gateway, found := strings.CutSuffix(name, gatewaySuffix); found && rights.CheckName(gateway) == nil {
			b.Name, b.Gateway = gateway, true
		} else if strings.HasSuffix(name, ".mark") {
			b.made = header.ModTime
		}
	}
	if b.Name == "" {
		return nil, errors.New("this is not a whole bundle, as `keelhaul bundle` writes them: it has no configuration")
	}
	if !b.Gateway {
		b.mark = b.files[b.markName()]
		delete(b.files, b.markName())
	}
	for name := range b.files {
		if name != b.configName() && (path.Dir(name) != b.keysName() || !fileName.MatchString(path.Base(name))) {
			return nil, fmt.Errorf("the bundle has %q, which is no part of %s", name, b.Name)
		}
	}
	return b, nil
}
