package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
)

func TestOnlyOtherGroupsAreSetAsideAndAtMostTwo(t *testing.T) {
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
			sizes = append(sizes, treeSize(filepath.Join(log, "segment"))>>20)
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
		{newGroup()[0], 2, []int64{2}}, {newGroup()[1], 4, []int64{2, 4}}, {newGroup()[0], 1, []int64{1, 4}}, {newGroup()[0], 3, []int64{3, 4}},
	} {
		if got := startOn(step.donor, step.size<<20); !slices.Equal(got, step.want) {
			t.Fatalf("step %d: kept logs of %v MiB, want %v", i, got, step.want)
		}
	}
}
