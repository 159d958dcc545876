package recovery

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func endpointsOf(sites ...site) string {
	var all []string
	for _, s := range sites {
		all = slices.Concat(all, s.Endpoints())
	}
	return "--endpoints=" + strings.Join(all, ",")
}

// waits fails unless the site is a reserve that nothing has filled.
func (s site) waits(file string) {
	s.t.Helper()
	s.run("restore", file, "--drill")
}

func TestAReserveTakesOverOnlyIfThatIsAskedFor(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	south.refuses("--take-over", "restore", file)
	south.refuses("--take-over", "restore", file, "--replace")
	north.refuses("only for a reserve", "restore", file, "--take-over", "--replace")
	south.waits(file)
	north.stock(north.Endpoints()...).reads("lost")
}

func TestARestoreRefusesTheEndpointsOfTwoSites(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 3})
	both := endpointsOf(north, south)
	north.refuses("two sites", "restore", file, "--replace", both)
	north.refuses("two sites", "restore", file, "--take-over", both)

	south.Kill(2) // A member that is down is no stranger.
	south.run("restore", file, "--take-over")
	north.refuses("two sites", "restore", file, "--replace", both)

	south.Kill(0)
	south.Kill(1)
	north.refuses("may be of another site", "restore", file, "--replace", both)
	north.stock(north.Endpoints()...).reads("lost")
}

func TestARestoreReplacesOnlyTheSiteOfItsDirectory(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	north.refuses("site in --dir", "restore", file, "--replace", "--dir", south.Dir())
	north.refuses("site in --dir", "restore", file, "--replace", "--prefix", "k", "--dir", south.Dir())
	north.stock(north.Endpoints()...).reads("lost")
	south.run("restore", file, "--take-over", "--dir", south.Dir())
}

// The record of the epoch shows that the trail was there before it, and so needed nothing more of the command.
func TestAReserveAuditsFromItsFirstWrite(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	north.run("audit", "enable", "k")
	north.run("backup", file)
	south.run("restore", file, "--take-over")
	south.run("put", "k", "first", "--timeout", "2m")
	output, _ := south.command("audit", "k", "--timeout", "2m").CombinedOutput()
	if !regexp.MustCompile(`(?s)enable.*restored a backup.*"first"`).Match(output) {
		t.Errorf("%s", output)
	}
}

func TestOfTwoReservesThatTakeOverTheLaterOutranksTheOther(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	west := start(t, south.options)
	west.run("restore", file, "--take-over")
	west.run("put", "k", "west", "--timeout", "2m")
	later := filepath.Join(t.TempDir(), "west.backup")
	west.run("backup", later)
	south.refuses("a later reserve", "restore", later, "--take-over")

	south.run("restore", file, "--take-over")
	south.powerOff()()
	// A client fails the test if its stamps fall.
	first, second := south.stock(south.Endpoints()...), west.stock(west.Endpoints()...)
	first.reads("kept")
	second.epoch, second.index = first.epoch+1, first.index+1
	second.reads("west")
	north.refuses("nothing was retired", "retire", "--dir", west.Dir(), "--for", south.Dir())
	north.run("retire", "--dir", south.Dir(), "--for", west.Dir())
	south.awaitAll("retired")
}
