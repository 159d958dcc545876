package disk

import (
	"testing"
	"time"
)

func TestATimedDirectoryReportsSyncsAndIsStillReal(t *testing.T) {
	syncs := 0
	dir := Timed(Observed(OS(t.TempDir()), func() {}), func(time.Duration) { syncs++ })
	file, err := dir.Create("segment")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, hasPath := pathOf(dir)
	_, isReal := underlying(file)
	if err := file.Sync(); err != nil || syncs != 1 || !hasPath || !isReal {
		t.Error(err, syncs, hasPath, isReal)
	}
}
