package boots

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
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

const (
	// patience only keeps a broken test from hanging. It says nothing about speed.
	patience = 3 * time.Minute
	// bootGrace is how long a group waits for absent replicas before a precautionary epoch.
	bootGrace    = 15 * time.Second
	writeTimeout = 3 * time.Second
)

var binary = flag.String("binary", "", "the keelhaul program (default: build it)")

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() || runtime.GOOS != "linux" {
		return
	}
	dir := must(os.MkdirTemp("", "keelhaul-boots-"))
	defer os.RemoveAll(dir)
	if *binary == "" {
		*binary = must(cluster.Build(dir))
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// seats returns the seats of the replicas with the numbers from first to last: r1 is in seat 0.
func seats(first, last int) (all []int) {
	for number := first; number <= last; number++ {
		all = append(all, number-1)
	}
	return all
}

// group is a running group, and a client that writes new keys to it until the test ends.
type group struct {
	*cluster.Group
	t      *testing.T
	all    []int
	logs   string
	client *client.Client

	mutex sync.Mutex
	acked []write
}

type write struct {
	key   string // and also its value
	sent  time.Time
	stamp client.Stamp
}

func startGroup(t *testing.T, options cluster.Options) *group {
	t.Parallel()
	g := &group{t: t, all: seats(1, options.Replicas), logs: t.ArtifactDir()}
	if options.Binary == "" {
		options.Binary = *binary
	}
	options.Parent, options.Logs = t.TempDir(), g.logs
	g.Group = must(cluster.Start(options))
	t.Cleanup(g.Close)
	g.client = must(client.New(client.Config{Endpoints: g.Endpoints(), Timeout: patience}))
	t.Cleanup(func() { g.client.Close() })
	var writer sync.WaitGroup
	writer.Go(g.write)
	t.Cleanup(writer.Wait)
	g.serves(g.all)
	return g
}

func (g *group) write() {
	for i := 0; g.t.Context().Err() == nil; i++ {
		w := write{key: fmt.Sprint("written/", i), sent: time.Now()}
		ctx, cancel := context.WithTimeout(g.t.Context(), writeTimeout)
		result, err := g.client.Put(ctx, w.key, []byte(w.key))
		if cancel(); err == nil {
			w.stamp = result.Stamp
			g.mutex.Lock()
			g.acked = append(g.acked, w)
			g.mutex.Unlock()
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// writesSince returns the acknowledged writes that were sent after a moment.
func (g *group) writesSince(moment time.Time) []write {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(g.acked), func(w write) bool { return w.sent.Before(moment) })
}

func (g *group) await(what string, done func() bool) {
	g.t.Helper()
	for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > patience {
			g.t.Fatalf("still waiting until %s:\n%s", what, g.statusCommand())
		}
	}
}

func (g *group) status(seat int) cluster.Status { return cluster.ReadStatus(g.Endpoints()[seat]) }

func (g *group) allSay(state string, some []int) bool {
	return !slices.ContainsFunc(some, func(seat int) bool { return g.status(seat).State != state })
}

func (g *group) log(seat int) string {
	return string(must(os.ReadFile(filepath.Join(g.logs, cluster.Name(seat)+".log"))))
}

// logged counts the lines about one kind of event in some replicas' logs.
func (g *group) logged(event string, some []int) (count int) {
	for _, seat := range some {
		count += strings.Count(g.log(seat), " event="+event+" ")
	}
	return count
}

func (g *group) statusCommand() string {
	output, _ := exec.Command(*binary, "status", "--dir", g.Dir()).CombinedOutput() // it fails while the group waits
	return string(output)
}

// each applies a fault to some replicas at once, and returns the function that undoes it.
func each(fault func(seat int) (undo func()), some []int) (undo func()) {
	undos := make([]func(), len(some))
	var all sync.WaitGroup
	for i, seat := range some {
		all.Go(func() { undos[i] = fault(seat) })
	}
	all.Wait()
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// cutPower reboots every replica, and starts all but the dead ones again.
func (g *group) cutPower(dead []int) (revive func()) {
	defer each(g.Reboot, g.all)()
	return each(g.Kill, dead)
}

func (g *group) inject(order inject.Order, some []int) {
	g.t.Helper()
	for _, seat := range some {
		order := order
		order.Copy = filepath.Join(g.Dir(), "copy-of-"+cluster.Name(seat))
		if err := inject.Apply(g.Replica(seat), order, io.Discard); err != nil {
			g.t.Fatal(err)
		}
	}
}

var (
	wipe    = inject.Order{Fault: "wipe"}
	restore = inject.Order{Fault: "restore"}
)

// saveDisks keeps a copy of some replicas' data and marks for restore, as they are after a kill.
func (g *group) saveDisks(some []int) {
	restart := each(g.Kill, some)
	g.inject(inject.Order{Fault: "save"}, some)
	restart()
	g.serves(g.all)
}

// writeOnly cuts the others off from a bare majority, which then acknowledges some writes alone.
func (g *group) writeOnly(holders, others []int) (reconnect func()) {
	reconnect = each(func(seat int) func() { return g.Cut(seat, others, true, true) }, holders)
	g.serves(holders)
	return reconnect
}

// serves waits until some replicas say that they serve, and ten more writes have been acknowledged.
func (g *group) serves(some []int) {
	g.t.Helper()
	since := time.Now()
	g.await(cluster.Names(some)+" serve", func() bool { return len(g.writesSince(since)) >= 10 && g.allSay(cluster.Serving, some) })
}

// waitsFor checks that the replicas that are present answer nothing for longer than any
// grace, and that they name the absent ones wherever an operator would look.
func (g *group) waitsFor(absent, present []int) {
	g.t.Helper()
	since := time.Now()
	var endpoints []string
	for _, seat := range present {
		endpoints = append(endpoints, g.Endpoints()[seat])
	}
	reader := must(client.New(client.Config{Endpoints: endpoints, Timeout: time.Second}))
	defer reader.Close()
	silent := func() bool {
		g.t.Helper()
		if result, err := reader.Do(g.t.Context(), client.Count(client.Prefix("written/"))); err == nil {
			g.t.Fatalf("a read counted %d keys at %v; %d writes were acknowledged", result.Count, result.Stamp, len(g.writesSince(time.Time{})))
		}
		if writes := g.writesSince(since); len(writes) > 0 {
			g.t.Fatalf("a write was acknowledged at %v", writes[0].stamp)
		}
		return true
	}
	g.await("the replicas are in doubt", func() bool { return silent() && g.allSay("doubt", present) })
	for end := time.Now().Add(bootGrace + 3*time.Second); silent() && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}

	names := cluster.Names(absent)
	advice := "bring them back with their disks, which loses nothing; if they are dead, run `keelhaul go-on --dead " + strings.ReplaceAll(names, " ", ",") + " --dir DIR`"
	reason := "waiting for {" + names + "}; " + advice
	for _, seat := range present {
		g.await(cluster.Name(seat)+" names "+names+" in /status, /readyz and its log", func() bool {
			response, err := http.Get("http://" + g.Replica(seat).Listen.HTTP + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			ready, _ := io.ReadAll(response.Body)
			return silent() && response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(ready), reason) &&
				strings.Join(g.status(seat).Absent, " ") == names && strings.Contains(g.log(seat), `"waiting for `+names+"; "+advice+`"`)
		})
	}
	g.await("`keelhaul status` names "+names, func() bool { return strings.Contains(g.statusCommand(), reason) })
}

// lostWrites returns the acknowledged writes that the group does not have.
func (g *group) lostWrites() []write {
	g.t.Helper()
	writes, found := g.writesSince(time.Time{}), map[string]string{}
	for _, entry := range must(g.client.Do(g.t.Context(), client.List(client.Prefix("written/")))).Entries {
		found[entry.Key] = string(entry.Value)
	}
	for i := 1; i < len(writes); i++ {
		if !writes[i-1].stamp.Before(writes[i].stamp) {
			g.t.Errorf("a write was acknowledged at %v after one at %v", writes[i].stamp, writes[i-1].stamp)
		}
	}
	return slices.DeleteFunc(writes, func(w write) bool { return found[w.key] == w.key })
}

// epochs counts those that a group has opened, by their cause.
type epochs struct{ resets, rollCalls int }

var (
	sameEpoch   = epochs{}
	oneReset    = epochs{resets: 1}
	oneRollCall = epochs{rollCalls: 1}
)

func (g *group) opened(want epochs) {
	g.t.Helper()
	records, now, err := g.client.Epochs(g.t.Context())
	var got epochs
	for _, record := range records {
		if record.RollCall {
			got.rollCalls++
		} else {
			got.resets++
		}
	}
	if err != nil || got != want || timeline.IsFirst(now.Epoch, now.Index) != (want == sameEpoch) {
		g.t.Fatalf("want %+v; the group is at %v after %+v (%v)", want, now, records, err)
	}
}

// keptEverything waits until some replicas serve, and checks that no acknowledged write is missing.
// Unless there was a reset, the first of them must still be in the history.
func (g *group) keptEverything(some []int, want epochs) {
	g.t.Helper()
	g.serves(some)
	if lost := g.lostWrites(); len(lost) > 0 {
		g.t.Errorf("%d acknowledged writes are lost, from %s at %v on", len(lost), lost[0].key, lost[0].stamp)
	}
	g.opened(want)
	if want.resets == 0 {
		first := g.writesSince(time.Time{})[0]
		if result, err := g.client.Do(g.t.Context(), client.Get(first.key).At(first.stamp.Index)); err != nil || string(result.Value()) != first.key {
			g.t.Errorf("at %v, %s was %q (%v)", first.stamp, first.key, result.Value(), err)
		}
	}
}

// spread waits until some replicas' disks have every write so far, and returns the index of the last.
func (g *group) spread(some []int) (index uint64) {
	writes := g.writesSince(time.Time{})
	position := uint64(0)
	for _, seat := range g.all {
		position = max(position, g.status(seat).Position)
	}
	// A replica applies an entry before its own disk has it, so this leaves a margin.
	g.await("the writes have spread", func() bool {
		return !slices.ContainsFunc(some, func(seat int) bool { return g.status(seat).Position < position+60 })
	})
	return writes[len(writes)-1].stamp.Index
}

// keptUpTo is keptEverything after a wiped majority, which may have been alone in holding
// the last writes. Clients must see one new epoch, which announces any that are lost.
func (g *group) keptUpTo(some []int, index uint64) {
	g.t.Helper()
	g.serves(some)
	lost := g.lostWrites()
	if len(lost) > 0 && lost[0].stamp.Index <= index {
		g.t.Errorf("%d acknowledged writes are lost, from %v on; the survivors had those up to index %d", len(lost), lost[0].stamp, index)
	}
	for _, w := range lost {
		if change := must(g.client.Since(g.t.Context(), w.stamp)); change == nil || !change.MayHaveLost(w.key, w.stamp) {
			g.t.Fatalf("%s, acknowledged at %v, is lost, and no epoch says so", w.key, w.stamp)
		}
	}
	inOneEpoch := func(a, b write) bool { return a.stamp.Epoch == b.stamp.Epoch }
	if firsts := slices.CompactFunc(g.writesSince(time.Time{}), inOneEpoch); len(firsts) != 2 {
		g.t.Errorf("want one new epoch; the first writes of each are %v", firsts)
	}
}
