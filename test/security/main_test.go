package security

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience only keeps a broken test from hanging. It says nothing about speed.
const patience = time.Minute

var binary = flag.String("binary", "", "the keelhaul program (default: build it)")

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() || runtime.GOOS != "linux" {
		return
	}
	dir := must(os.MkdirTemp("", "keelhaul-security-"))
	defer os.RemoveAll(dir)
	if *binary == "" {
		*binary = filepath.Join(dir, "keelhaul")
		if output, err := exec.Command("go", "build", "-o", *binary, "../../cmd/keelhaul").CombinedOutput(); err != nil {
			panic(fmt.Sprint(err, string(output)))
		}
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type group struct {
	*cluster.Group
	t    *testing.T
	logs string
	// through, if set, is the gateway that clients reach in place of each of nine replicas.
	through *cluster.Gateway
}

func (g *group) Endpoints() []string {
	if g.through != nil {
		return slices.Repeat([]string{g.through.Endpoint}, 9)
	}
	return g.Group.Endpoints()
}

// behind starts a gateway, and returns the group as that gateway's clients see it.
func (g *group) behind(name string, rights ...string) *group {
	seen := *g
	if seen.through = must(g.StartGateway(name, rights...)); seen.through.AwaitServing(patience) != nil {
		g.t.Fatal(seen.through.AwaitServing(0))
	}
	return &seen
}

func startGroup(t *testing.T, replicas int, tls bool) *group {
	g := &group{t: t, logs: t.ArtifactDir()}
	g.Group = must(cluster.Start(cluster.Options{Binary: *binary, Replicas: replicas, TLS: tls, Parent: t.TempDir(), Logs: g.logs}))
	t.Cleanup(g.Close)
	g.awaitServing()
	return g
}

func (g *group) awaitServing() {
	for _, endpoint := range g.Endpoints() {
		eventually(g.t, func(context.Context) error {
			if state, reason := cluster.ReadStatus(endpoint).State, cluster.ReadReason(endpoint); state != cluster.Serving || reason != "ready" {
				return fmt.Errorf("%s is %s: %s", endpoint, state, reason)
			}
			return nil
		})
	}
}

// page returns what the HTTP port shows, or nothing.
func (g *group) page(seat int, path string) []byte {
	return fetch("http://" + g.Replica(seat).Listen.HTTP + path)
}

func fetch(url string) []byte {
	response, err := http.Get(url)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

// eventually tries until it works. A busy machine can make a sound replica refuse.
func eventually(t *testing.T, try func(context.Context) error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := try(ctx)
		if cancel(); err == nil {
			return
		} else if time.Since(began) > patience {
			t.Fatal(err)
		}
	}
}
