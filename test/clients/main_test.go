//go:build clients

package clients

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const (
	replicas = 9
	// patience is generous, since these tests are not about speed.
	patience = 2 * time.Minute
)

var keelhaul, keelhaulLab string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "keelhaul-clients-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if output, err := exec.Command("go", "build", "-o", dir, "../../cmd/...").CombinedOutput(); err != nil {
		log.Panicf("%v\n%s", err, output)
	}
	keelhaul, keelhaulLab = filepath.Join(dir, "keelhaul"), filepath.Join(dir, "keelhaul-lab")
	m.Run()
}

// startGroup returns a group that serves. Whatever the test does, it must keep its epoch.
func startGroup(t *testing.T) *cluster.Group {
	logs := t.ArtifactDir()
	g, err := cluster.Start(cluster.Options{Binary: keelhaul, Replicas: replicas, Parent: t.TempDir(), Logs: logs})
	check(t, err)
	t.Cleanup(func() {
		defer g.Close()
		for seat, endpoint := range g.Endpoints() {
			if status := cluster.ReadStatus(endpoint); status.InLaterEpoch() {
				t.Errorf("%s is in a new epoch: %+v", cluster.Name(seat), status)
			}
		}
		for seat := 0; t.Failed() && seat < replicas; seat++ {
			text, _ := os.ReadFile(filepath.Join(logs, cluster.Name(seat)+".log"))
			t.Logf("the end of %s's log:\n%s", cluster.Name(seat), tail(string(text)))
		}
	})
	awaitServing(t, g)
	return g
}

// eachWay runs a test against a group's replicas, and then through three gateways to another.
func eachWay(t *testing.T, test func(t *testing.T, endpoints []string)) {
	t.Run("replicas", func(t *testing.T) { test(t, startGroup(t).Endpoints()) })
	t.Run("gateways", func(t *testing.T) {
		gateways, err := startGroup(t).StartGateways(3)
		check(t, err)
		var endpoints []string
		for _, gateway := range gateways {
			check(t, gateway.AwaitServing(patience))
			endpoints = append(endpoints, gateway.Endpoint)
		}
		test(t, endpoints)
	})
}

func awaitServing(t *testing.T, g *cluster.Group) {
	t.Helper()
	await(t, "every replica to serve", func() bool {
		for _, endpoint := range g.Endpoints() {
			if cluster.ReadStatus(endpoint).State != cluster.Serving {
				return false
			}
		}
		return true
	})
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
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

func tail(text string) string {
	lines := strings.SplitAfter(text, "\n")
	return strings.Join(lines[max(0, len(lines)-25):], "")
}

// try runs a program to its end, and returns all that it printed.
func try(t *testing.T, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s", program, args, err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := try(t, program, args...)
	check(t, err)
	return output
}

// process is a program that runs beside the test, and no longer than it.
type process struct {
	command *exec.Cmd
	ended   chan struct{}

	mutex  sync.Mutex
	output bytes.Buffer
}

func start(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	p := &process{command: command, ended: make(chan struct{})}
	command.Stderr, command.WaitDelay = p, time.Second
	if command.Stdout == nil {
		command.Stdout = p
	}
	check(t, command.Start())
	go func() {
		command.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		if p.stop(syscall.SIGTERM); t.Failed() {
			t.Logf("the end of what %s printed:\n%s", command, tail(p.said()))
		}
	})
	return p
}

func (p *process) Write(text []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(text)
}

func (p *process) said() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

func (p *process) awaitSaying(t *testing.T, text string) {
	t.Helper()
	await(t, fmt.Sprintf("%s to say %q", p.command, text), func() bool { return !p.running() || strings.Contains(p.said(), text) })
	if !strings.Contains(p.said(), text) {
		t.Fatalf("%s ended without saying %q", p.command, text)
	}
}

func (p *process) stop(signal os.Signal) {
	p.command.Process.Signal(signal)
	defer time.AfterFunc(patience, func() { p.command.Process.Kill() }).Stop()
	<-p.ended
}
