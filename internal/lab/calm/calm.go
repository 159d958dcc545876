// Package calm lets a test that injects no fault bear an election that the machine has caused.
//
// A machine that withholds the processor makes a sound group elect, and meanwhile a stock client
// rightly gets no answer. Such a test may excuse that, but only if it has just seen both the group
// disturbed and the machine starved, and only so often. It never excuses a wrong answer, nor its own deadline.
package calm

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const (
	// stall is half of the shortest time for which a replica holds a request before it gives up.
	stall = 500 * time.Millisecond
	// lapse is how long evidence counts. It outlasts the 5 s for which etcdctl waits.
	lapse = 8 * time.Second
	// One excuse covers a round, since an election fails many calls at once.
	round = time.Second
	// maxExcuses and maxAttempts keep a group that often fails from hiding behind a machine that always starves.
	maxExcuses  = 30
	maxAttempts = 10
)

// Group watches whether a group stays calm. A nil Group always does.
type Group struct {
	t        testing.TB
	staged   bool
	replicas []*replica

	mutex                       sync.Mutex
	disturbed, starved, excused time.Time
	// evidence is what showed last that the machine was starved.
	evidence string
	excuses  int
}

type replica struct {
	endpoint string
	mutex    sync.Mutex
	changes  uint64
	looked   time.Time
}

// Watch watches a group that serves, and the machine, until the test ends.
func Watch(t testing.TB, endpoints []string) *Group {
	g := &Group{t: t}
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	repeat := func(pause time.Duration, look func()) {
		watching.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				look()
			}
		})
	}
	for _, probe := range probes(t) {
		repeat(pace, func() { g.noteStarved(probe()) })
	}
	for _, endpoint := range endpoints {
		r := &replica{endpoint: endpoint, changes: cluster.ReadStatus(endpoint).LeaderChanges, looked: time.Now()}
		g.replicas = append(g.replicas, r)
		repeat(stall/10, func() { g.look(r) })
	}
	t.Cleanup(func() {
		stop()
		watching.Wait()
	})
	return g
}

// Staged is for a test of a test, which makes up the elections itself. It needs no evidence, and has no cap.
func Staged() *Group { return &Group{staged: true} }

func (g *Group) noteStarved(evidence string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if evidence != "" {
		g.starved, g.evidence = time.Now(), evidence
	}
}

func (g *Group) look(r *replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := cluster.ReadStatus(r.endpoint)
	if status.State != cluster.Serving || status.LeaderChanges != r.changes || time.Since(r.looked) > stall {
		g.mutex.Lock()
		g.disturbed = time.Now()
		g.mutex.Unlock()
	}
	r.changes, r.looked = status.LeaderChanges, time.Now()
}

// Excuse reports whether something that an election explains may be let go, and counts it. That takes a
// change of leader, or a replica that stalled or did not serve, and a starved machine, both of late.
func (g *Group) Excuse(what string) bool {
	if g == nil || g.staged {
		return g != nil
	}
	asked := time.Now()
	err := g.judge(asked, what)
	// What watches may have been held up too, and not have reported yet.
	for i := 0; err != nil && i < 20; i++ {
		time.Sleep(pace)
		for _, r := range g.replicas {
			g.look(r)
		}
		err = g.judge(asked, what)
	}
	if err != nil {
		g.t.Logf("%q is not excused: %v", what, err)
	}
	return err == nil
}

func (g *Group) judge(at time.Time, what string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case at.Sub(g.disturbed) > lapse:
		return errors.New("the group was calm")
	case at.Sub(g.starved) > lapse:
		return errors.New("the machine was not starved")
	case at.Sub(g.excused) < round:
		return nil
	case g.excuses == maxExcuses:
		return errors.New("there have been too many excuses")
	}
	g.excused = at
	g.excuses++
	g.t.Logf("excuse %d, since %s: %s", g.excuses, g.evidence, what)
	return nil
}

// noAnswer has the texts of docs/ETCD.md for a call that got no answer. A broken connection is not among
// them, since a replica that crashes is at fault. Nor is a deadline, which is how a hang shows.
var noAnswer = regexp.MustCompile(`there is no connection available|etcdserver: (request timed out|no leader|too many requests)|` +
	`request refused: (no replica within reach|isolated|it cannot learn)|this replica is not serving`)

// Excuses reports whether an error's text says that there was no answer, and there is an excuse for that.
func (g *Group) Excuses(text string) bool {
	found := noAnswer.FindString(text)
	return found != "" && g.Excuse(found)
}

// ExcusesProgram is Excuses for what a program printed. Its own limit on a call, of a few seconds, also
// counts as no answer. The caller must not ask about a program that the test gave up on.
func (g *Group) ExcusesProgram(output string) bool {
	const gaveUp = "context deadline exceeded"
	return g.Excuses(output) || strings.Contains(output, gaveUp) && g.Excuse(gaveUp)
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
