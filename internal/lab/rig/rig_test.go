package rig

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestDividingTheCores(t *testing.T) {
	four := []int{4, 5, 6, 7}
	if got, _ := divide(four, 3, 0); !got.Shared || !slices.Equal(got.Replicas[2], four) {
		t.Errorf("three replicas on four cores: %+v", got)
	}
	if got, _ := divide(four, 3, 1); !reflect.DeepEqual(got, cores{Replicas: [][]int{{4}, {5}, {6}}, Wire: []int{7}, Load: []int{7}}) {
		t.Errorf("a core each: %+v", got)
	}
	if _, err := divide(four, 3, 2); err == nil {
		t.Error("six cores were found among four")
	}
	if got, _ := divideForGroup(four, 3, 1); !reflect.DeepEqual(got.Replicas, [][]int{{4}, {4}, {4}}) || !slices.Equal(got.Load, four[1:]) {
		t.Errorf("one core for all: %+v", got)
	}
	all := plan{Replicas: 32}.seats()
	got, _ := divide(all, 9, 0)
	if len(got.Replicas[8]) != 2 || len(got.Wire) != 4 || !slices.Equal(slices.Concat(append(got.Replicas, got.Wire, got.Load)...), all) {
		t.Errorf("nine replicas on 32 cores: %+v", got)
	}
}

func TestGatewaysHaveCoresOfTheirOwn(t *testing.T) {
	all := plan{Replicas: 32}.seats()
	got, err := plan{Replicas: 9, ReplicaCores: 1, Gateways: 12, GatewayCores: 1}.divide(all)
	if err != nil || len(got.Load) != 11 || len(got.Gateways) != 12 || !slices.Equal(slices.Concat(slices.Concat(got.Replicas...), got.Load, slices.Concat(got.Gateways...)), all) {
		t.Errorf("%+v, %v", got, err)
	}
	if _, err := (plan{Replicas: 1, Gateways: 16, GatewayCores: 2}).divide(all); err == nil {
		t.Error("the gateways took every core")
	}
}

func TestRecoveryCountsFromTheEndOfTheFault(t *testing.T) {
	for _, c := range []struct {
		served []int64
		want   float64
	}{
		{[]int64{100, 0, 0, 80, 80, 80, 80, 80, 0}, 2.5},
		{[]int64{100, 0, 300, 79, 80, 80, 80, 80, 80}, 3.5}, // a backlog that is worked off is no recovery
		{[]int64{100, 0, 0, 0, 0, 0, 0, 90, 90}, 6.5},
		{[]int64{100, 0, 0, 90, 90, 90, 90, 0, 0}, never},
	} {
		report := bench.Report{Offered: 100, Seconds: float64(len(c.served))}
		for _, count := range c.served {
			report.Series = append(report.Series, bench.Second{Completed: count})
		}
		if got := fourFifths(report, 1.5); got != c.want {
			t.Errorf("%v: four fifths after %v s, want %v", c.served, got, c.want)
		}
	}
	report := bench.Report{Written: make([]byte, 500)}
	report.Written[1000/8], report.Written[2000/8] = 1, 1
	if first, none := firstWrite(report, 1.5), firstWrite(report, 2.5); first != 0.5 || none != never {
		t.Errorf("the first write came after %v and %v s", first, none)
	}
}

func TestNearlyAllGoesByTheSecondInWhichARequestFellDue(t *testing.T) {
	second := func(prompt, slow, failed int64) bench.Second {
		return bench.Second{Waits: bench.Waits{Answered: prompt + slow, Failed: failed, Buckets: map[int64]int64{300_000: prompt, 301_000: slow}}}
	}
	good := second(99, 0, 1)
	report := bench.Report{Seconds: 10, Series: []bench.Second{good, second(0, 0, 100), good, second(98, 0, 2), second(0, 100, 0), second(98, 2, 0), good, good, good, good}}
	report.All = second(500, 200, 100).Waits
	r := result{Fault: &recovery{Began: 1, Ended: 1.5}}
	if r.addLoad(report); r.Fault.Served != 3.5 || r.Fault.Prompt != 5.5 || r.Prompt != 50 {
		t.Errorf("99%% after %v s, and promptly after %v; %v prompt ops/s", r.Fault.Served, r.Fault.Prompt, r.Prompt)
	}
}

func TestAFleetsRecovery(t *testing.T) {
	heard := func(due float64, millis bench.Millis) bench.Dispatch {
		return bench.Dispatch{Due: due, Heard: bench.Waits{Max: millis}}
	}
	f := &bench.Fleet{LastBack: 12_000, Dispatches: []bench.Dispatch{heard(5, 9000), heard(10, 500), heard(15, 2000), heard(20, bench.Millis(math.Inf(1)))}}
	got := []string{
		tenths(allBack(f, 10)), tenths(allBack(f, 13)), tenths(allBack(&bench.Fleet{LastBack: bench.Millis(math.Inf(1))}, 10)),
		tenths(allHear(f, &recovery{Began: 10, Ended: 10})), tenths(allHear(f, &recovery{Began: 10, Ended: 13})), tenths(allHear(f, &recovery{Began: 10, Ended: 18})),
	}
	if want := []string{"2.0", "-1.0", "never", "0.5", "4.0", "never"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCPUAddsUpOverARestart(t *testing.T) {
	var u use
	readings := []time.Duration{50, 52, 0, 1, 3}
	for i, reading := range readings[1:] {
		u.add(cluster.Usage{CPU: readings[i] * time.Second}, cluster.Usage{CPU: reading * time.Second})
	}
	if u.CPUSeconds != 5 {
		t.Errorf("%v s, want 5", u.CPUSeconds)
	}
}

func TestWearWaitsForTheFilesToBeRewrittenAtFullSize(t *testing.T) {
	var files turnover
	sizes := []float64{100, 130, 160, 161, 159, 163, 163, 162, 160, 164, 163}
	// Slow growth adds up, and starts the count again.
	if got := slices.IndexFunc(sizes, func(size float64) bool { return files.settled(size, 40, 8) }); got != 10 || files.changed != 40 {
		t.Errorf("settled in window %d with %v bytes changed, want 10 and 40", got, files.changed)
	}
}

func TestALaterWindowChangesOnlyWhatItNames(t *testing.T) {
	first := window{Scenario: "calm", Mix: "grid", Rate: 5, Duration: time.Minute, BenchFlags: []string{"--burst=2"}}
	const words = "kill --rate 7 -- --watches=3"
	want := window{Name: words, Scenario: "kill", Mix: "grid", Rate: 7, Duration: time.Minute, BenchFlags: []string{"--burst=2", "--watches=3"}}
	if got, err := first.changed(words); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	for _, words := range []string{"peak", "kill pause", "--size 1MB", "--duration 0s", "kill --hold 50s", "stall --duration 6s", "overload --mix fleet", "--mix fleet --times-peak 2"} {
		if _, err := first.changed(words); err == nil {
			t.Errorf("%q was taken", words)
		}
	}
}
