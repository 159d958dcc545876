// Package calm lets a test that injects no fault bear an election.
//
// A machine that withholds the processor makes a sound group elect, and meanwhile a stock client
// rightly gets no answer. Such a test may excuse that, but only if it has seen the group disturbed. It
// never excuses a wrong answer, and beside a calm group it excuses nothing.
package calm

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const (
	// stall is half of the shortest time for which a replica holds a request before it gives up.
	stall = 500 * time.Millisecond
	// maxAttempts keeps a group that never answers from passing for a disturbed one.
	maxAttempts = 10
)

// Group watches whether a group stays calm. A nil Group always does.
type Group struct {
	t         testing.TB
	replicas  []*replica
	disturbed atomic.Bool
}

type replica struct {
	endpoint string
	first    cluster.Status
	mutex    sync.Mutex
	looked   time.Time
}

// Watch watches a group that serves, until the test ends.
func Watch(t testing.TB, endpoints []string) *Group {
	g := &Group{t: t}
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	for _, endpoint := range endpoints {
		r := &replica{endpoint: endpoint, first: cluster.ReadStatus(endpoint), looked: time.Now()}
		g.replicas = append(g.replicas, r)
		watching.Go(func() {
			for ; ctx.Err() == nil && !g.disturbed.Load(); time.Sleep(stall / 10) {
				g.look(r)
			}
		})
	}
	t.Cleanup(func() {
		stop()
		watching.Wait()
	})
	return g
}

func (g *Group) look(r *replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := cluster.ReadStatus(r.endpoint)
	if status.State != cluster.Serving || status.LeaderChanges != r.first.LeaderChanges || time.Since(r.looked) > stall {
		g.disturbed.Store(true)
	}
	r.looked = time.Now()
}

// Disturbed reports whether, since Watch, the leader has changed, or some replica has stalled or not been serving.
func (g *Group) Disturbed() bool {
	if g == nil {
		return false
	}
	for _, r := range g.replicas {
		if !g.disturbed.Load() {
			g.look(r)
		}
	}
	return g.disturbed.Load()
}

// noAnswer has the texts of docs/ETCD.md for a call that got no answer, and that of a client that gave up
// waiting. A broken connection is not among them, since a replica that crashes is at fault.
var noAnswer = regexp.MustCompile(`there is no connection available|etcdserver: (request timed out|no leader|too many requests)|` +
	`request refused: (no replica within reach|isolated|it cannot learn)|this replica is not serving|context deadline exceeded`)

// Excuses reports whether an error's text says that there was no answer, and the group has been disturbed.
func (g *Group) Excuses(text string) bool {
	found := noAnswer.FindString(text)
	if found == "" || !g.Disturbed() {
		return false
	}
	g.t.Log("the group has been disturbed, which excuses: ", found)
	return true
}

// Attempts is for a script that cannot go on from a write whose outcome is unknown. The script starts a
// group of its own, and skips the rest if that excuses an error. It is then run again from the start. It
// has to pass once from end to end, and a failure in any attempt counts.
func Attempts(t *testing.T, script func(t *testing.T)) {
	t.Helper()
	for attempt := range maxAttempts {
		skipped := false
		t.Run(fmt.Sprint("attempt ", attempt+1), func(t *testing.T) {
			defer func() { skipped = t.Skipped() }()
			script(t)
		})
		if !skipped || t.Failed() {
			return
		}
	}
	t.Fatal("no attempt had all its calls answered")
}
