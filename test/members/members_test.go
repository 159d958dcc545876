package members

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestThreeToFiveToNineAndBackToFive(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	stop, stopStock := g.load(), g.stockLoad()
	for seat := 3; seat < 9; seat++ {
		g.add(seat)
	}
	g.remove(g.leader())
	for seat := 0; len(g.voters) > 5; seat++ { // so every replica that the clients were given goes
		if slices.Contains(g.voters, seat) {
			g.remove(seat)
		}
	}
	stop()
	stopStock()

	reply := must(http.Post("http://"+g.Endpoints()[g.voters[0]]+"/v3/cluster/member/list", "application/json", strings.NewReader("{}")))
	defer reply.Body.Close()
	etcd, own := string(must(io.ReadAll(reply.Body))), must(g.Member(t.Context(), "list"))
	for seat, endpoint := range g.Endpoints() {
		if votes := slices.Contains(g.voters, seat); strings.Contains(etcd, endpoint) != votes || strings.Contains(own, endpoint) != votes {
			t.Errorf("the voters are %s, but the lists are\n%s\n%s", cluster.Names(g.voters), etcd, own)
		}
	}
}

func TestDeadMembersAreReplacedAndTheirNamesUsedAgain(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3, TLS: true})
	stop := g.load()
	for _, seats := range [][2]int{{0, 3}, {1, 0}, {3, 1}} {
		old, next := seats[0], seats[1]
		g.Kill(old)
		line := fmt.Sprint("replace ", cluster.Name(old), " ", cluster.Name(next))
		result, kill := g.begin(line)
		g.install(next)
		g.finish(result, kill)
		g.member(line)
		g.drop(old)
		g.settle()
	}
	stop()
}

func TestOneGrowsToTwoAndLeavesTheOther(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 1})
	g.refuses("remove r1", "the only voter")
	g.refuses("remove r2", "never had")
	g.refuses("add r13", "r1 to r12")
	g.refuses("add r1 --host 127.0.0.2", "a member already")
	g.refuses("replace r1 r1", "cannot replace itself")
	stop := g.load()
	g.refuses("add r2 --timeout 3s", "run this again")
	g.add(1)
	g.remove(0)
	stop()
}

func TestNoChangeStopsAGroupThatServes(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	stop := g.load()
	restart := g.Kill(2)
	g.refuses("replace r3 r2", "a member already")
	g.refuses("remove r1 --timeout 3s", "stopped waiting")
	g.member("remove r3")
	g.drop(2)
	g.settle()
	// It learns from its peers that it is out.
	must(0, os.Remove(filepath.Join(g.Replica(2).Dir, config.ManifestFile)))
	restart()
	g.await(2, "removed")
	stop()
}

// Two wiped founders would be a majority of the first three, and would open an empty epoch.
func TestWipedFoundersDoNotReviveTheFirstGroup(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	g.add(3)
	g.add(4)
	for seat := range 3 {
		must(0, os.Remove(filepath.Join(g.Replica(seat).Dir, config.ManifestFile))) // as on a machine of its own
		g.awaitKept(seat)
	}
	g.Kill(3)
	g.Kill(4)
	for _, restart := range []func(){g.wipe(0), g.wipe(1), g.wipe(2)} {
		restart()
	}
	for seat := range 3 {
		g.eventually(func() error {
			if s := g.status(seat); len(s.Voters) != 5 {
				return fmt.Errorf("after a wipe %s says %+v", cluster.Name(seat), s)
			}
			return nil
		})
	}
}

func (g *group) awaitKept(seat int) (kept []string) {
	g.eventually(func() error {
		if kept = must(filepath.Glob(g.Replica(seat).Dir + config.KeptSuffix + "/*manifest")); len(kept) == 0 {
			return fmt.Errorf("%s keeps no manifest beside its keys", cluster.Name(seat))
		}
		return nil
	})
	return kept
}

func TestEveryCopyOfAManifestRotsAndHeals(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 1})
	g.add(1)
	g.add(2)
	restarts, r := []func(){g.Kill(0), g.Kill(1), g.Kill(2)}, g.Replica(0)
	for _, path := range append(g.awaitKept(0), filepath.Join(r.Dir, config.ManifestFile), filepath.Join(r.DataDir, config.ManifestFile), r.Mark+"."+config.ManifestFile) {
		must(os.Stat(path))
		must(0, os.WriteFile(path, []byte(rand.Text()), 0o600))
	}
	restarts[0]()
	g.await(0, "unlisted") // and not a group of one again
	restarts[1]()
	restarts[2]()
	g.settle()
	g.awaitKept(0)
	g.load()()
}

func TestARemovalDoesNotCountOnAMemberThatCannotWrite(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	c, empty := g.client(0, 2), g.FillDisk(1)
	g.eventually(func() error {
		must(c.Put(t.Context(), "k", nil))
		if g.status(1).State == cluster.Serving {
			return errors.New("r2 says that it serves, and so votes")
		}
		return nil
	})
	g.refuses("remove r3 --timeout 10s", "have passed")
	must(c.Put(t.Context(), "k", nil))
	empty()
	g.remove(2)
}
