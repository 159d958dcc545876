package server

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
)

func TestOnlyOtherGroupsAreSetAsideAndNoneIsDeleted(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	newGroup := func() []*config.Config {
		configs, err := config.Init(config.Plan{Dir: t.TempDir(), Replicas: 3, BasePort: 2379}, func(*config.Config) error { return nil })
		check(err)
		return configs
	}
	own := newGroup()
	dir := own[0].DataDir
	// startOn gives the replica a donor's disk with a log of some size, and returns the sizes of the logs that are set aside.
	startOn := func(donor *config.Config, size int) (sizes []int64) {
		spare, err := os.ReadFile(filepath.Join(donor.DataDir, config.SpareFile))
		check(err)
		check(os.WriteFile(filepath.Join(dir, config.SpareFile), spare, 0o600))
		check(os.MkdirAll(filepath.Join(dir, LogDirectory), 0o700))
		check(os.WriteFile(filepath.Join(dir, LogDirectory, "segment"), make([]byte, size), 0o600))
		check(claimFiles(own[0]))
		logs, _ := filepath.Glob(filepath.Join(dir, foreignPrefix+"*", LogDirectory))
		for _, log := range logs {
			info, err := os.Stat(filepath.Join(log, "segment"))
			check(err)
			sizes = append(sizes, info.Size()>>20)
		}
		slices.Sort(sizes)
		return sizes
	}
	for i, step := range []struct {
		donor *config.Config
		size  int
		want  []int64
	}{
		{own[0], 1, nil}, {own[1], 1, nil},
		{newGroup()[0], 2, []int64{2}}, {newGroup()[1], 4, []int64{2, 4}}, {newGroup()[0], 1, []int64{1, 2, 4}}, {newGroup()[0], 3, []int64{1, 2, 3, 4}},
	} {
		if got := startOn(step.donor, step.size<<20); !slices.Equal(got, step.want) {
			t.Fatalf("step %d: kept logs of %v MiB, want %v", i, got, step.want)
		}
	}
}

func TestAnotherGroupsDataIsKnownWithoutItsSpare(t *testing.T) {
	fill := func(with func(int) []byte) func(string) error {
		return func(dir string) (err error) {
			files, _ := filepath.Glob(dir + "/*/*")
			for _, file := range files {
				err = errors.Join(err, os.WriteFile(file, with(1<<20), 0o600))
			}
			return err
		}
	}
	for name, c := range map[string]struct {
		harm    func(dir string) error
		foreign bool
	}{
		"its spare is gone":    {func(string) error { return nil }, true},
		"its spare is garbage": {func(dir string) error { return os.WriteFile(dir+"/"+config.SpareFile, []byte("?"), 0o600) }, true},
		"its log is gone too":  {func(dir string) error { return os.RemoveAll(dir + "/" + LogDirectory) }, true},
		"all is garbage":       {fill(func(n int) []byte { return bytes.Repeat([]byte(rand.Text()), n/26) }), false},
		"all is zeros":         {fill(func(n int) []byte { return make([]byte, n) }), false},
	} {
		m, other := newGroup(t, 1)[0], newGroup(t, 1)[0]
		other.saveCheckpoint(other.HashKey)
		must(t, errors.Join(os.RemoveAll(m.DataDir), os.Rename(other.DataDir, m.DataDir), os.Remove(m.DataDir+"/"+config.SpareFile), c.harm(m.DataDir)))
		must(t, claimFiles(m.Config))
		if kept, _ := filepath.Glob(filepath.Join(m.DataDir, foreignPrefix+"*", CheckpointDirectory)); (len(kept) == 1) != c.foreign {
			t.Errorf("%s: it has set aside %q", name, kept)
		}
	}
}
