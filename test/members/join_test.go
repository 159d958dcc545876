package members

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/install"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// This is `keelhaul join` but for the account and systemd. The command cannot write to the newcomer's keys, so all manifests come by the network.
func TestANewcomerArrivesInABundle(t *testing.T) {
	machine, at := install.Machine{Root: t.TempDir(), User: os.Getuid(), Group: os.Getgid()}, install.PlacesOf("r4")
	g := start(t, cluster.Options{Replicas: 3, TLS: true, Command: func(seat int, r cluster.Replica, serve []string) []string {
		if root := machine.Root; seat == 3 {
			return []string{binary, "serve", "--config", root + at.Config, "--data-dir", root + at.DataDir, "--mark", root + at.Mark, "--run-dir", r.RunDir}
		}
		return serve
	}})
	g.member("evict r3") // so the founding secret will not do
	g.drop(2)
	stop := g.load()
	result, kill := g.begin("add r4")
	var archive []byte
	g.eventually(func() (err error) {
		archive, err = exec.Command(binary, "bundle", "r4", "--dir", g.Dir()).Output()
		return err
	})
	bundle := must(install.Read(bytes.NewReader(archive)))
	if must(0, bundle.Check()); must(machine.Place(bundle, time.Now())) {
		t.Error("the newcomer has a founder's mark")
	}
	g.install(3)
	g.finish(result, kill)
	g.settle()
	g.Reboot(3)()
	g.settle()
	stop()
}
