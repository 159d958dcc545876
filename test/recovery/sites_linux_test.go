package recovery

import (
	"io"
	"net"
	"os"
	"os/exec"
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

// naming returns the arguments with which unshare runs a command for which grid.test has some addresses.
func naming(t *testing.T, addresses ...string) []string {
	hosts := filepath.Join(t.TempDir(), "hosts")
	must(0, os.WriteFile(hosts, []byte(strings.Join(addresses, " grid.test\n")+" grid.test\n"), 0o600))
	named := []string{"--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" /etc/hosts && exec "$@"`, hosts}
	if exec.Command("unshare", append(named, "true")...).Run() != nil {
		t.Skip("a file of hosts of its own takes user namespaces")
	}
	return named
}

func TestARestorePassesOverAFamilyOfAddressesThatHasNoRoute(t *testing.T) {
	if probe, err := net.Dial("udp", "[2001:db8::1]:1"); err == nil { // This sends nothing.
		probe.Close()
		t.Skip("this machine has a route for IPv6")
	}
	one, two := naming(t, "127.0.0.1", "2001:db8::1", "2001:db8::2"), naming(t, "127.0.0.1", "127.0.0.2", "2001:db8::1", "2001:db8::2")
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	_, port, _ := net.SplitHostPort(north.Endpoints()[0])
	restore := func(named []string, flags ...string) (string, error) {
		output, err := exec.Command("unshare", slices.Concat(named, []string{binary, "restore", file, "--replace", "--endpoints", "grid.test:" + port}, flags)...).CombinedOutput()
		return string(output), err
	}
	if output, err := restore(one, "--dir", south.Dir()); err == nil || !strings.Contains(output, "site in --dir") {
		t.Fatalf("for another site: %v\n%s", err, output)
	}
	if output, err := restore(two); err == nil || !strings.Contains(output, "at 127.0.0.2") {
		t.Fatalf("with a silent host: %v\n%s", err, output)
	}
	north.stock(north.Endpoints()...).reads("lost")
	if output, err := restore(one, "--dir", north.Dir(), "--timeout", "2m"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	north.stock(north.Endpoints()...).reads("kept")
}

func TestARestoreSeesEveryHostOfAName(t *testing.T) {
	named := naming(t, "127.0.0.1", "127.0.0.2")
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	_, port, _ := net.SplitHostPort(north.Endpoints()[0])
	refuses := func(why string) {
		for _, flags := range [][]string{nil, {"--dir", south.Dir()}} {
			args := slices.Concat(named, []string{binary, "restore", file, "--replace", "--endpoints", "grid.test:" + port}, flags)
			if output, err := exec.Command("unshare", args...).CombinedOutput(); err == nil || !strings.Contains(string(output), why) {
				t.Fatalf("%q: %v\n%s", flags, err, output)
			}
		}
	}
	second := must(net.Listen("tcp", "127.0.0.2:"+port))
	defer second.Close()
	go func() {
		for near, err := second.Accept(); err == nil; near, err = second.Accept() {
			if far, err := net.Dial("tcp", south.Endpoints()[0]); err == nil {
				go func() { io.Copy(near, far); near.Close() }()
				go func() { io.Copy(far, near); far.Close() }()
			}
		}
	}()
	refuses("two sites")
	second.Close()
	refuses("may be of another site")
	north.stock(north.Endpoints()...).reads("lost")
}
