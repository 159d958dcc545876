package members

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAListOfLostWritesFailsOnlyForARestoreThatWasLost(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	c, file := g.client(0, 1, 2), filepath.Join(t.TempDir(), "backup")
	before := must(c.Put(t.Context(), "k", nil)).Stamp.Index
	for _, args := range [][]string{{"backup", file}, {"restore", file, "--replace"}} {
		must(0, exec.Command(binary, append(args, "--endpoints", g.Endpoints()[0])...).Run())
	}
	restored := must(c.Get(t.Context(), "k")).Stamp.Index
	g.settle()
	second := g.wipe(1) // so that r3 must store the write
	must(c.Put(t.Context(), "later", nil))
	third, first := g.Kill(2), g.wipe(0)
	first()
	second()
	g.await(0, "doubt")
	g.eventually(func() error { return runIn(g.Dir(), "go-on --dead r3") })
	third()
	g.settle()
	for after, fails := range map[uint64]bool{before: true, restored: false} {
		output, err := exec.Command(binary, "export", "--config", config.Path(g.Dir(), 2), "--requests", "--after", fmt.Sprint(after)).CombinedOutput()
		if (err != nil) != fails || !strings.Contains(string(output), "later") {
			t.Errorf("after index %d it ends with %v:\n%s", after, err, output)
		}
	}
}
