package boots

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/httpcall"
)

// A meter adds one for each reading to a counter of its own, which must therefore equal its sequence.
type meter struct {
	name string
	own  *client.Client
	web  []httpcall.Replica
	// answered is its latest sequence that has been. copies counts all that it has sent.
	answered, copies atomic.Int64
}

// send repeats a reading, through either API and any replica, until it is answered.
func (m *meter) send(t *testing.T, sequence int64) (duplicate bool) {
	var err error
	for began := time.Now(); time.Since(began) < patience && !t.Failed(); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), writeTimeout)
		var count string
		if way := rand.N(len(m.web) + 2); way < len(m.web) {
			var reply httpcall.Reply
			reply, err = m.web[way].Call(ctx, "add", httpcall.Fields{"key": m.name, "delta": 1, "producer": m.name, "sequence": sequence})
			count, duplicate = reply.Value, reply.Duplicate
		} else {
			var result client.Result
			result, err = m.own.Do(ctx, client.Add(m.name, 1).Once(m.name, uint64(sequence)))
			count, duplicate = strconv.FormatInt(result.Counter, 10), result.Duplicate
		}
		m.copies.Add(1)
		if cancel(); err == nil {
			if m.answered.Store(sequence); count != strconv.FormatInt(sequence, 10) {
				t.Errorf("reading %d of %s makes the count %s", sequence, m.name, count)
			}
			return duplicate
		}
	}
	t.Errorf("reading %d of %s: %v", sequence, m.name, err)
	return false
}

func (g *group) keyFiles(name string) (ca, cert, key string) {
	dir := filepath.Join(g.Dir(), "keys", name)
	return filepath.Join(dir, "ca.crt"), filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key")
}

func TestReadingsCountOnceThroughKillsABlackoutAndARestore(t *testing.T) {
	t.Parallel()
	g := &group{t: t, all: seats(1, 5), logs: t.ArtifactDir()}
	g.Group = must(cluster.Start(cluster.Options{Replicas: len(g.all), TLS: true, Binary: *binary, Parent: t.TempDir(), Logs: g.logs}))
	t.Cleanup(g.Close)
	run := func(args ...string) {
		g.await("keelhaul "+args[0]+" succeeds", func() bool { return exec.Command(*binary, args...).Run() == nil })
	}
	var meters []*meter
	for i := range 4 {
		m := &meter{name: fmt.Sprint("meter-", i)}
		run("cert", "issue", m.name, "--write", m.name, "--dir", g.Dir())
		secure := must(client.LoadTLS(g.keyFiles(m.name)))
		m.own = must(client.New(client.Config{Endpoints: g.Endpoints(), TLS: secure}))
		defer m.own.Close()
		for _, endpoint := range g.Endpoints() {
			m.web = append(m.web, httpcall.To(endpoint, secure))
		}
		meters = append(meters, m)
	}
	progress := func() {
		for _, m := range meters {
			before := m.answered.Load()
			g.await(m.name+" counts on", func() bool { return m.answered.Load() >= before+10 || t.Failed() })
		}
	}
	var stopped atomic.Bool
	var metering sync.WaitGroup
	stop := func() { stopped.Store(true); metering.Wait() }
	defer stop()
	for _, m := range meters {
		metering.Go(func() {
			for ; !stopped.Load() && !t.Failed(); time.Sleep(time.Millisecond) {
				sequence := m.answered.Load() + 1
				if m.send(t, sequence); rand.N(4) == 0 && !m.send(t, sequence) { // as after a reboot of its own
					t.Errorf("reading %d of %s is new twice", sequence, m.name)
				}
			}
		})
	}

	for _, killed := range [][]int{seats(1, 2), seats(3, 4), seats(5, 5), g.all} {
		progress()
		each(g.Kill, killed)()
	}
	progress()
	g.cutPower(nil)
	progress()

	ca, cert, key := g.keyFiles("client")
	flags := []string{filepath.Join(t.TempDir(), "backup"), "--endpoints", strings.Join(g.Endpoints(), ","), "--cacert", ca, "--cert", cert, "--key", key}
	run(append([]string{"backup"}, flags...)...)
	progress()
	stop()
	run(append([]string{"restore", "--replace"}, flags...)...)
	for _, m := range meters {
		var saved client.Result
		g.await(m.name+" is listed", func() bool {
			saved, _ = m.own.Do(t.Context(), client.InspectProducer(m.name))
			return len(saved.Producers) == 1
		})
		kept, last := int64(saved.Producers[0].Sequence), m.answered.Load()
		t.Logf("%s sent %d copies of %d readings, of which the backup has %d", m.name, m.copies.Load(), last, kept)
		if kept >= last || !m.send(t, kept) || m.send(t, kept+1) {
			t.Errorf("%s cannot go on from reading %d", m.name, kept)
		}
	}
}
