package sim

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "work":
		_ = work(os.Stdin, os.Stdout)
	case "die":
		os.Exit(2)
	default:
		m.Run()
	}
}

func self(argument string) func() *exec.Cmd {
	return func() *exec.Cmd { return exec.Command(os.Args[0], argument) }
}

func TestCampaignFailsUnlessEverySeedRanAndHeld(t *testing.T) {
	for name, summary := range map[string]Summary{
		"a seed failed":           {Campaign: Campaign{Seeds: 2}, All: Totals{Seeds: 2}, Failed: make([]Result, 1)},
		"a seed did not run":      {Campaign: Campaign{Seeds: 2}, All: Totals{Seeds: 1}},
		"no repair was ever made": {Campaign: Campaign{Seeds: enoughToReachAll}, All: Totals{Seeds: enoughToReachAll}},
	} {
		if summary.Err() == nil {
			t.Errorf("%s, and the campaign passes", name)
		}
	}
}

func TestWorkerGivesTheSameResult(t *testing.T) {
	t.Parallel()
	w := &worker{command: self("work")}
	defer w.stop()
	// A group of none is a way to make a seed fail.
	if got, want := w.run(1, 0), RunSeed(1, 0, nil); got.Err == nil || got.complaint() != want.complaint() {
		t.Errorf("a worker has %v, and this process %v", got.Err, want.Err)
	}
	const seed = 1<<63 + 1
	if got, want := w.run(seed, 3), RunSeed(seed, 3, nil); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("a worker has %+v, and this process %+v", got, want)
	}
}

func TestSeedFailsIfItsWorkerDies(t *testing.T) {
	t.Parallel()
	s := Campaign{From: 5, Seeds: 3, Worker: self("die")}.Run(t.Context())
	if len(s.Failed) != 3 || !errors.Is(s.Failed[2].Err, errWorkerEnded) || s.Err() == nil {
		t.Errorf("%v: %v", s, s.Failed)
	}
}

func TestSummaryTellsWhichSeedsHaveAllRun(t *testing.T) {
	s := newSummary(Campaign{From: 10})
	for _, step := range []struct {
		seed uint64
		want string
	}{{11, "from 10 and below 10"}, {10, "from 10 and below 12"}, {13, "from 10 and below 12"}, {12, "from 10 and below 14"}} {
		if s.add(Result{Seed: step.seed, Replicas: 3}); !strings.Contains(s.String(), step.want) {
			t.Errorf("after seed %d: %v", step.seed, s)
		}
	}
}
