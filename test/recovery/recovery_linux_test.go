package recovery

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience is generous, since these tests are not about speed.
const patience = 2 * time.Minute

var binary string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	dir := must(os.MkdirTemp("", "keelhaul-recovery-"))
	defer os.RemoveAll(dir)
	binary = must(cluster.Build(dir))
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type site struct {
	*cluster.Group
	t       *testing.T
	options cluster.Options
}

func start(t *testing.T, options cluster.Options) site {
	options.Binary, options.Parent, options.Logs = binary, t.TempDir(), t.TempDir()
	s := site{must(cluster.Start(options)), t, options}
	t.Cleanup(s.Close)
	s.awaitAll(cluster.Serving)
	return s
}

func (s site) await(what string, try func(context.Context) bool) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		done := try(ctx)
		if cancel(); done {
			return
		} else if time.Since(began) > patience {
			s.t.Fatal("gave up waiting until", what)
		}
	}
}

func (s site) awaitAll(state string) {
	s.t.Helper()
	s.await("all are "+state, func(context.Context) bool {
		return !slices.ContainsFunc(s.Endpoints(), func(one string) bool { return cluster.ReadStatus(one).State != state })
	})
}

func (s site) key(name string) string { return filepath.Join(s.Dir(), "keys", "client", name) }

func (s site) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), binary, args...)
	command.Env = append(os.Environ(), "KEELHAUL_ENDPOINTS="+strings.Join(s.Endpoints(), ","))
	if s.options.TLS {
		command.Env = append(command.Env, "KEELHAUL_CACERT="+s.key("ca.crt"), "KEELHAUL_CERT="+s.key("client.crt"), "KEELHAUL_KEY="+s.key("client.key"))
	}
	return command
}

func (s site) run(args ...string) {
	s.t.Helper()
	if output, err := s.command(args...).CombinedOutput(); err != nil {
		s.t.Fatalf("keelhaul %q: %v\n%s", args, err, output)
	}
}

func (s site) refuses(why string, args ...string) {
	s.t.Helper()
	if output, err := s.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(output), why) {
		s.t.Fatalf("keelhaul %q: %v\n%s", args, err, output)
	}
}

// powerOff returns the function that brings the power back.
func (s site) powerOff() func() {
	var restarts []func()
	for seat := range s.Endpoints() {
		restarts = append(restarts, s.Reboot(seat))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

// stock is a client that knows nothing of epochs. It fails the test if a stamp falls.
type stock struct {
	site
	etcd         *clientv3.Client
	epoch, index int64
}

func (s site) stock(endpoints ...string) *stock {
	config := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}
	if s.options.TLS {
		config.TLS = must(client.LoadTLS(s.key("ca.crt"), s.key("client.crt"), s.key("client.key")))
	}
	etcd := must(clientv3.New(config))
	s.t.Cleanup(func() { etcd.Close() })
	return &stock{site: s, etcd: etcd}
}

// read returns "" if there is no answer.
func (c *stock) read(ctx context.Context) string {
	response, err := c.etcd.Get(ctx, "k")
	if err != nil {
		return ""
	}
	epoch, index := int64(response.Header.RaftTerm), response.Header.Revision
	if epoch < c.epoch || index < c.index || len(response.Kvs) == 0 {
		c.t.Fatalf("after epoch %d and index %d, it is answered %v", c.epoch, c.index, response)
	}
	c.epoch, c.index = epoch, index
	return string(response.Kvs[0].Value)
}

func (c *stock) reads(want string) {
	c.t.Helper()
	var got string
	if c.await("it is answered", func(ctx context.Context) bool { got = c.read(ctx); return got != "" }); got != want {
		c.t.Fatalf("it reads %q, want %q", got, want)
	}
}

func (c *stock) isUnanswered() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	if got := c.read(ctx); got != "" {
		c.t.Fatalf("it reads %q", got)
	}
}

func sites(t *testing.T, options cluster.Options) (north, south site, file string) {
	t.Parallel()
	north, file = start(t, options), filepath.Join(t.TempDir(), "north.backup")
	options.ReserveFor = north.Dir()
	south = start(t, options)
	north.AddSite(south.Group)
	north.run("put", "k", "kept", "--timeout", "2m")
	north.run("backup", file)
	north.run("put", "k", "lost", "--timeout", "2m")
	return north, south, file
}

func TestNoStampFallsBehindAGatewayWhenTheOldSiteReturns(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1, TLS: true})
	c := north.stock(must(north.StartGateway("gw")).Endpoint)
	south.run("restore", file, "--drill")
	north.refuses("only for a reserve", "restore", file, "--drill")
	c.reads("lost")

	northReturns := north.powerOff()
	c.isUnanswered()
	south.run("restore", file, "--take-over")
	c.reads("kept")

	northReturns()
	north.run("put", "k", "stale", "--timeout", "2m")
	southReturns := south.powerOff()
	c.isUnanswered()
	southReturns()
	c.reads("kept")
}

func TestKnownBugAnOldSiteServesUntilItIsRetired(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1})
	south.run("restore", file, "--take-over")
	south.stock(south.Endpoints()...).reads("kept")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var wrong error
	if got := north.stock(north.Endpoints()...).read(ctx); got == "lost" {
		wrong = fmt.Errorf("the old site answers %q", got)
	}
	knownbug.Shows(t, wrong)
}

func TestARetiredSiteServesNobody(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 3})
	c := north.stock(slices.Concat(north.Endpoints(), south.Endpoints())...)
	c.reads("lost")

	office := north.office()
	northReturns := north.powerOff()
	south.run("restore", file, "--take-over")
	c.reads("kept")
	south.refuses("nothing was retired", "retire", "--dir", south.Dir(), "--for", office)
	south.refuses("may still serve", "retire", "--dir", office, "--for", south.Dir(), "--timeout", "1s")

	northReturns()
	south.run("retire", "--dir", office, "--for", south.Dir())
	// A replica that starts late may miss the order, and is then too few to serve.
	retired := func(context.Context) bool {
		return len(slices.DeleteFunc(north.Endpoints(), func(one string) bool { return cluster.ReadStatus(one).State == "retired" })) <= 1
	}
	north.await("a majority is retired", retired)
	north.powerOff()()
	north.await("it is after a boot too", retired)
	south.run("retire", "--dir", office, "--for", south.Dir())
	for range 12 {
		c.reads("kept")
	}
}
