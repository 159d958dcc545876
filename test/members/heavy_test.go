//go:build heavy

package members

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// A replacement has three manifests. A fault follows the signing of each, and the command is killed with it.
func TestAFaultAtEachStepOfAReplacement(t *testing.T) {
	faults := map[string]func(g *group, seat int, old string) (end func()){
		"kill":      func(g *group, seat int, _ string) func() { return g.Kill(seat) },
		"shutdown":  func(g *group, seat int, _ string) func() { return g.ShutDown(seat) },
		"partition": func(g *group, seat int, _ string) func() { return g.Cut(seat, []int{0, 1, 2, 3}, true, true) },
		"wipe":      func(g *group, seat int, _ string) func() { return g.wipe(seat) },
		"old disk": func(g *group, seat int, old string) func() {
			restart := g.wipe(seat)
			must(0, exec.Command("cp", "-a", old+"/.", g.Dir()).Run())
			return restart
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := start(t, cluster.Options{Replicas: 3, Relays: true})
			stop := g.load()
			// The victims are in turn the member that stays, the one that comes, and the one that goes.
			for round, seats := range [][3]int{{2, 3, 0}, {1, 2, 2}, {0, 1, 0}} {
				leaving, coming, victim, old := seats[0], seats[1], seats[2], t.TempDir()
				line := fmt.Sprint("replace ", cluster.Name(leaving), " ", cluster.Name(coming))
				for step := 1; step <= 3; step++ {
					g.interruptAt(3*round+step, line)
					if step == 1 {
						g.install(coming)
						g.member("list") // which delivers the manifest
						g.await(coming, "standby")
						restart := g.Kill(victim)
						must(0, exec.Command("cp", append(append([]string{"-a"}, g.disks(victim)...), old)...).Run())
						restart()
					}
					end := fault(g, victim, old)
					time.AfterFunc(time.Second, end)
				}
				g.member(line)
				g.drop(leaving)
				g.settle()
				g.await(leaving, "removed")
				g.Kill(leaving)
			}
			stop()
		})
	}
}

// interruptAt runs a command, and kills it once it has saved a manifest.
func (g *group) interruptAt(number int, line string) {
	result, kill := g.begin(line)
	for began := time.Now(); must(config.LoadGroup(g.Dir())).Manifest().Number() < number; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			g.t.Fatal(<-result)
		}
	}
	kill()
	<-result
}
