package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAManifestThatCannotBeReadDoesNotPassForNone(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	founder := mustLoad(t, Path(dir, 0))
	for _, path := range append(founder.spareManifests(), founder.installedManifest(), founder.keptManifest()) {
		check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		check(t, os.Symlink(path, path)) // which not even root can read
		c := mustLoad(t, Path(dir, 0))
		if c.IsMember() {
			t.Errorf("it cannot read %s, and takes itself for a group of one", path)
		}
		check(t, os.Remove(path))
		if c.ReviewManifest(); !c.IsMember() {
			t.Errorf("it stays out after %s has gone", path)
		}
	}
}

func TestALoneFounderWaitsIfItCannotLookForItsManifest(t *testing.T) {
	for founders, waits := range map[int]bool{1: true, 3: false} {
		dir, _ := mustInit(t, Plan{Replicas: founders})
		kept := filepath.Dir(mustLoad(t, Path(dir, 0)).keptManifest())
		check(t, os.RemoveAll(kept))
		check(t, os.Symlink(kept, kept))
		if mustLoad(t, Path(dir, 0)).IsMember() == waits {
			t.Errorf("as one of %d founders it should wait: %v", founders, waits)
		}
	}
}
