package members

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestUpStartsAndStopsMembers(t *testing.T) {
	base, claim, err := cluster.ClaimPorts()
	must(0, err)
	defer claim.Close()
	g, dir := &group{t: t}, t.TempDir()
	await := func(seat int, state string) {
		g.eventually(func() error {
			if s := cluster.ReadStatus(fmt.Sprint("127.0.0.1:", base+10*seat)); s.State != state {
				return fmt.Errorf("%s is %s, not %s", cluster.Name(seat), s.State, state)
			}
			return nil
		})
	}
	whileUp := func(do func()) {
		up := exec.Command(binary, "up", "--dir", dir, "--replicas", "1", "--base-port", fmt.Sprint(base))
		must(0, up.Start())
		defer func() { must(0, errors.Join(up.Process.Signal(os.Interrupt), up.Wait())) }()
		do()
	}
	whileUp(func() {
		await(0, cluster.Serving)
		if output, err := exec.Command(binary, "member", "replace", "r1", "r2", "--dir", dir, "--timeout", patience.String()).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		await(0, cluster.Silent)
	})
	must(0, os.Remove(dir+"/r1.toml"))
	whileUp(func() { await(1, cluster.Serving) })
}

func TestASecondUpDoesNotTakeTheFirstsReplicasForItsOwn(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 1})
	output, err := exec.Command(binary, "up", "--dir", g.Dir()).CombinedOutput()
	if said := string(output); err == nil || strings.Contains(said, "is serving") || !strings.Contains(said, "in use") {
		t.Errorf("it ended with %v, and said:\n%s", err, said)
	}
}
