package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
)

// A fleet of 60 makes about 70 reads in this run, so every kind of key is read many times.
const smallFleet = "--json --mix fleet --size 20KB --controllers 60 --warm-up 10s --duration 60s "

// measureFleet also returns the report of a run that fails its last checks.
func measureFleet(arguments string) (r Report, err error) {
	out, err := execute(smallFleet + arguments)
	if out != "" {
		err = errors.Join(err, json.Unmarshal([]byte(out), &r))
	}
	return r, err
}

// trio is three replicas of one fake.
type trio struct {
	*fake
	addresses []string
	servers   []*grpc.Server
	// start is that of the window, to within the time that the fleet takes to join.
	start time.Time
}

func newTrio(t *testing.T, lie string) *trio {
	g := &trio{fake: newFake(lie), start: time.Now().Add(10 * time.Second)}
	for range 3 {
		address, server := g.serve(t)
		g.addresses, g.servers = append(g.addresses, address), append(g.servers, server)
	}
	return g
}

// at does something so many seconds into the window.
func (g *trio) at(t *testing.T, seconds int, do func()) {
	go func() {
		if sleep(t.Context(), time.Until(g.start)+time.Duration(seconds)*time.Second) {
			do()
		}
	}()
}

// unplug ends every connection to the first replica, and keeps the others from taking its controllers until a later second.
func (g *trio) unplug(t *testing.T, from, until int) {
	var hidden [2]any
	g.at(t, from, func() {
		for i, address := range g.addresses[1:] {
			hidden[i], _ = listeners.LoadAndDelete(address)
		}
		g.servers[0].Stop()
		sleep(t.Context(), time.Duration(until-from)*time.Second)
		for i, address := range g.addresses[1:] {
			listeners.Store(address, hidden[i])
		}
	})
}

func (g *trio) locked(do func()) func() {
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		do()
	}
}

func (g *trio) measure(arguments string) (Report, error) {
	return measureFleet(arguments + " --endpoints " + strings.Join(g.addresses, ","))
}

func (g *trio) mustMeasure(t *testing.T, arguments string) (Report, *Fleet) {
	t.Helper()
	r, err := g.measure(arguments)
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range r.Fleet.Dispatches {
		if d.Heard.Answered != 60 || d.Written == 0 {
			t.Errorf("the dispatch at %v s was written in %v ms, and heard by %d", d.Due, d.Written, d.Heard.Answered)
		}
	}
	if renewals := r.Operations["renew"]; renewals.Answered+renewals.Failed != 6*60 || len(r.Fleet.Dispatches) != 12 {
		t.Errorf("%d renewals answered and %d failed; %d dispatches", renewals.Answered, renewals.Failed, len(r.Fleet.Dispatches))
	}
	return r, r.Fleet
}

func TestACalmFleet(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r, f := newTrio(t, "").mustMeasure(t, "")
		// Two dispatches of the warm-up, twelve of the window, and the last change of each setpoint.
		if r.All.Failed != 0 || r.WatchEvents != 60*15 || r.Operations["read"].Answered == 0 || r.Operations["put"].Answered == 0 {
			t.Errorf("%v failed; %d events; %+v", r.Failures, r.WatchEvents, r.Operations)
		}
		if f.Reconnects != 0 || f.LastBack != 0 || slices.Min(f.Back) != 60 || f.Slowest == 0 || f.Slowest > 1.1*inMillis(fakePoll) {
			t.Errorf("%d reconnects, the last at %v ms; back %v; slowest dispatch %v ms", f.Reconnects, f.LastBack, f.Back, f.Slowest)
		}
	})
}

// A third of the fleet is away for over 8 s. Its attempts come after 0, 1, 2.6, 5.2, 9.3 and 15.8 s, give
// or take a fifth, and every third goes to the replica that has stopped.
func TestAFleetBacksOffAndResumes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newTrio(t, "")
		g.unplug(t, 12, 19)
		r, f := g.mustMeasure(t, "")
		if f.Reconnects != 20 || f.Left[g.addresses[0]] != 20 || f.FailedAttempts != 4*20 || r.LeasesLost != 0 {
			t.Errorf("%s; %d leases lost", f.DescribeReconnects(), r.LeasesLost)
		}
		if f.Back[10] != 60 || f.Back[12] != 40 || f.Back[17] != 40 || f.Back[23] != 60 || f.LastBack < 19_000 || f.LastBack > 23_200 {
			t.Errorf("back %s; the last at %v ms", f.DescribeBack(), f.LastBack)
		}
		// The dispatch at 15.1 s waits for the last of them, and its wait counts from then.
		if late := f.Dispatches[3]; math.Abs(float64(late.Heard.Max+15_100-f.LastBack)) > 400 || late.Heard.P50 > 300 || late.Read != 0 {
			t.Errorf("%+v, and the last was back at %v ms", late, f.LastBack)
		}
		if r.Operations["renew"].Max < 1000 {
			t.Errorf("no renewal waited for its controller: the longest took %v ms", r.Operations["renew"].Max)
		}
	})
}

func TestAFleetLeavesReplicasThatAnswerNoRenewal(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newTrio(t, "")
		g.at(t, 10, func() { g.deaf.Store(true) })
		g.at(t, 42, g.locked(func() { g.expired = g.leases; g.deaf.Store(false) }))
		r, f := g.mustMeasure(t, "")
		if f.Reconnects != 60 || f.Departures["a renewal had no answer"] < 120 || f.Back[30] != 0 || f.Back[59] != 60 {
			t.Errorf("%s; back %s", f.DescribeReconnects(), f.DescribeBack())
		}
		if r.LeasesLost != 60 || r.Operations["renew"].Failed < 3*60 || r.Operations["renew"].P99 != forever {
			t.Errorf("%d leases lost; renewals %+v", r.LeasesLost, r.Operations["renew"])
		}
		if len(f.Losses) != 10 || slices.ContainsFunc(f.Losses, func(l Loss) bool { return l.Renewed < -1 || l.Renewed > 10 || l.Gone < 41 }) {
			t.Error(f.DescribeLosses())
		}
	})
}

func TestAFleetReadsWhatHistoryNoLongerHas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newTrio(t, "")
		g.unplug(t, 12, 19)
		g.at(t, 18, g.locked(func() { g.compacted = g.index + 1 }))
		if r, f := g.mustMeasure(t, ""); f.Dispatches[3].Read != 20 || f.Dispatches[2].Read != 0 || r.WatchesRestarted != 2*20 {
			t.Errorf("%+v; %d watches restarted", f.Dispatches[3], r.WatchesRestarted)
		}
	})
}

func TestAFleetMissesReportsThatVanishAfterItsLastRead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newTrio(t, "loses reports once setpoints change")
		if _, err := g.measure(""); !errors.Is(err, errWrong) || !strings.Contains(err.Error(), "is missing") {
			t.Errorf("got %v, want a missing report", err)
		}
	})
}

func TestAFleetRefusesFlagsThatWouldMislead(t *testing.T) {
	for flag, complaint := range map[string]string{"--lease-ttl 10s": "renews", "--retry-after 0": "no meaning", "--hedge-after 1s": "no meaning"} {
		if _, err := execute(smallFleet + flag + " --shard 1/2"); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: %v", flag, err)
		}
	}
}

func TestEveryLieToAFleetIsCaught(t *testing.T) {
	for lie, complaint := range map[string]string{
		"skips a dispatch":                  "saw version 6, .* after version 4",
		"repeats a change":                  "a watch of",
		"swaps two dispatches":              "a watch of",
		"resumes from the present":          "a watch of",
		"resumes too early":                 "a watch of",
		"flips a bit in an event":           "nobody wrote",
		"sends a deletion":                  "saw a DELETE",
		"sends an event to the other watch": "saw a PUT of",
		"sends an event to no watch":        "not open",
		"stamps events late":                "stamp fell on a stream",
		"opens watches in the past":         "stamp fell",
		"stamps renewals late":              "stamp fell",
		"ends a lease early":                "early",
		"renews leases that have ended":     "though its lease was renewed",
		"hides a record/setpoint":           "is missing",
		"flips a bit/setpoint":              "nobody wrote",
		"returns an old version/signal":     "stale read",
		"reads from an old state/signal":    "stamp fell",
		"lowers the epoch/signal":           "stamp fell",
		"returns an old version/report":     "stale read",
	} {
		t.Run(lie, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				lie, about, _ := strings.Cut(lie, "/")
				g := newTrio(t, lie)
				g.liesAbout = about
				g.unplug(t, 12, 19)
				// The run ends when the lie is caught, but one is caught only at its end.
				duration := map[bool]string{true: "30s", false: "20m"}[strings.HasPrefix(lie, "renews")]
				if r, err := g.measure("--duration " + duration); !errors.Is(err, errWrong) || !regexp.MustCompile(complaint).MatchString(err.Error()) || r.Fleet != nil {
					t.Errorf("got %v, want a wrong answer and no figures: %s", err, complaint)
				}
			})
		})
	}
}

func TestSilenceFailsAFleetButKeepsItsFigures(t *testing.T) {
	for lie, complaint := range map[string]string{
		"watches nothing":                  "nobody heard the dispatch at 100ms",
		"forgets one watch of the signal":  "1 controllers had their watches open, but had MISSED a dispatch",
		"forgets the watches of setpoints": "60 controllers had their watches open, but MISSED a change",
		"loses a replica":                  "20 controllers were not back",
	} {
		t.Run(lie, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				g := newTrio(t, lie)
				if lie == "loses a replica" {
					g.unplug(t, 2, 1000)
				}
				r, err := g.measure("--duration 10s")
				if err == nil || !strings.Contains(err.Error(), complaint) || r.Fleet == nil {
					t.Fatalf("got %v, want figures and: %s", err, complaint)
				}
				if (r.Fleet.Slowest == forever) == strings.HasSuffix(lie, "setpoints") || (r.Fleet.LastBack == forever) != (lie == "loses a replica") {
					t.Errorf("the slowest dispatch took %v ms, and the last was back at %v", r.Fleet.Slowest, r.Fleet.LastBack)
				}
			})
		})
	}
}

func TestSharesOfAFleetAddUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newTrio(t, "")
		if _, err := g.measure("--seed 7 --load-only"); err != nil {
			t.Fatal(err)
		}
		parts, start := make([]Report, 7), time.Now().Unix()+3
		var shards sync.WaitGroup
		for i := range parts {
			shards.Go(func() {
				var err error
				if parts[i], err = g.measure(fmt.Sprintf("--seed 7 --duration 10s --shard %d/7 --start-at %d", i+1, start)); err != nil {
					t.Error(err)
				}
			})
		}
		shards.Wait()
		r, err := Merge(parts)
		if err != nil {
			t.Fatal(err)
		}
		if f := r.Fleet; f.Controllers != 60 || f.Back[9] != 60 || f.Dispatches[1].Heard.Answered != 60 || f.Dispatches[1].Written == 0 || r.Operations["renew"].Answered != 60 {
			t.Errorf("%+v", f)
		}
		var whole, part strings.Builder
		r.print(&whole)
		parts[1].print(&part)
		if strings.Contains(whole.String(), "PART OF") || !strings.Contains(part.String(), "9 of 60 controllers") {
			t.Error(&whole, &part)
		}
		if _, err := Merge(slices.Concat(parts, parts[3:4])); err == nil {
			t.Error("a share was counted twice")
		}
	})
}

func TestAFleetRefusesWhatItWouldIgnore(t *testing.T) {
	for _, arguments := range []string{"--rate 5", "--peak", "--connections 5", "--api keelhaul", "--size 10KB", "--processes 0", "--all-rights", "--shard 1/0"} {
		name := strings.Fields(arguments)[0]
		if _, err := measureFleet(arguments + " --endpoints fake:0"); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", arguments, err)
		}
	}
}
