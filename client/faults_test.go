package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

var errCutOff = errors.New("cut off from its peers")

// harass gives random replicas random faults, until the function that it
// returns is called.
func harass(g *nativetest.Group) (stop func()) {
	noisy := faults{Refuse: .02, Forget: .02, Swallow: .002, Duplicate: .1, FlipRequest: .02, FlipReply: .02}
	kinds := []faults{noisy, noisy, noisy, {Paused: true}, {Held: true}, {Delay: 60 * time.Millisecond}, {NotReady: errCutOff}}
	g.Set(noisy)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for sleep(ctx, 10*time.Millisecond) == nil {
			r := g.Replicas[rand.N(len(g.Replicas))]
			if r.Set(kinds[rand.N(len(kinds))]); rand.N(4) == 0 {
				r.Disconnect()
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
		g.Set(faults{})
	}
}

func TestEveryAddAppliesOnceThroughAnyFault(t *testing.T) {
	const clients, callers, adds = 4, 25, 60
	g := startGroup(t, 5)
	stop := harass(g)
	sums := make(chan int64, clients*callers*adds)
	var running sync.WaitGroup
	for range clients {
		c := connect(t, g)
		for range callers {
			running.Go(func() {
				for range adds {
					seen := c.Stamp()
					added, err := c.Add(t.Context(), "n", 1)
					read, readErr := c.Get(t.Context(), "n")
					if n, _ := strconv.ParseInt(string(read.Value()), 10, 64); err != nil || readErr != nil ||
						n < added.Counter || added.Stamp.Before(seen) || read.Stamp.Before(added.Stamp) {
						t.Errorf("after %v: added %+v (%v), then read %+v (%v)", seen, added, err, read, readErr)
						return
					}
					sums <- added.Counter
				}
			})
		}
	}
	running.Wait()
	stop()
	close(sums)
	seen := make(map[int64]bool)
	for sum := range sums {
		seen[sum] = true
	}
	if len(seen) != cap(sums) || g.Submitted() < int64(2*cap(sums))+100 {
		t.Errorf("%d different sums from %d adds, in %d requests", len(seen), cap(sums), g.Submitted())
	}
	wantValue(t, connect(t, g), "n", strconv.Itoa(cap(sums)))
}

// Through resets and evictions some outcomes are unknown, but no error lies.
func TestErrorsTellTheTruth(t *testing.T) {
	g := nativetest.Start(3, kv.Limits{Sessions: 3})
	t.Cleanup(g.Close)
	stop := harass(g)
	var outcomes sync.Map
	var running sync.WaitGroup
	for i := range 4 {
		c := connect(t, g)
		for j := range 10 {
			running.Go(func() {
				for k := range 40 {
					key := fmt.Sprint(i, j, k)
					ctx, cancel := context.WithTimeout(t.Context(), rand.N(80*time.Millisecond))
					_, err := c.Add(ctx, key, 1)
					cancel()
					if outcomes.Store(key, err); rand.N(200) == 0 {
						g.NewEpoch(false)
					}
				}
			})
		}
	}
	running.Wait()
	stop()
	time.Sleep(100 * time.Millisecond) // Gives delayed copies their chance to do harm.
	counts := make(map[string]string)
	for _, entry := range do(t, connect(t, g), List(Prefix(""))).Entries {
		counts[entry.Key] = string(entry.Value)
	}
	for key, outcome := range outcomes.Range {
		err, _ := outcome.(error)
		if count := counts[key.(string)]; !(count == "1" && (err == nil || isUnknown(err)) || count == "" && err != nil) {
			t.Errorf("%s was added %q times, and its caller was told: %v", key, count, err)
		}
	}
}

func TestCallsGetPastAFaultyMinority(t *testing.T) {
	for name, fault := range map[string]faults{
		"paused": {Paused: true}, "stuck": {Held: true}, "mute": {Swallow: 1}, "cut off": {NotReady: errCutOff},
		"busy": {Refuse: 1}, "garbling replies": {FlipReply: 1}, "garbling requests": {FlipRequest: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 9)
			c := connect(t, g)
			do(t, c, Add("n", 0))
			bad := ranked(c, g)[:4] // The worst case: the four that it would try first.
			for _, r := range bad {
				r.Set(fault)
			}
			succeed(t, start(t.Context(), c, Add("n", 1), 200))
			g.Set(faults{}) // What was held back arrives late.
			time.Sleep(20 * time.Millisecond)
			wantValue(t, c, "n", "200")
		})
	}
}

func TestASlowHomeIsLeft(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		do(t, c, Get("k"))
		slow := ranked(c, g)[0]
		slow.Set(faults{Delay: 300 * time.Millisecond})
		eventually(t, "a new home", func() bool {
			do(t, c, Get("k"))
			return ranked(c, g)[0] != slow
		})
	})
}

func TestASlowHomeIsLeftWhileItsRepliesKeepComing(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		do(t, c, Get("k"))
		order := ranked(c, g)
		for _, slow := range order[:2] {
			slow.Set(faults{Delay: 300 * time.Millisecond})
		}
		eventually(t, "the fast replica is home", func() bool {
			start(t.Context(), c, Get("k"), 1)
			return ranked(c, g)[0] == order[2]
		})
	})
}

func TestAHomeUnderRepairIsLeftUnlessItIsTheOnlyOne(t *testing.T) {
	g := startGroup(t, 3)
	c := connect(t, g, neverHedge)
	first := ranked(c, g)[0]
	first.Set(faults{Repairing: true})
	alone := connect(t, g, func(config *Config) { config.Endpoints = []string{first.Address} })
	eventually(t, "a new home", func() bool {
		do(t, c, Get("k"))
		do(t, alone, Get("k"))
		return ranked(c, g)[0] != first
	})
	do(t, alone, Get("k"))
}

func TestAClientGoesBackToItsFirstHome(t *testing.T) {
	g := startGroup(t, 3)
	c := connect(t, g, neverHedge)
	first := ranked(c, g)[0]
	first.Set(faults{NotReady: errCutOff})
	do(t, c, Get("k"))
	first.Set(faults{})
	first.Disconnect()
	eventually(t, "the return", func() bool {
		c.mutex.Lock()
		c.replicas.homing.due = time.Time{}
		c.unlock()
		do(t, c, Get("k"))
		return ranked(c, g)[0] == first
	})
}

func TestAClientGoesBackOnlyToAHomeThatIsWell(t *testing.T) {
	for name, fault := range map[string]faults{
		"slow": {Delay: 2 * time.Second}, "stuck": {Held: true}, "under repair": {Repairing: true}, "garbling replies": {FlipReply: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, 2, func(t *testing.T, g *nativetest.Group) {
				c := connect(t, g, func(config *Config) { config.HedgeAfter = 200 * time.Millisecond })
				first := ranked(c, g)[0]
				// probe has one sent now, and reports whether the client then goes back.
				probe := func() bool {
					c.mutex.Lock()
					c.replicas.homing.due, c.replicas.relieved = time.Time{}, time.Now()
					c.unlock()
					do(t, c, Get("k"))
					time.Sleep(50 * time.Millisecond)
					return ranked(c, g)[0] == first
				}
				first.Set(fault)
				eventually(t, "a new home", func() bool {
					do(t, c, Get("k"))
					return ranked(c, g)[0] != first
				})
				for range 5 {
					if probe() {
						t.Fatal("went back")
					}
				}
				first.Set(faults{})
				eventually(t, "the return", probe)
			})
		})
	}
}

func TestProbesAreSoonAfterAStumbleAndSeldomAfterMany(t *testing.T) {
	favourite, other, now := new(replica), new(replica), time.Now()
	h := homing{favourite: favourite}
	leaveAfter := func(stay time.Duration) (pause time.Duration) {
		h.moved(other, favourite, now)
		now = now.Add(stay)
		h.moved(favourite, other, now)
		return h.due.Sub(now)
	}
	for range 5 {
		leaveAfter(time.Second)
	}
	if many, one := leaveAfter(time.Second), leaveAfter(time.Minute); many < longestProbePause/2 || one > firstProbePause {
		t.Errorf("pauses of %v and %v", many, one)
	}
}

func TestAnElectionIsWaitedOutWithoutAStorm(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		const calls = 1000
		c := connect(t, g)
		do(t, c, Add("n", 0))
		before := g.Submitted()
		g.Set(faults{Held: true})
		errs := start(t.Context(), c, Add("n", 1), calls)
		time.Sleep(300 * time.Millisecond)
		if sent := g.Submitted() - before; sent > calls+9 {
			t.Errorf("%d calls were sent %d times", calls, sent)
		}
		g.Set(faults{})
		succeed(t, errs)
		wantValue(t, c, "n", strconv.Itoa(calls))
	})
}

func TestAReplicaThatWaitsForItsGroupIsExcusedOnce(t *testing.T) {
	g := startGroup(t, 3)
	c := connect(t, g, func(config *Config) { config.HedgeAfter = 400 * time.Millisecond })
	do(t, c, Get("k"))
	ranked(c, g)[0].Set(faults{Held: true})
	began := time.Now()
	do(t, c, Get("k"))
	if waited := time.Since(began); waited < c.config.HedgeAfter+excuse {
		t.Fatalf("went elsewhere after only %v", waited)
	}
}

func TestHedgingDiesDownWhenTheWholeGroupIsSlow(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		const calls = 20
		g.Set(faults{Delay: 60 * time.Millisecond})
		c := connect(t, g)
		for range calls {
			do(t, c, Get("k"))
		}
		if sent := g.Submitted(); sent > calls*3/2 {
			t.Errorf("%d calls were sent %d times", calls, sent)
		}
	})
}

func TestOnlyACopyThatOutrunsTheOriginalMovesHome(t *testing.T) {
	began := time.Now()
	at := func(milliseconds time.Duration) time.Time { return began.Add(milliseconds * time.Millisecond) }
	for _, test := range []struct {
		name           string
		winner         int
		sent, heard    time.Duration
		waiting, moves bool
	}{
		{"home is paused", 1, 27, 32, false, true},
		{"home is a paused leader, so the copy waits for an election", 1, 27, 300, false, true},
		{"home is stuck", 1, 400, 405, true, true},
		{"home was only a little late", 0, 27, 30, false, false},
		{"an election ends, and the copy is first by chance", 1, 100, 300, true, false},
	} {
		scout := &call{attempts: []*attempt{
			{queued: began, sent: began, connection: &connection{waiting: test.waiting}}, {sent: at(test.sent), connection: new(connection)},
		}}
		scout.attempts[test.winner].call = scout
		h := hedge{scout: scout, minDelay: 25 * time.Millisecond, waits: waits{usual: 5 * time.Millisecond}}
		moves := h.settle(scout.attempts[test.winner], at(test.heard))
		if patient := h.patience() > h.minDelay; moves != test.moves || patient == moves {
			t.Errorf("%s: moves %v, more patient %v", test.name, moves, patient)
		}
		h.scout = nil
		if h.settle(&attempt{call: scout, sent: at(1000), connection: new(connection)}, at(1005)); h.patience() != h.minDelay {
			t.Errorf("%s: never forgiven", test.name)
		}
	}
}

func TestAGroupThatIsDownIsNotHammered(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		g.Set(faults{NotReady: errCutOff})
		time.Sleep(1500 * time.Millisecond) // The replicas begin to turn streams away.
		c := connect(t, g)
		began := time.Now()
		errs := start(t.Context(), c, Add("n", 1), 100)
		time.Sleep(2 * time.Second)
		var connections int64
		for _, r := range g.Replicas {
			connections += r.Accepted.Load()
		}
		if allowed := 12 + int64(2*time.Since(began).Seconds()+1); connections > allowed {
			t.Errorf("%d connections, want at most %d", connections, allowed)
		}
		g.Set(faults{})
		succeed(t, errs)
	})
}

func TestAWriteIsUnknownOnlyIfACopyMayHaveRun(t *testing.T) {
	g := startGroup(t, 1)
	c := connect(t, g, neverHedge)
	do(t, c, Add("n", 1))
	g.NewEpoch(false)
	do(t, c, Add("n", 1)) // Its session is gone, but it had never been sent before.

	g.Set(faults{Swallow: 1})
	errs := start(t.Context(), c, Add("n", 1), 1)
	direct := connect(t, g, neverHedge)
	eventually(t, "the add is applied", func() bool { return string(readDirectly(g, "n")) == "3" })
	g.NewEpoch(false)
	g.Set(faults{})
	if err := await(t, errs); !isUnknown(err) || !errors.Is(err, pb.Error_ERROR_SESSION_EPOCH) {
		t.Fatal(err)
	}
	wantValue(t, direct, "n", "3")
}

func TestARollbackIsNeverReturnedAndItsProofIsPresented(t *testing.T) {
	g, past := startGroup(t, 2), startGroup(t, 1)
	c := connect(t, g, neverHedge)
	do(t, c, Put("k", []byte("old")))
	newest := do(t, c, Put("k", []byte("new"))).Stamp
	do(t, connect(t, past), Put("k", []byte("old")))
	proofs := func() int {
		seal := fmt.Sprintf("seal %d %d", newest.Epoch, newest.Index)
		return len(slices.DeleteFunc(g.Presented(), func(s []byte) bool { return string(s) != seal }))
	}

	ranked(c, g)[0].Set(faults{Instead: past.Backend})
	wantValue(t, c, "k", "new")
	if proofs() != 1 {
		t.Fatalf("presented %q to the new connection", g.Presented())
	}
	g.Set(faults{Instead: past.Backend})
	eventually(t, "the seal is presented when a stamp falls", func() bool {
		if result, err := c.Get(briefly(t), "k"); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("read %+v, %v", result, err)
		}
		return proofs() > 2
	})
	past.NewEpoch(true)
	wantValue(t, c, "k", "old")
}

func TestATicketMayOutliveASessionWhoseNameIsGivenOutAgain(t *testing.T) {
	s := session{id: 7, epoch: 1, first: 1}
	s.encode(&call{write: true}, new(Put("k", nil)).request())
	if s.release(ticket{id: 7, epoch: 1, sequence: 40}); s.first != 1 {
		t.Fatalf("the session now begins at %d", s.first)
	}
}

func TestAnOverloadRefusesNewCallsAndKeepsOldOnes(t *testing.T) {
	g := startGroup(t, 1)
	c := connect(t, g, neverHedge)
	lease := do(t, c, GrantLease(time.Minute)).Lease
	g.Set(faults{Refuse: 1})
	old := start(t.Context(), c, Add("n", 1), maxRefused)
	eventually(t, "a call fails at once", func() bool {
		_, err := c.Get(briefly(t), "n")
		return errors.Is(err, ErrBusy)
	})
	renewal := start(t.Context(), c, RenewLease(lease), 1)
	g.Set(faults{})
	succeed(t, old)
	succeed(t, renewal)
	wantValue(t, c, "n", fmt.Sprint(maxRefused))
}

func TestLargeCallsAreNotCopiedForTakingAsLongAsTheyDo(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		const calls = 6
		c := connect(t, g)
		do(t, c, Add("n", 1))
		g.Set(faults{Delay: 500 * time.Millisecond})
		before := g.Submitted()
		for range calls / 2 {
			succeed(t, start(t.Context(), c, Put("k", make([]byte, 200<<10)), 2))
		}
		if sent := g.Submitted() - before; sent > calls+1 {
			t.Errorf("%d calls were sent %d times", calls, sent)
		}
		ranked(c, g)[0].Set(faults{Paused: true})
		do(t, c, Put("k", make([]byte, 200<<10)))
	})
}

func TestLargeRepliesAreRememberedUntilTheyArrive(t *testing.T) {
	for name, test := range map[string]struct{ calls, kibibytes int }{"many": {100, 500}, "very large": {3, 20_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
				c := connect(t, g, neverHedge, func(config *Config) { config.Timeout = time.Hour })
				for i := range test.kibibytes / 500 {
					do(t, c, Put(fmt.Sprint("table/", i), make([]byte, 500<<10)))
				}
				g.Set(faults{Forget: 1})
				errs := start(t.Context(), c, Txn(Add("n", 1), List(Prefix("table/"))), test.calls)
				time.Sleep(time.Millisecond)
				g.Set(faults{})
				succeed(t, errs)
				wantValue(t, c, "n", strconv.Itoa(test.calls))
			})
		})
	}
}

// The network may have doubled the one copy that the client sent.
func TestAForgottenWriteGetsNoNewNumber(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g, neverHedge)
		do(t, c, Add("n", 1))
		c.mutex.Lock()
		c.session.first--
		c.unlock()
		if _, err := c.Add(t.Context(), "n", 2); !isUnknown(err) {
			t.Fatal(err)
		}
		wantValue(t, c, "n", "1")
	})
}

func TestWritesGoOnInASessionThatIsFullOfSmallResponses(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g, neverHedge)
		do(t, c, Put("table", make([]byte, 15<<10)))
		// The oldest write is never answered, so the floor stays where it is.
		c.mutex.Lock()
		c.session.ended = append(c.session.ended, false)
		c.unlock()
		for range 3 {
			succeed(t, start(t.Context(), c, Txn(Add("n", 1), Get("table")), 500))
		}
		wantValue(t, c, "n", "1500")
	})
}
