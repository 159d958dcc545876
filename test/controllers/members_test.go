//go:build controllers

package controllers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// replace puts a new machine in the place of another, which is then gone.
func (g *group) replace(old, fresh int) {
	g.t.Helper()
	changed := make(chan error, 1)
	go func() {
		_, err := g.Member(g.t.Context(), "replace", cluster.Name(old), cluster.Name(fresh))
		changed <- err
	}()
	await(g.t, "the newcomer's files", func() bool {
		text, _ := os.ReadFile(config.Path(g.Dir(), fresh))
		_, err := config.Load(config.Path(g.Dir(), fresh))
		return len(text) > 0 && err == nil
	})
	check(g.t, g.StartNewcomer(fresh))
	check(g.t, <-changed)
	g.Kill(old)
}

// booted is a client that keeps its members in a file.
type booted struct {
	*driver
	file string
}

func (g *group) boot(language string, endpoints []string, file string) booted {
	environment := append(g.environment("client", endpoints), "KEELHAUL_MEMBERS_FILE="+file)
	return booted{&driver{start(g.t, environment, language, "driver", "rtu", fmt.Sprint(patience.Milliseconds())), g.t, map[string]int{}}, file}
}

func (d booted) awaitLearning(endpoint string) {
	d.t.Helper()
	await(d.t, d.file+" to have "+endpoint, func() bool {
		text, _ := os.ReadFile(d.file)
		return bytes.Contains(text, []byte(endpoint))
	})
}

func TestClientsOutliveTheirFirstReplicasAndTheirOwnReboots(t *testing.T) {
	t.Parallel()
	g, dir := startGroup(t, 3, true), t.TempDir()
	first := g.Endpoints()
	var watchers, readers []booted
	for _, language := range languages {
		watcher := g.boot(language, first, filepath.Join(dir, language+"-watcher"))
		watcher.want("watch k", "ok")
		watcher.hears("snapshot")
		watchers, readers = append(watchers, watcher), append(readers, g.boot(language, first, filepath.Join(dir, language+"-reader")))
	}
	for seat := range 3 {
		g.replace(seat, 3+seat)
		g.put("k", fmt.Sprint(seat))
		for i := range languages {
			watchers[i].hears(fmt.Sprint("change k=", seat))
			watchers[i].awaitLearning(g.Endpoints()[3+seat])
			readers[i].want("get k", fmt.Sprint(seat))
			readers[i].awaitLearning(g.Endpoints()[3+seat])
		}
	}
	other := startGroup(t, 1, false)
	for i, language := range languages {
		readers[i].kill()
		file := readers[(i+1)%len(readers)].file // which another language has written
		rebooted := g.boot(language, []string{first[2], first[0], first[1]}, file)
		rebooted.want("get k", "2")
		rebooted.kill()
		other.boot(language, other.Endpoints(), file).want("get k", "missing")
	}

	c, err := config.Load(config.Path(g.Dir(), 5))
	check(t, err)
	var want []string
	for _, member := range c.Members() {
		want = append(want, member.HTTP)
	}
	listed, _ := json.Marshal(want)
	await(t, fmt.Sprint("Prometheus's targets to be ", want), func() bool {
		page, err := http.Get("http://" + want[0] + "/targets")
		check(t, err)
		defer page.Body.Close()
		text, _ := io.ReadAll(page.Body)
		return len(want) == 3 && strings.TrimSpace(string(text)) == `[{"targets":`+string(listed)+`}]`
	})
}

func TestClientsLearnTheOtherGatewaysAndNoReplica(t *testing.T) {
	t.Parallel()
	g, dir := startGroup(t, 1, true), t.TempDir()
	gateways, err := g.StartGateways(2)
	check(t, err)
	var devices []booted
	for _, language := range languages {
		file := filepath.Join(dir, language)
		check(t, os.WriteFile(file, []byte("01234567 abc true 127.0.0.1:1\n"), 0o600)) // It fails its checksum.
		d := g.boot(language, []string{gateways[0].Endpoint}, file)
		d.want("get k", "missing")
		d.awaitLearning(gateways[1].Endpoint)
		if text, _ := os.ReadFile(file); bytes.Contains(text, []byte(g.Endpoints()[0])) {
			t.Errorf("%s has learnt a replica: %s", language, text)
		}
		devices = append(devices, d)
	}
	gateways[0].Kill()
	for _, d := range devices {
		d.want("get k", "missing")
	}
}

// A client that waits long at an address which it cannot reach misses the return of its tunnel, and loses its lease.
func TestAClientBehindATunnelWaitsBrieflyAtWhatItHasLearnt(t *testing.T) {
	t.Parallel()
	for _, language := range languages[1:] { // Go copies a call, and so waits at several endpoints at once.
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			var silent []string
			waits := make(chan time.Duration, 100)
			for range 5 {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				check(t, err)
				t.Cleanup(func() { listener.Close() })
				silent = append(silent, listener.Addr().String())
				go func() {
					for link, err := listener.Accept(); err == nil; link, err = listener.Accept() {
						began := time.Now()
						request, _ := io.ReadAll(link)
						if link.Close(); bytes.HasPrefix(request, []byte("POST")) {
							waits <- time.Since(began)
						}
					}
				}()
			}
			started, err := cluster.Start(cluster.Options{
				Binary: filepath.Join(built, "keelhaul"), Replicas: 1, Parent: t.TempDir(), Logs: t.ArtifactDir(),
				GatewayCommand: func(_ int, words []string) []string { return append(words, "--advertise", strings.Join(silent, ",")) },
			})
			check(t, err)
			t.Cleanup(started.Close)
			gateway, err := started.StartGateway("gw")
			check(t, err)
			check(t, gateway.AwaitServing(patience))
			tunnel := startRelays(t, gateway.Endpoint, 1)
			d := (&group{Group: started, t: t}).boot(language, tunnel.endpoints, filepath.Join(t.TempDir(), "members"))
			d.want("get k", "missing")
			d.awaitLearning(silent[0])
			tunnel.lead("", 0)
			d.begin("get k")
			var took []time.Duration
			await(t, "four attempts at the learnt addresses", func() bool { return len(waits) >= 4 })
			for range 4 {
				took = append(took, <-waits)
			}
			// The first wait takes in what the client has learnt of the machine's speed. Later ones were four times that, and 8 s or more.
			if min(took[2], took[3]) > max(3*took[0], 6*time.Second) {
				t.Errorf("its waits grew: %v", took)
			}
			tunnel.lead(gateway.Endpoint, 0)
			if got := d.next("= "); got != "missing" {
				t.Errorf("the call ended with %q", got)
			}
		})
	}
}
