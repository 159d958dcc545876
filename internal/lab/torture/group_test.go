package torture

import (
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// TestRealGroup builds the server, and hurts three real replicas under load.
func TestRealGroup(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("takes about 40 s, and Linux")
	}
	report := t.ArtifactDir()
	record, err := Run(t.Context(), Options{
		Scenario: "random", Seed: 1, Duration: 20 * time.Second, Settle: 5 * time.Second, Preload: 40 << 20,
		Group:  cluster.Options{Replicas: 3, Parent: t.TempDir()},
		Report: report, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := record.Save(report); err != nil {
		t.Error(err)
	}
	if err := Report(record, report, t.Output()); err != nil {
		t.Error(err, "(go test -artifacts keeps it)")
	}
}
