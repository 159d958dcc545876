package members

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// patience only keeps a broken test from hanging. It says nothing about speed.
const patience = time.Minute

var (
	binary  string
	writers = flag.Int("writers", 4, "how many clients write")
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	dir := must(os.MkdirTemp("", "keelhaul-members-"))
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

// group is a running group, with the seats that the test expects to vote.
type group struct {
	*cluster.Group
	t      *testing.T
	voters []int
	secure bool
}

func start(t *testing.T, options cluster.Options) *group {
	options.Binary, options.Logs = binary, t.TempDir()
	g := &group{Group: must(cluster.Start(options)), t: t, secure: options.TLS}
	t.Cleanup(func() {
		g.Close()
		for _, path := range must(filepath.Glob(filepath.Join(options.Logs, "*"))) {
			if text := must(os.ReadFile(path)); t.Failed() {
				t.Logf("%s\n%s", filepath.Base(path), text[max(len(text)-6000, 0):])
			}
		}
	})
	for seat := range options.Replicas {
		g.voters = append(g.voters, seat)
	}
	g.settle()
	return g
}

func (g *group) eventually(try func() error) {
	g.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(began) > patience {
			g.t.Fatal(err)
		}
	}
}

type status struct {
	cluster.Status
	Voters []string
}

func (g *group) status(seat int) (s status) {
	cluster.ReadDetail(g.Endpoints()[seat], &s)
	return s
}

func (g *group) await(seat int, state string) {
	g.t.Helper()
	g.eventually(func() error {
		if s := g.status(seat); s.State != state {
			return fmt.Errorf("%s is not %s: %+v", cluster.Name(seat), state, s)
		}
		return nil
	})
}

// settle waits until all voters serve, and each names them all.
func (g *group) settle() {
	g.t.Helper()
	g.eventually(func() error {
		for _, seat := range g.voters {
			if s := g.status(seat); s.State != cluster.Serving || strings.Join(s.Voters, " ") != cluster.Names(g.voters) {
				return fmt.Errorf("%s says %+v, where the voters are %s", cluster.Name(seat), s, cluster.Names(g.voters))
			}
		}
		return nil
	})
}

func (g *group) leader() (seat int) {
	g.eventually(func() error {
		if seat = config.SeatNamed(g.status(g.voters[0]).Leader); seat < 0 {
			return errors.New("there is no leader")
		}
		return nil
	})
	return seat
}

// begin starts a command. Its result comes once it has ended, or has been killed.
func (g *group) begin(line string) (result chan error, kill func()) {
	ctx, kill := context.WithTimeout(g.t.Context(), patience)
	result = make(chan error, 1)
	go func() {
		_, err := g.Member(ctx, strings.Fields(line)...)
		result <- err
	}()
	return result, kill
}

func (g *group) finish(result chan error, kill func()) {
	g.t.Helper()
	defer kill()
	if err := <-result; err != nil {
		g.t.Fatal(err)
	}
}

func (g *group) member(line string) { g.t.Helper(); g.finish(g.begin(line)) }

func (g *group) refuses(line, saying string) {
	g.t.Helper()
	if output, err := g.Member(g.t.Context(), strings.Fields(line)...); err == nil || !strings.Contains(output, saying) {
		g.t.Fatalf("member %s should fail with %q: %v\n%s", line, saying, err, output)
	}
}

// install starts a newcomer once a command has written its files.
func (g *group) install(seat int) {
	g.eventually(func() error {
		c, err := config.Load(config.Path(g.Dir(), seat))
		if err == nil && c.Removed() {
			return errors.New("the files are still those of the seat's last holder")
		}
		// Load is content with the spare among the keys, which is written first.
		if text, _ := os.ReadFile(config.Path(g.Dir(), seat)); len(text) == 0 {
			return errors.New("the configuration is not written yet")
		}
		return err
	})
	must(0, g.StartNewcomer(seat))
	g.voters = append(g.voters, seat)
}

func (g *group) add(seat int) {
	g.t.Helper()
	result, kill := g.begin("add " + cluster.Name(seat))
	g.install(seat)
	g.finish(result, kill)
	g.settle()
}

func (g *group) drop(seat int) {
	g.voters = slices.DeleteFunc(g.voters, func(voter int) bool { return voter == seat })
}

func (g *group) remove(seat int) {
	g.t.Helper()
	g.member("remove " + cluster.Name(seat))
	g.drop(seat)
	g.settle()
	g.await(seat, "removed")
}

// disks returns all that a replica writes, but for what it keeps beside its keys.
func (g *group) disks(seat int) []string {
	r := g.Replica(seat)
	return append(must(filepath.Glob(r.Mark+"*")), r.DataDir)
}

// wipe stops a replica, and deletes its data and its mark.
func (g *group) wipe(seat int) (restart func()) {
	restart = g.Reboot(seat)
	for _, path := range g.disks(seat) {
		must(0, os.RemoveAll(path))
	}
	return restart
}

// moveAway leaves a replica's keys as they are on a machine of its own, which the command cannot write to.
func (g *group) moveAway(seats ...int) (authority string) {
	authority = filepath.Join(g.t.TempDir(), "north")
	for _, name := range []string{"authority", "keys"} {
		must(0, os.CopyFS(filepath.Join(authority, name), os.DirFS(filepath.Join(g.Dir(), name))))
	}
	for _, seat := range seats {
		must(0, os.WriteFile(config.Path(authority, seat), must(os.ReadFile(config.Path(g.Dir(), seat))), 0o600))
	}
	return authority
}

func (g *group) client(seats ...int) *client.Client {
	settings := client.Config{Timeout: patience}
	for _, seat := range seats {
		settings.Endpoints = append(settings.Endpoints, g.Endpoints()[seat])
	}
	if keys := config.ClientKeys(g.Dir()); g.secure {
		settings.TLS = must(client.LoadTLS(keys+"/ca.crt", keys+"/client.crt", keys+"/client.key"))
	}
	c := must(client.New(settings))
	g.t.Cleanup(func() { c.Close() })
	return c
}

// load has clients count, each on a key of its own, and read each count back through another client. They
// are given only the present voters. Any error, wrong count or new epoch fails the test.
func (g *group) load() (stop func()) {
	var running sync.WaitGroup
	var stopping atomic.Bool
	counts, longest := make([]int64, *writers), make([]time.Duration, *writers)
	for i := range *writers {
		writer, reader, key := g.client(g.voters...), g.client(g.voters...), fmt.Sprint("count/", i)
		running.Go(func() {
			for last := false; !last && !g.t.Failed(); time.Sleep(2 * time.Millisecond) {
				began := time.Now()
				last = stopping.Load()
				added, err := writer.Do(context.Background(), client.Add(key, 1))
				counts[i], longest[i] = counts[i]+1, max(longest[i], time.Since(began))
				read, failure := reader.Do(context.Background(), client.Get(key))
				if err = errors.Join(err, failure); err != nil || len(read.Entries) != 1 || string(read.Entries[0].Value) != strconv.FormatInt(counts[i], 10) {
					g.t.Errorf("count %d of %s gives %+v, and then %+v: %v", counts[i], key, added, read, err)
				} else if !timeline.IsFirst(added.Stamp.Epoch, added.Stamp.Index) || read.Stamp.Epoch != added.Stamp.Epoch {
					g.t.Errorf("an epoch has opened: %+v", read)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		stopping.Store(true)
		running.Wait()
		g.t.Logf("each of %d clients wrote %d times or more, and the longest write took %v", *writers, slices.Min(counts), slices.Max(longest))
	})
	g.t.Cleanup(stop)
	return stop
}
