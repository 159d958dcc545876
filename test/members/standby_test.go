package members

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// addDeadStandby lists r4, which never starts.
func (g *group) addDeadStandby() {
	result, kill := g.begin("add r4")
	for _, seat := range g.voters {
		g.awaitKept(seat)
	}
	kill()
	<-result
}

func (g *group) goOn(dead string) (string, error) {
	output, err := exec.Command(binary, "go-on", "--dead", dead, "--dir", g.Dir()).CombinedOutput()
	return string(output), err
}

func TestGoOnEndsTheWaitOfWipedVotersForAStandby(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	g.addDeadStandby()
	for _, restart := range []func(){g.wipe(0), g.wipe(1), g.wipe(2)} {
		restart()
	}
	g.await(0, "doubt")
	if output, err := g.goOn("r4"); err != nil || !strings.Contains(output, "Going on without r4") {
		t.Fatalf("%v\n%s", err, output)
	}
	g.settle()
}

func TestGoOnMayNameADeadStandbyThatNobodyAwaits(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	g.addDeadStandby()
	g.Reboot(2)
	for _, restart := range []func(){g.Reboot(0), g.Reboot(1)} {
		restart()
	}
	g.await(0, "doubt")
	if output, err := g.goOn("r3,r4"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
