package server

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

func TestOnlyALastingLeakEndsTheWorker(t *testing.T) {
	const gib = 1 << 30
	var b bloat
	now := time.Now()
	hold := func(d time.Duration, state core.State, size, resident uint64) (err error) {
		for end := now.Add(d); err == nil && now.Before(end); now = now.Add(250 * time.Millisecond) {
			err = b.check(now, &core.View{State: state, Size: size}, gib/4, resident)
		}
		return err
	}
	for _, spell := range []struct {
		name           string
		lasts          time.Duration
		state          core.State
		size, resident uint64
	}{
		{"loading", time.Minute, core.StateRepairing, 0, 3 * gib},
		{"saving under load", time.Minute, core.StateServing, 2 * gib, 4 * gib},
		{"a spike", time.Second, core.StateServing, 2 * gib, 7 * gib},
		{"after deleting everything", time.Minute, core.StateServing, 0, 3 * gib},
	} {
		if err := hold(spell.lasts, spell.state, spell.size, spell.resident); err != nil {
			t.Fatalf("%s: %v", spell.name, err)
		}
	}
	if err := hold(5*time.Second, core.StateServing, 2*gib, 5*gib); !errors.Is(err, errDamaged) {
		t.Fatalf("a leak gives %v", err)
	}
	if runtime.GOOS == "linux" && resident() == 0 {
		t.Fatal("the process seems to hold no memory")
	}
}
