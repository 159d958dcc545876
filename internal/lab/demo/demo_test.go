package demo

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func needLinux(t *testing.T) {
	if runtime.GOOS != "linux" || testing.Short() {
		t.Skip("it runs a group of real processes, which takes Linux and some seconds")
	}
}

func TestDemoKeepsItsPromisesAndCleansUp(t *testing.T) {
	needLinux(t)
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	var out strings.Builder
	err := run(t.Context(), options{replicas: 5, controllers: 10}, &out)
	if t.Log(out.String()); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Dashboard: http://", "elected leader", "mark is missing", "Still epoch ", "may be lost", "Every promise was kept"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it did not say %q", want)
		}
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

// Another client's meddling looks, to a controller, like a group that broke its promise.
func TestControllersNoticeBrokenPromises(t *testing.T) {
	needLinux(t)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	group, err := cluster.Start(cluster.Options{Replicas: 1, Parent: t.TempDir(), Logs: t.TempDir()})
	must(err)
	defer group.Close()
	f, err := newFleet(group.Endpoints(), 1)
	must(err)
	defer f.close()
	ctx, c, d := t.Context(), f.controllers[0], &demo{screen: newScreen(t.Output())}
	must(f.everySetpoint(ctx, (*controller).write))
	must(f.readBack(ctx))
	must(d.judge(false, f.take()))

	key, _ := c.setpoint(7)
	for what, op := range map[string]client.Op{
		"a lost setpoint":      client.Delete(key),
		"a wrong setpoint":     client.Put(key, []byte("wrong")),
		"a lost addition":      client.Add(c.name+"/reports", -1),
		"an addition too many": client.Add(c.name+"/reports", 1),
	} {
		_, err := c.Do(ctx, op)
		must(err)
		if must(f.readBack(ctx)); d.judge(false, f.take()) != errBroken {
			t.Errorf("%s went unnoticed", what)
		}
		must(c.write(ctx, 7))
	}
	c.seen.Index += 1000
	if must(f.readBack(ctx)); d.judge(false, f.take()) != errBroken {
		t.Error("an index that went back went unnoticed")
	}
}
