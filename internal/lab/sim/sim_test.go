package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

func TestOneSeedGivesOneRun(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	wanted := map[Class]int{}
	for _, class := range classes {
		wanted[class] = 2
	}
	runTwice(t, 1, wanted)
	runTwice(t, FirstMixed, map[Class]int{Minority: 1, Wreck: 1, Restores: 1, Salvages: 1})
}

// runTwice takes so many seeds of each class.
func runTwice(t *testing.T, first uint64, wanted map[Class]int) {
	for seed := first; len(wanted) > 0; seed++ {
		size := SizeOf(seed)
		class := ClassOf(seed, size)
		if wanted[class] == 0 {
			continue
		}
		if wanted[class]--; wanted[class] == 0 {
			delete(wanted, class)
		}
		t.Run(fmt.Sprint(class, " ", seed), func(t *testing.T) {
			t.Parallel()
			var first, second []string
			told := RunSeed(seed, size, func(line string) { first = append(first, line) })
			RunSeed(seed, size, func(line string) { second = append(second, line) })
			if told.Class != class || len(first) < 100 {
				t.Fatalf("a run of class %s, told in %d lines", told.Class, len(first))
			}
			for i := range min(len(first), len(second)) {
				if first[i] != second[i] {
					t.Fatalf("the runs part at line %d:\n%s\n%s", i, first[i], second[i])
				}
			}
			// A failure is found without a trace, and must still be there with one.
			if untold := RunSeed(seed, size, nil); len(first) != len(second) || fmt.Sprint(untold) != fmt.Sprint(told) {
				t.Fatalf("%d lines, then %d; with a trace %+v, and without %+v", len(first), len(second), told, untold)
			}
		})
	}
}

// `keelhaul-lab sim` runs as many more as there is time for.
func TestFixedSeedsHold(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute of one core")
	}
	t.Parallel()
	for _, campaign := range []Campaign{{From: 1, Seeds: 75}, {From: 1, Seeds: 20, Replicas: 1}, {From: 1, Seeds: 10, Replicas: 7}, {From: FirstMixed, Seeds: 40, Replicas: 1}} {
		if summary := campaign.Run(t.Context()); summary.Err() != nil {
			var report strings.Builder
			summary.Print(&report)
			t.Errorf("%v\n%s", summary.Err(), &report)
		}
	}
}

func TestDoctoredHistoriesFail(t *testing.T) {
	const putA, putB, getB, putC, getLater = 0, 1, 2, 3, 4
	honest := func() (history []*operation) {
		for i, o := range []operation{
			putA:     {key: "x", value: "a", stamp: stamp{1, 2}},
			putB:     {key: "x", value: "b", stamp: stamp{1, 3}, saw: version{"a", 2}},
			getB:     {key: "x", stamp: stamp{1, 3}, saw: version{"b", 3}},
			putC:     {key: "y", value: "c", stamp: stamp{1, 4}},
			getLater: {key: "x", stamp: stamp{1, 4}, saw: version{"b", 3}},
		} {
			o.outcome, o.began, o.ended = answered, time.Duration(2*i), time.Duration(2*i+1)
			if i > 0 {
				o.floor = history[i-1].stamp
			}
			history = append(history, &o)
		}
		return history
	}
	type history = []*operation
	for _, c := range []struct {
		name, complaint string
		doctor          func(h history)
	}{
		{"honest", "", func(history) {}},
		{"unanswered put seen", "", func(h history) { h[putB].outcome = unknown }},
		{"loss in a new epoch", "", func(h history) { h[getLater].stamp, h[getLater].saw = stamp{2, 9}, version{} }},
		{"made-up value", "nobody wrote", func(h history) { h[getB].saw.value = "z" }},
		{"another key's value", "nobody wrote", func(h history) { h[getLater].saw = version{"c", 4} }},
		{"seen before it was sent", "nobody wrote", func(h history) { h[putB].began = h[getLater].ended + 1 }},
		{"refused put seen", "refused put took effect", func(h history) { h[putB].outcome = refused }},
		{"put slipped into the past", "went in before", func(h history) { h[putB].floor.index = 3 }},
		{"put applied twice", "applied at index 3 too", func(h history) { h[getLater].saw.index = 4 }},
		{"put applied in two epochs", "applied again", func(h history) { h[getLater].stamp, h[getLater].saw.index = stamp{2, 9}, 9 }},
		{"two puts at one index", "also holds", func(h history) { h[putC].stamp.index, h[putC].floor.index = 3, 2 }},
		{"index falls", "stamp fell", func(h history) { h[getLater].stamp.index = 3 }},
		{"epoch falls", "stamp fell", func(h history) { h[getLater].floor.epoch = 2 }},
		{"read beyond its stamp", "from the future", func(h history) { h[getB].stamp.index, h[getB].floor.index = 2, 2 }},
		{"stale read", "lost or was not seen", func(h history) { h[getLater].saw = version{"a", 2} }},
		{"lost key", "lost or was not seen", func(h history) { h[getLater].saw = version{} }},
		{"put misses the one before", "lost or was not seen", func(h history) { h[putB].saw = version{} }},
	} {
		h := honest()
		c.doctor(h)
		if err := checkHistory(h, 0); (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.complaint)
		}
	}

	// What came before the moment is not judged, and what comes after it still is.
	h := honest()
	h[getB].saw = version{"z", 9}
	from := h[putC].began
	if err := checkHistory(h, from); err != nil {
		t.Errorf("the past is judged: %v", err)
	}
	if h[getLater].stamp.index = 3; checkHistory(h, from) == nil {
		t.Error("the present is not judged")
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		RunSeed(seed, SizeOf(seed), nil)
	}
}
