package members

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestARemovedReplicaThatReturnsCanExportItsLastCopy(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	first := g.wipe(0) // so that r3 must store the write
	must(g.client(2).Do(t.Context(), client.Put("feeder/7", nil)))
	back := g.Reboot(2)
	for _, restart := range []func(){first, g.wipe(1)} {
		restart()
	}
	g.eventually(func() error { return exec.Command(binary, "go-on", "--dead", "r3", "--dir", g.Dir()).Run() })
	g.member("remove r3")
	g.drop(2)
	back()
	g.await(2, "removed")
	output, err := exec.Command(binary, "export", "--config", config.Path(g.Dir(), 2), "--requests").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "feeder/7") {
		t.Errorf("the export lacks the write: %v\n%s", err, output)
	}
}
