package calm

import (
	"testing"
	"time"
)

func TestExcuseNeedsFreshEvidenceOfBothKinds(t *testing.T) {
	now := time.Now()
	stale := now.Add(-lapse - time.Second)
	for name, g := range map[string]*Group{
		"never starved":      {disturbed: now},
		"never disturbed":    {starved: now},
		"starved long ago":   {disturbed: now, starved: stale},
		"disturbed long ago": {disturbed: stale, starved: now},
	} {
		if g.t = t; g.judge(now, name) == nil {
			t.Error("excused: ", name)
		}
	}
}

func TestExcusesAreCapped(t *testing.T) {
	g, now := &Group{t: t}, time.Now()
	for i := range 2 * (maxExcuses + 1) {
		at := now.Add(time.Duration(i) * round / 2)
		g.disturbed, g.starved = at, at
		if err := g.judge(at, "a call"); (err == nil) != (i < 2*maxExcuses) {
			t.Fatal(i, err)
		}
	}
}

func TestDeadlineIsNotExcused(t *testing.T) {
	if g := Staged(); g.Excuses("context deadline exceeded") || !g.Excuses("etcdserver: no leader") {
		t.Error("only a replica's word that it has no answer may be excused")
	}
}
