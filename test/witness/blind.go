package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// blindFaults are orders for "keelhaul-lab inject". None knows what it hits.
var blindFaults = []string{
	"memory --in heap --count 1", "memory --in heap --count 10", "memory --in heap --count 30", "memory --in heap --count 100",
	"memory --in small --count 10 --bytes 8", "memory --count 30", "memory --in chunks --count 3", "scribble --count 3",
}

// injectionsPerGroup is how many one replica takes, on top of each other, before a new group is made.
const injectionsPerGroup = 100

// A tally counts what happened, by name.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
	failed bool
}

func (t *tally) count(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[name]++
}

func (t *tally) fail(name, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[name]++
	t.failed = true
	log.Printf("%s %s: %.1500s", time.Now().Format(time.StampMilli), name, fmt.Sprintf(format, args...))
}

// blind makes so many injections into one replica of three, while clients use that replica, and reports whether all was right.
func blind(bin string, port, injections int) bool {
	t := &tally{counts: map[string]int{}}
	for t.counts["injections"] < injections {
		g := &trio{tally: t, bin: bin, dir: must(os.MkdirTemp("", "blind-")), port: port}
		g.run()
		log.Print(t.counts)
	}
	return !t.failed
}

// A trio is a group of three on loopback.
type trio struct {
	*tally
	bin, dir string
	port     int
	// groups are the replicas' process groups.
	groups [3]atomic.Int64
}

func (g *trio) endpoint(seat int) string { return fmt.Sprint("127.0.0.1:", g.port+10*seat) }
func (g *trio) file(seat int, kind string) string {
	return filepath.Join(g.dir, fmt.Sprint("r", seat+1, ".", kind))
}

// serve starts a replica again whenever it ends, as its unit would.
func (g *trio) serve(ctx context.Context, seat int) {
	out := must(os.Create(g.file(seat, "log")))
	defer out.Close()
	for again := true; again; again = sleep(ctx, time.Second) {
		serve := exec.CommandContext(ctx, filepath.Join(g.bin, "keelhaul"), "serve", "--config", g.file(seat, "toml"), "--run-dir", g.file(seat, "run"))
		serve.Stderr, serve.SysProcAttr = out, &syscall.SysProcAttr{Setpgid: true}
		serve.Cancel = func() error { return syscall.Kill(-serve.Process.Pid, syscall.SIGKILL) }
		if serve.Start() == nil {
			g.groups[seat].Store(int64(serve.Process.Pid))
			_ = serve.Wait() // its log says why it ended
		}
	}
}

// agree waits until all three serve one state, and returns what they say.
func (g *trio) agree() (all [3]Status, agreed bool) {
	for start := now(); !agreed && now()-start < healWithin; time.Sleep(50 * time.Millisecond) {
		all = [3]Status{}
		for seat := range all {
			_ = json.Unmarshal(page(g.endpoint(seat), "/status"), &all[seat]) // or else it is not serving
		}
		agreed = all[0].State == "serving" && all[0] == all[1] && all[1] == all[2]
	}
	return all, agreed
}

// run keeps the group's directory only if the group did not heal.
func (g *trio) run() {
	must(exec.Command(filepath.Join(g.bin, "keelhaul"), "init", "--dir", g.dir, "--replicas", "3", "--base-port", fmt.Sprint(g.port)).Output())
	ctx, stop := context.WithCancel(context.Background())
	var replicas sync.WaitGroup
	for seat := range 3 {
		replicas.Go(func() { g.serve(ctx, seat) })
	}
	err := g.hurt()
	stop()
	if replicas.Wait(); err != nil {
		g.fail("NOT HEALED", "%s: %v", g.dir, err)
	} else {
		os.RemoveAll(g.dir)
	}
}

func (g *trio) hurt() (err error) {
	before, agreed := g.agree()
	if !agreed {
		return fmt.Errorf("it never served: %v", before)
	}
	victim := rand.N(3)
	injected := must(os.Create(g.file(victim, "injected")))
	defer injected.Close()
	notes := log.New(injected, "", log.Lmicroseconds)
	load := startComparison(g.tally, notes, g.endpoint(victim), g.endpoint((victim+1)%3))
	for n := 0; n < injectionsPerGroup && err == nil; n++ {
		order := strings.Fields("inject " + blindFaults[rand.N(len(blindFaults))])
		notes.Print(order)
		inject := exec.Command(filepath.Join(g.bin, "keelhaul-lab"), append(order, "--config", g.file(victim, "toml"))...)
		if inject.Stdout = injected; inject.Run() == nil {
			g.count("injections")
		}
		err = load.goesOn()
	}
	notes.Printf("%s%s", page(g.endpoint(victim), "/status"), page(g.endpoint(victim), "/metrics"))
	if err != nil { // Both sides say where their goroutines wait.
		_, _ = pprof.Lookup("goroutine").WriteTo(injected, 2), syscall.Kill(-int(g.groups[victim].Load()), syscall.SIGQUIT)
		time.Sleep(time.Second)
	}
	load.stop()
	if after, agreed := g.agree(); err == nil && (!agreed || after[0].Epoch != before[0].Epoch) {
		return fmt.Errorf("it ended with %v", after)
	}
	return err
}
