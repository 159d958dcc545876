package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// foreignPrefix begins the name of a directory, inside the data directory, with another group's data.
const foreignPrefix = "foreign-"

// errOutdated ends a server whose files have turned out to be in another format, so that it can stand by.
var errOutdated = errors.New("the files are in another format")

// needsNewServer reports whether a claim has failed for a reason that only a start can deal with.
func needsNewServer(err error) bool {
	return errors.Is(err, errOutdated) || errors.Is(err, errRetired) || errors.Is(err, volumes.ErrChanged)
}

// claim is the check that the files are this replica's own to repair. Until it has passed, nothing
// may write to them, since the files of another format or group look like damage.
type claim struct {
	mu     sync.Mutex
	passed bool
	// used is set once it has ever passed, so that files may be open.
	used atomic.Bool
	// failure is why it has not passed yet.
	failure atomic.Pointer[error]
}

// check returns nil once the check has passed. While the files give an error it is made again at each call,
// and so it is after a volume has been away.
func (k *claim) check(c *config.Config, watch *volumes.Watch) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	err := watch.Check()
	if err == nil && !k.passed {
		if err = claimFiles(c); err == nil {
			// Each review tries again, and reports any other failure.
			if failure := watch.Renew(); errors.Is(failure, volumes.ErrMissing) || needsNewServer(failure) {
				err = failure
			}
		}
	}
	if k.passed = err == nil; k.passed {
		k.used.Store(true)
	}
	k.failure.Store(&err)
	return err
}

// err returns the last check's error, without waiting for the disk.
func (k *claim) err() error {
	if failure := k.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func claimFiles(c *config.Config) error {
	origin := inspect(c)
	if !format.Opens(origin.Version) || !replica.RulesOnDisk(ReplicaConfig(c)).Known() {
		return errOutdated
	}
	group, foreign, spareErr := c.ForeignGroup()
	evidence := config.SpareFile
	if !foreign && group != c.Group && !origin.Own {
		evidence, foreign = LogDirectory, looksForeign(c, origin, spareErr)
	}
	if !foreign {
		return origin.Unknown
	}
	if err := setAsideForeignData(c.DataDir, group, evidence); err != nil {
		return err
	}
	return inspect(c).Unknown
}

// looksForeign judges files that have neither a spare copy that says whose they are, nor a log of this group's.
func looksForeign(c *config.Config, log wal.Origin, spareErr error) bool {
	// A group of disk format 1 kept no spare copy.
	if spareErr != nil && (log.Earlier || log.Framed && !errors.Is(spareErr, fs.ErrNotExist)) {
		return true
	}
	// Of a log that was given up unread nothing is known, so whatever lies beside it may be another group's too.
	written := log.Framed || log.Unknown == nil && checkpoint.Framed(ReplicaConfig(c).Checkpoints)
	return written && !holdsOwnData(c) || spareErr != nil && gaveUpLog(c.DataDir) && mayHoldForeignData(c)
}

func inspect(c *config.Config) wal.Origin {
	files := ReplicaConfig(c)
	return wal.Inspect(files.Log, files.Marks, files.MarkName, files.Secret)
}

// mayHoldForeignData reports whether there are checkpoints or histories, and none is seen to be this group's.
func mayHoldForeignData(c *config.Config) bool {
	directories, _ := fs.Glob(os.DirFS(c.DataDir), CheckpointDirectory+"*") // with its shelf, and its stand-in
	histories, err := replica.Histories(ReplicaConfig(c).Superseded)
	return (len(directories)+len(histories) > 0 || err != nil) && !holdsOwnData(c)
}

// holdsOwnData reports whether a checkpoint or a history is seen to be this group's.
func holdsOwnData(c *config.Config) bool {
	files := ReplicaConfig(c)
	histories, _ := replica.Histories(files.Superseded) // what cannot be read shows nothing
	return checkpoint.WrittenUnder(&c.HashKey, files.Checkpoints) || slices.ContainsFunc(histories, func(h replica.History) bool { return h.IsOf(files) })
}

func gaveUpLog(dataDir string) bool {
	directories, _ := fs.Glob(os.DirFS(dataDir), LogDirectory+".*") // junk, or a stand-in
	files, _ := fs.Glob(os.DirFS(dataDir), LogDirectory+"/*"+disk.JunkExtension)
	return len(directories)+len(files) > 0
}

// setAsideForeignData moves another group's files out of the way, before the replica would
// overwrite them as damage. The replica then heals as on an empty disk.
//
// The evidence decides the name and is moved last, so the next call finishes a move that was interrupted.
func setAsideForeignData(dataDir string, group [16]byte, evidence string) error {
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	var names []string
	kinds := slices.DeleteFunc([]string{CheckpointDirectory, SupersededDirectory, LogDirectory, config.SpareFile}, func(kind string) bool { return kind == evidence })
	for _, kind := range append(kinds, evidence) {
		for _, entry := range slices.Backward(entries) { // what was moved aside from a name goes before that name
			if name := entry.Name(); name == kind || strings.HasPrefix(name, kind+".") {
				names = append(names, name)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	var written int64
	if info, err := os.Stat(filepath.Join(dataDir, names[len(names)-1])); err == nil {
		written = info.ModTime().UnixNano()
	}
	target := filepath.Join(dataDir, fmt.Sprintf("%s%x-%d", foreignPrefix, group, written))
	_ = os.MkdirAll(target, 0o700) // if this fails, so do the moves
	for _, name := range names {
		// A full disk, or a directory of another user's, still allows a new name in the same place.
		path := filepath.Join(dataDir, name)
		if err = os.Rename(path, filepath.Join(target, name)); err == nil {
			err = syncDirectory(target)
		} else if err = nil; filepath.Ext(name) != disk.JunkExtension {
			_, err = disk.ClearAway(path)
		}
		if err = cmp.Or(err, syncDirectory(dataDir)); err != nil {
			return fmt.Errorf("setting another group's data aside: %w", err)
		}
	}
	message := "found another group's data, and set it aside"
	if evidence != config.SpareFile {
		message = "found data that may be another group's, and set it aside"
	}
	slog.Warn(message, "event", "foreign-data", "in", target)
	_ = os.Remove(target) // if it has stayed empty
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
