//go:build controllers

package controllers

import (
	"bufio"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience is generous, since these tests are not about speed.
const patience = 2 * time.Minute

var (
	// built has keelhaul, and a folder of programs for each language.
	built     = os.Getenv("BUILT")
	languages = []string{"go", "python", "c", "c-armhf"}
)

// group is a running group, and a client of it that has all rights.
type group struct {
	*cluster.Group
	t        *testing.T
	secure   bool
	operator *client.Client
}

func startGroup(t *testing.T, replicas int, secure bool) *group {
	return startSite(t, replicas, secure, "")
}

func startSite(t *testing.T, replicas int, secure bool, reserveFor string) *group {
	started, err := cluster.Start(cluster.Options{
		ReserveFor: reserveFor,
		Binary:     filepath.Join(built, "keelhaul"), Replicas: replicas, TLS: secure, Parent: t.TempDir(), Logs: t.ArtifactDir(),
	})
	check(t, err)
	t.Cleanup(started.Close)
	g := &group{Group: started, t: t, secure: secure}
	config := client.Config{Endpoints: g.Endpoints(), Timeout: patience}
	if secure {
		config.TLS, err = client.LoadTLS(g.credentials("client"))
		check(t, err)
	}
	g.operator, err = client.New(config)
	check(t, err)
	t.Cleanup(func() { g.operator.Close() })
	g.awaitServing()
	return g
}

func (g *group) awaitServing() {
	g.t.Helper()
	await(g.t, "every replica to serve", func() bool {
		return !slices.ContainsFunc(g.Endpoints(), func(one string) bool { return cluster.ReadStatus(one).State != cluster.Serving })
	})
}

func (g *group) credentials(name string) (authority, certificate, key string) {
	dir := filepath.Join(g.Dir(), "keys", name)
	return dir + "/ca.crt", dir + "/client.crt", dir + "/client.key"
}

func (g *group) environment(name string, endpoints []string) []string {
	var authority, certificate, key string
	if g.secure {
		authority, certificate, key = g.credentials(name)
	}
	return append(os.Environ(), "KEELHAUL_ENDPOINTS="+strings.Join(endpoints, ","), "KEELHAUL_GROUP=", "KEELHAUL_MEMBERS_FILE=",
		"KEELHAUL_CACERT="+authority, "KEELHAUL_CERT="+certificate, "KEELHAUL_KEY="+key)
}

func (g *group) keelhaul(args ...string) {
	g.t.Helper()
	command := exec.Command(filepath.Join(built, "keelhaul"), args...)
	command.Dir, command.Env = g.Dir(), g.environment("client", g.Endpoints())
	if output, err := command.CombinedOutput(); err != nil {
		g.t.Fatalf("keelhaul %q: %v\n%s", args, err, output)
	}
}

func (g *group) do(op client.Op) client.Result {
	g.t.Helper()
	result, err := g.operator.Do(g.t.Context(), op)
	check(g.t, err)
	return result
}

func (g *group) put(key, value string) { g.t.Helper(); g.do(client.Put(key, []byte(value))) }

func (g *group) value(key string) string { g.t.Helper(); return string(g.do(client.Get(key)).Value()) }

// process is a program that runs beside a test, and no longer than it.
type process struct {
	*exec.Cmd
	input io.WriteCloser
	ended chan struct{}

	mutex  sync.Mutex
	output []line
}

type line struct {
	text string
	at   time.Time
}

var crashed = regexp.MustCompile(`Traceback|Warning:|Sanitizer|runtime error|panic`)

func start(t *testing.T, environment []string, language, program string, args ...string) *process {
	p := &process{Cmd: exec.Command(filepath.Join(built, language, program), args...), ended: make(chan struct{})}
	var complaints strings.Builder
	p.Dir, p.Env, p.Stderr = t.TempDir(), environment, &complaints
	output, err := p.StdoutPipe()
	check(t, err)
	p.input, err = p.StdinPipe()
	check(t, err)
	check(t, p.Start())
	go func() {
		defer close(p.ended)
		lines := bufio.NewScanner(output)
		for lines.Buffer(nil, math.MaxInt); lines.Scan(); {
			p.mutex.Lock()
			p.output = append(p.output, line{lines.Text(), time.Now()})
			p.mutex.Unlock()
		}
		p.Wait()
	}()
	t.Cleanup(func() {
		if p.kill(); crashed.MatchString(complaints.String()) || p.ProcessState.ExitCode() > 0 {
			t.Errorf("%s/%s failed: %v", language, program, p.ProcessState)
		}
		if t.Failed() {
			t.Logf("the last words of %s/%s: %.200v\n%s", language, program, p.output[max(len(p.output)-8, 0):], &complaints)
		}
	})
	return p
}

func (l line) String() string { return l.text + ";" }

func (p *process) kill() {
	p.Process.Kill()
	p.input.Close() // which ends a child of its own
	<-p.ended
}

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// said returns the rest of each line that begins with a prefix.
func (p *process) said(prefix string) (lines []line) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, one := range p.output {
		if rest, ok := strings.CutPrefix(one.text, prefix); ok {
			lines = append(lines, line{rest, one.at})
		}
	}
	return lines
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
