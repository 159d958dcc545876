package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
)

// simulate runs a test in simulated time, which stands still while anything computes.
// So the rates and the deadlines mean the same on every machine.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func execute(arguments string) (string, error) {
	var out bytes.Buffer
	var c config
	if strings.Contains(arguments, "fake:") {
		c.connect = connectInMemory
	}
	command := newCommand(c, nil)
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&out)
	command.SetErr(io.Discard)
	err := command.Execute()
	return out.String(), err
}

const small = "--json --size 10KB --controllers 8 --counters 4 --connections 4 --warm-up 0 --duration 1s "

func measure(arguments string) (report Report, err error) {
	out, err := execute(small + arguments)
	if err == nil {
		err = json.Unmarshal([]byte(out), &report)
	}
	return report, err
}

func mustMeasure(t *testing.T, arguments string) Report {
	t.Helper()
	report, err := measure(arguments)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func at(t testing.TB, f *fake) string {
	address, _ := f.serve(t)
	return " --endpoints " + address
}

// whenRunning calls fault once the load has begun.
func whenRunning(t *testing.T, f *fake, fault func()) {
	go func() {
		for running := false; !running && sleep(t.Context(), time.Millisecond); {
			f.mutex.Lock()
			running = f.running()
			f.mutex.Unlock()
		}
		fault()
	}()
}

func TestHonestGroupPasses(t *testing.T) {
	for _, arguments := range []string{"--mix grid --rate 1000 --burst 3", "--mix writes --peak --concurrency 16 --value-spread", "--mix reads --rate 2000"} {
		t.Run(arguments, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := mustMeasure(t, arguments+at(t, newFake("")))
				if r.All.Answered == 0 || r.All.Failed != 0 || r.WatchesBehind != 0 || (r.Mix == "reads") != (r.WatchEvents > 0) {
					t.Errorf("%d answered, %v failed, %d events, %d watches behind", r.All.Answered, r.Failures, r.WatchEvents, r.WatchesBehind)
				}
			})
		})
	}
}

func TestEveryLieIsCaught(t *testing.T) {
	for lie, complaint := range map[string]string{
		"hides a record":              "is missing",
		"flips a bit":                 "nobody wrote",
		"returns another key's value": "nobody wrote",
		"returns an old version":      "stale read",
		"dates an old value anew":     "two values",
		"reads from an old state":     "stamp fell",
		"reads from the future":       "after its reply's index",
		"lowers the epoch":            "stamp fell",
		"stamps renewals late":        "stamp fell",
		"reuses an index":             "in use before|two values|stale read|won at|a watch of",
		"reads past a put":            "stale read",
		"drops a put":                 "stale read|won at",
		"lets every swap win":         "won at",
		"never lets a swap win":       "lost, though",
		"lets every add win":          "two adds|ended at",
		"never lets an add win":       "after it had reached",
		"loses an add":                "ended at",
		"invents an add":              "ended at",
		"ends a lease early":          "early",
		"skips a change":              "a watch of",
		"repeats a change":            "a watch of",
		"forgets everything":          "is missing|after it had reached|won at|a watch of",
	} {
		t.Run(lie, func(t *testing.T) {
			mustCatch(t, lie, "--concurrency 16 --watches 8", complaint)
		})
	}
}

// Among many callers, a race decides which check meets these lies first. A lone
// caller leaves no race, so the checks meant for them must be the ones that speak.
func TestLiesToOneCallerAreCaughtByName(t *testing.T) {
	t.Run("reuses an index", func(t *testing.T) {
		mustCatch(t, "reuses an index", "--concurrency 1", "in use before")
	})
	t.Run("forgets everything", func(t *testing.T) {
		// The loss comes some 400 calls in, and the run ends when it is caught.
		mustCatch(t, "forgets everything", "--concurrency 1 --duration 10s", "is missing|after it had reached")
	})
}

// mustCatch wants one of the complaints, which are separated by "|".
func mustCatch(t *testing.T, lie, load, complaints string) {
	simulate(t, func(t *testing.T) {
		_, err := measure("--mix writes --peak " + load + at(t, newFake(lie)))
		for want := range strings.SplitSeq(complaints, "|") {
			if errors.Is(err, errWrong) && strings.Contains(err.Error(), want) {
				return
			}
		}
		t.Errorf("got %v, want a wrong answer: %s", err, complaints)
	})
}

func TestSilentWatchesAreReported(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if r := mustMeasure(t, "--rate 1000 --watches 2 --give-up-after 1s"+at(t, newFake("watches nothing"))); r.WatchesBehind != 2 {
			t.Errorf("%d watches behind, want 2", r.WatchesBehind)
		}
	})
}

func TestAnnouncedLossIsNoLie(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if r := mustMeasure(t, "--peak --concurrency 8"+at(t, newFake("forgets everything, and says so"))); !r.NewEpoch {
			t.Error("the new epoch was not reported")
		}
	})
}

func TestRollCallExcusesNothing(t *testing.T) {
	t.Run("forgets everything", func(t *testing.T) {
		mustCatch(t, "forgets everything in a roll call", "--concurrency 1 --duration 10s", "is missing|after it had reached")
	})
	t.Run("loses two leases", func(t *testing.T) {
		mustCatch(t, "loses two leases in a roll call", "--concurrency 1 --duration 60s", "early")
	})
	simulate(t, func(t *testing.T) {
		f := newFake("has roll calls")
		if r := mustMeasure(t, "--mix writes --peak --concurrency 1 --duration 10s"+at(t, f)); r.NewEpoch || f.epoch < 3 {
			t.Errorf("in epoch %d, the counters were added up: %v", f.epoch, !r.NewEpoch)
		}
	})
}

func TestAResetThatAnnouncesNoLossExcusesNothing(t *testing.T) {
	mustCatch(t, "forgets everything in a reset that announces no loss", "--concurrency 1 --duration 10s", "is missing|after it had reached")
}

func TestAnEpochWithoutARecordFailsTheRun(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, err := measure("--peak --concurrency 8" + at(t, newFake("forgets everything in an epoch without a record")))
		if err == nil || !strings.Contains(err.Error(), "cannot tell whether epoch 2 excuses a loss") {
			t.Error(err)
		}
	})
}

func TestEachLostLeaseIsCountedOnce(t *testing.T) {
	t.Parallel()
	if r := mustMeasure(t, "--peak --concurrency 64"+at(t, newFake("loses two leases, and says so"))); r.LeasesLost != 2 {
		t.Errorf("%d leases lost, want 2", r.LeasesLost)
	}
}

func TestEtcdIsHeldOnlyToItsOwnPromises(t *testing.T) {
	simulate(t, func(t *testing.T) {
		lagging, forgetful := newFake("stamps renewals late"), newFake("forgets everything, and says so")
		lagging.keelhaul, forgetful.keelhaul = false, false
		mustMeasure(t, "--rate 500"+at(t, lagging))
		if _, err := measure("--rate 500" + at(t, forgetful)); !errors.Is(err, errWrong) {
			t.Errorf("a new term excused a loss: %v", err)
		}
	})
}

// The mute replica applies what it is sent, so every repeated write is a duplicate.
func TestControllersMoveOnFromDeadAndMuteReplicas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFake("")
		good, _ := f.serve(t)
		mute, _ := f.serve(t)
		dead, server := f.serve(t)
		whenRunning(t, f, func() { f.mute.Store(mute); server.Stop() })
		r := mustMeasure(t, fmt.Sprintf("--mix writes --rate 500 --watches 8 --retry-after 5ms --give-up-after 2m --endpoints %s,%s,%s", good, mute, dead))
		if r.All.Failed != 0 || r.Repeated == 0 || r.WatchesBehind != 0 {
			t.Errorf("%v failed, %d repeated, %d watches behind", r.Failures, r.Repeated, r.WatchesBehind)
		}
	})
}

func TestOutageFailsRequestsAndShowsAsStall(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFake("")
		address, _ := f.serve(t)
		whenRunning(t, f, func() {
			f.mute.Store(address)
			sleep(t.Context(), 2*time.Second)
			f.mute.Store("")
		})
		r := mustMeasure(t, "--rate 500 --outstanding 20 --give-up-after 200ms --endpoints "+address)
		if r.Failures["timed out"] == 0 || r.Failures["not sent: too many outstanding"] == 0 || !math.IsInf(float64(r.All.P99), 1) || r.LongestStall < 200 {
			t.Errorf("failures %v, p99 %v, stall %v", r.Failures, r.All.P99, r.LongestStall)
		}
	})
}

func TestShardsReuseTheDataAndMerge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		north, south := newFake(""), newFake("")
		first, _ := north.serve(t)
		second, _ := south.serve(t)
		common := fmt.Sprintf("--seed 7 --rate 400 --region north/=%s --region south/=%s ", first, second)
		if _, err := execute(small + common + "--load-only"); err != nil {
			t.Fatal(err)
		}
		if _, err := measure(common + "--size 20KB"); err == nil {
			t.Error("data of another size was used")
		}
		paths, start := make([]string, 2), time.Now().Unix()+3
		var answered atomic.Int64
		var shards sync.WaitGroup
		for i := range paths {
			paths[i] = filepath.Join(t.TempDir(), "report.json")
			shards.Go(func() {
				report, err := measure(fmt.Sprintf("%s --shard %d/2 --start-at %d", common, i+1, start))
				text, _ := json.Marshal(report)
				if err = errors.Join(err, os.WriteFile(paths[i], text, 0o600)); err != nil {
					t.Error(err)
				}
				answered.Add(report.All.Answered)
			})
		}
		shards.Wait()

		out, err := execute("merge --json " + strings.Join(paths, " "))
		var r Report
		if err = errors.Join(err, json.Unmarshal([]byte(out), &r)); err != nil {
			t.Fatal(err)
		}
		if r.Offered != 800 || r.All.Answered != answered.Load() || r.Regions["north/"].All.Answered+r.Regions["south/"].All.Answered != r.All.Answered {
			t.Errorf("offered %v, answered %d of %d", r.Offered, r.All.Answered, answered.Load())
		}
		if north.loads != 2 {
			t.Errorf("%d loading transactions, want one batch and the manifest", north.loads)
		}
		if table, err := execute("merge " + paths[0]); err != nil || !strings.Contains(table, "no wrong answer") {
			t.Errorf("%v:\n%s", err, table)
		}
	})
}

func TestServersAreMeasuredFromTheirMetrics(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var scrapes atomic.Int64
		listener := memnet.Listen(4 << 10)
		listeners.Store("metrics:80", listener)
		metrics := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "# HELP\nprocess_cpu_seconds_total %d\nprocess_resident_memory_bytes 1.5e+06\n", 3*scrapes.Add(1))
		})}
		go metrics.Serve(listener)
		defer metrics.Close()
		scraper.Transport = &http.Transport{DialContext: connectInMemory} // no other test uses that client
		r := mustMeasure(t, "--rate 100 --metrics http://metrics,http://nobody"+at(t, newFake("")))
		if s := r.Servers; s.CPUSeconds != 3 || s.LargestRSS != 1_500_000 || s.Measured != 1 || s.Listed != 2 {
			t.Errorf("%+v", s)
		}
	})
}

func TestBadFlagsAreRefused(t *testing.T) {
	for _, arguments := range []string{
		"--mix x", "--api x", "--size x", "--size 1B", "--shard 0/1", "--shard 1/2", "--rate 0", "--burst 10",
		"--counters 0", "--value-size 1", "--duration 0", "--peak --rate 5", "--region x", "merge /nonexistent",
	} {
		if _, err := execute(arguments); err == nil {
			t.Errorf("%s was accepted", arguments)
		}
	}
}
