package security

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var (
	attackFor = flag.Duration("attack", time.Second, "how long each attack on memory lasts")
	full      = flag.Bool("full", false, "attack with a connection_memory of 1 GiB, and more tiny keys")
)

// fill stores 80 MiB in large values, and very many tiny keys.
func fill(t *testing.T, c *client.Client) {
	must(c.Put(t.Context(), "medium", make([]byte, 33<<10)))
	for i := range 80 {
		must(c.Put(t.Context(), fmt.Sprint("large/", i), make([]byte, 1<<20)))
	}
	tiny := 200_000
	if *full {
		tiny = 1_500_000
	}
	for i := 0; i < tiny; {
		var puts []client.Op
		for ; len(puts) < 125; i++ {
			puts = append(puts, client.Put("t"+strconv.FormatInt(int64(i), 36), nil))
		}
		must(c.Do(t.Context(), client.Txn(puts...)))
	}
}

// memory returns a line of /proc/PID/status, in MiB.
func memory(pid int, field string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(field + `:\s*(\d+) kB`).FindSubmatch(status)
	if found == nil {
		return 0
	}
	return must(strconv.Atoi(string(found[1]))) >> 10
}

// stateMiB is the size of the state, with its history.
func (g *group) stateMiB() int {
	var status struct {
		Bytes int `json:"state_bytes"`
	}
	eventually(g.t, func(context.Context) error { return json.Unmarshal(g.page(0, "/status?detail"), &status) })
	return status.Bytes >> 20
}

// setConnectionMemory restarts the first replica with another limit.
func (g *group) setConnectionMemory(size string) {
	restart, path := g.Kill(0), config.Path(g.Dir(), 0)
	text, line := must(os.ReadFile(path)), regexp.MustCompile(`(?m)^connection_memory = .*`)
	if !line.Match(text) {
		g.t.Fatal("the configuration has no connection_memory")
	}
	os.WriteFile(path, line.ReplaceAll(text, fmt.Appendf(nil, "connection_memory = %q", size)), 0o644)
	restart()
}

// Under each attack the replica must stay within its bound, without a restart, and go on serving a client on another host.
func TestMemoryUnderAttack(t *testing.T) {
	g := startGroup(t, 1, false)
	// A small connection_memory must fit in the usual bound. A large one does not, and comes on top.
	room, spare := "64MiB", 512
	if *full {
		room, spare = "1GiB", 512+1024
	}
	g.setConnectionMemory(room)
	honest := must(client.New(client.Config{Endpoints: g.Endpoints(), Timeout: patience / 4}))
	defer honest.Close()
	fill(t, honest)

	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			g.awaitServing()
			_, worker := g.Replica(0).Processes()
			os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", worker), []byte("5"), 0) // forgets the peak
			bound := g.stateMiB()*3/2 + spare
			before := memory(worker, "VmRSS")
			ctx, stop := context.WithCancel(t.Context())
			var attackers sync.WaitGroup
			defer attackers.Wait()
			defer stop()
			a.epoch = cluster.ReadStatus(g.Endpoints()[0]).Epoch
			for range a.connections {
				attackers.Go(func() { a.persist(ctx, g.Endpoints()[0]) })
			}

			var served int
			var slowest time.Duration
			for end := time.Now().Add(*attackFor); time.Now().Before(end) || served < 3; served++ {
				began := time.Now()
				if _, err := honest.Put(ctx, "honest", make([]byte, 256<<10)); err != nil {
					t.Fatal(err)
				}
				slowest = max(slowest, time.Since(began))
				if memory(worker, "VmHWM") > 2*bound {
					break // and spare the machine
				}
				time.Sleep(100 * time.Millisecond)
			}
			bound = max(bound, g.stateMiB()*3/2+spare)
			peak := memory(worker, "VmHWM")
			t.Logf("from %d MiB to a peak of %d, of %d allowed; the slowest of %d honest writes took %v", before, peak, bound, served, slowest.Round(time.Millisecond))
			if _, now := g.Replica(0).Processes(); now != worker {
				t.Error("the worker was replaced")
			}
			if peak > bound {
				t.Errorf("it held %d MiB, and may hold %d", peak, bound)
				g.KillWorker(0)
			}
		})
	}
}

// The default leaves room for 40,000 controllers on one replica, which the bound does not.
func TestKnownBugClientsCanPassTheBoundOnMemory(t *testing.T) {
	g := startGroup(t, 1, false)
	g.awaitServing()
	_, worker := g.Replica(0).Processes()
	bound := g.stateMiB()*3/2 + 512
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	var attackers sync.WaitGroup
	defer attackers.Wait()
	defer stop()
	idleStreams := attack{connections: 16, do: calls(16_000, watchPath, nil, false)}
	for range idleStreams.connections {
		attackers.Go(func() { idleStreams.persist(ctx, g.Endpoints()[0]) })
	}
	var wrong error
	for ; wrong == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if peak := memory(worker, "VmHWM"); peak > bound {
			wrong = fmt.Errorf("it held %d MiB, and may hold %d", peak, bound)
		}
	}
	knownbug.MayShow(t, wrong)
}

func (a attack) persist(ctx context.Context, endpoint string) {
	target := netip.MustParseAddrPort(endpoint)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for ctx.Err() == nil {
		conn, err := dialer.DialContext(ctx, "tcp", netip.AddrPortFrom(target.Addr(), target.Port()+uint16(a.port)).String())
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		conn.(*net.TCPConn).SetLinger(0)
		detach := context.AfterFunc(ctx, func() { conn.Close() })
		w := &wire{epoch: a.epoch, conn: conn, buffer: bufio.NewWriter(conn), closed: make(chan struct{})}
		a.do(w)
		if w.note(w.buffer.Flush()); w.err == nil {
			select {
			case <-w.closed:
			case <-ctx.Done():
			}
		}
		detach()
		conn.Close()
		time.Sleep(time.Duration(a.connections) * 100 * time.Microsecond)
	}
}
