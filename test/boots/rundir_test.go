package boots

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/server"
)

const noCopy = "a restart will count as a boot"

// bootsAfter reports whether r1 takes its next start for a boot.
func (g *group) bootsAfter(restart func()) bool {
	g.t.Helper()
	starts, boots := g.logged("started", seats(1, 1)), g.logged("returned", seats(1, 1))
	restart()
	g.await("r1 has started", func() bool { return g.logged("started", seats(1, 1)) > starts })
	g.keptEverything(g.all, sameEpoch)
	return g.logged("returned", seats(1, 1)) > boots
}

func TestDamagedRunFileCountsAsABoot(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3})
	if g.bootsAfter(g.Kill(0)) {
		t.Error("a kill counted as a boot")
	}
	restart := g.Kill(0)
	g.inject(inject.Order{Fault: "garble", In: inject.Run}, seats(1, 1))
	if !g.bootsAfter(restart) {
		t.Error("a garbled file did not count as a boot")
	}
}

func TestUnusableRunDirectory(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3})
	restart := g.Reboot(0)
	if err := os.Symlink("/proc", g.Replica(0).RunDir); err != nil { // not even root can make a file there
		t.Fatal(err)
	}
	g.bootsAfter(restart)
	g.await("r1 says that it has no copy", func() bool { return strings.Contains(g.log(0), noCopy) })
	revive := g.Kill(2) // so that each write needs r1
	g.keptEverything(seats(1, 2), sameEpoch)
	revive()
	g.serves(g.all)
	if !g.bootsAfter(g.Kill(0)) {
		t.Error("the next start did not count as a boot")
	}
}

// Each replica gets a small, full tmpfs in a namespace of its own, which lasts as long as its supervisor.
func TestFullRunDirectory(t *testing.T) {
	if exec.Command("unshare", "--map-root-user", "--mount", "mount", "-t", "tmpfs", "none", t.TempDir()).Run() != nil {
		t.Skip("mounting a tmpfs takes user namespaces")
	}
	script := filepath.Join(t.TempDir(), "keelhaul")
	text := fmt.Sprintf(`#!/bin/sh
[ "$1" = serve ] || exec %[1]q "$@"
exec unshare --map-root-user --mount sh -c '
	mkdir -p "$5" && mount -t tmpfs -o size=16k none "$5" || exit
	head -c 16384 /dev/zero >"$5/filler"
	exec "$0" "$@"' %[1]q "$@"
`, *binary)
	syscall.ForkLock.RLock() // a child that inherited the open file would keep it from being run
	err := os.WriteFile(script, []byte(text), 0o700)
	if syscall.ForkLock.RUnlock(); err != nil {
		t.Fatal(err)
	}
	g := startGroup(t, cluster.Options{Replicas: 3, Binary: script})
	g.await("r1 says that the directory is full", func() bool {
		return strings.Contains(g.log(0), noCopy) && strings.Contains(g.log(0), syscall.ENOSPC.Error())
	})
	killWorker := func() { g.KillWorker(0) }
	if !g.bootsAfter(killWorker) {
		t.Error("the next start did not count as a boot")
	}
	supervisor, _ := g.Replica(0).Processes()
	if err := os.Remove(fmt.Sprintf("/proc/%d/root%s/filler", supervisor, g.Replica(0).RunDir)); err != nil {
		t.Fatal(err)
	}
	g.spread(g.all)
	if g.bootsAfter(killWorker) {
		t.Error("a start counted as a boot although there was room again")
	}
}

func TestInitAndUpLeaveNothingInTheDefaultRunDirectory(t *testing.T) {
	t.Parallel()
	base, claim, err := cluster.ClaimPorts()
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	dir := t.TempDir()
	must(exec.Command(*binary, "init", "--dir", dir, "--replicas", "3", "--base-port", strconv.Itoa(base)).Output())
	count := func(is func(*config.Config) bool) (count int) {
		for seat := range 3 {
			if is(must(config.Load(config.Path(dir, seat)))) {
				count++
			}
		}
		return count
	}
	hasFile := func(c *config.Config) bool { _, err := os.Stat(server.RunFile(c)); return err == nil }
	for _, last := range []string{"init", "up"} {
		// Without the files, a second start counts as a blackout.
		serves := func(c *config.Config) bool {
			status := cluster.ReadStatus(c.Listen.Client)
			return status.State == cluster.Serving && status.InFirstEpoch() == (last == "init")
		}
		if count(hasFile) > 0 {
			t.Fatal(last, "left a file")
		}
		up := exec.CommandContext(t.Context(), *binary, "up", "--dir", dir)
		if err := up.Start(); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); count(serves) < 3 || count(hasFile) < 3; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatal("the group does not serve from the default run directory after", last)
			}
		}
		if err := errors.Join(up.Process.Signal(os.Interrupt), up.Wait()); err != nil {
			t.Fatal(err)
		}
	}
}
