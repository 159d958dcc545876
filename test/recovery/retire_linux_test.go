package recovery

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// office returns a copy of the site's directory, in which no replica runs.
func (s site) office() string {
	office := filepath.Join(s.t.TempDir(), "north")
	for _, part := range []string{"authority", "keys"} {
		must(0, os.CopyFS(filepath.Join(office, part), os.DirFS(filepath.Join(s.Dir(), part))))
	}
	for _, path := range must(filepath.Glob(filepath.Join(s.Dir(), "*.toml"))) {
		must(0, os.WriteFile(filepath.Join(office, filepath.Base(path)), must(os.ReadFile(path)), 0o600))
	}
	return office
}

func TestASiteIsNotRetiredForAnEmptyReserveUnasked(t *testing.T) {
	north, south, _ := sites(t, cluster.Options{Replicas: 1})
	retire := []string{"retire", "--dir", north.Dir(), "--for", south.Dir()}
	south.refuses("nothing was retired", retire...)
	north.stock(north.Endpoints()...).reads("lost")
	south.run(append(retire, "--before-takeover")...)
	north.awaitAll("retired")
}

func TestRetireNamesTheReserveThatHasTheOldAddresses(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	office := north.office()
	from, to := must(config.LoadGroup(office)).Current(0), must(config.LoadGroup(south.Dir())).Current(0)
	text := string(must(os.ReadFile(config.Path(office, 0))))
	text = strings.NewReplacer(from.Client, to.Client, from.HTTP, to.HTTP).Replace(text)
	must(0, os.WriteFile(config.Path(office, 0), []byte(text+"\n"), 0o600))
	south.run("restore", file, "--take-over")
	south.refuses("the reserve has their addresses", "retire", "--dir", office, "--for", south.Dir())
}

func (s site) add(seat int) {
	adding := s.command("member", "add", cluster.Name(seat), "--dir", s.Dir())
	said := bufio.NewScanner(must(adding.StdoutPipe()))
	must(0, adding.Start())
	for said.Scan() {
		if strings.HasPrefix(said.Text(), "Start ") {
			must(0, s.StartNewcomer(seat))
		}
	}
	must(0, adding.Wait())
}

func TestRetireCountsTheMembersThatItsDirectoryDoesNotKnow(t *testing.T) {
	north, south, _ := sites(t, cluster.Options{Replicas: 1})
	first, second := north.office(), north.office()
	for seat := 1; seat < 3; seat++ {
		north.add(seat)
	}
	retire := func(office string, flags ...string) []string {
		return append([]string{"retire", "--dir", office, "--for", south.Dir(), "--before-takeover"}, flags...)
	}
	starts := []func(){north.Kill(0), north.Kill(1), north.Kill(2)}
	waiting := south.command(retire(first)...)
	said := bufio.NewScanner(must(waiting.StdoutPipe()))
	must(0, waiting.Start())
	said.Scan() // that the order is signed
	starts[0]()
	for said.Scan() && said.Text() != "r1 has it." {
	}
	north.await("r1 is retired", func(context.Context) bool { return cluster.ReadStatus(north.Endpoints()[0]).State == "retired" })
	south.refuses("may still serve", retire(second, "--timeout", "2s")...) // which meets r1 only on its HTTP port

	starts[1]()
	var rest []string
	for said.Scan() {
		rest = append(rest, said.Text())
	}
	if err := waiting.Wait(); err != nil || !slices.Contains(rest, "r2 has it.") {
		t.Fatalf("%v: %q", err, rest)
	}
}
