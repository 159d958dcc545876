//go:build controllers

package controllers

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// So after a reboot it takes no answer of the old site's, though that has come back and named its own.
func TestAClientsFileKeepsTheReservesMembers(t *testing.T) {
	t.Parallel()
	north, dir := startGroup(t, 1, true), t.TempDir()
	south := startSite(t, 1, true, north.Dir())
	north.replace(0, 1)
	old, reserve := north.Endpoints()[1], south.Endpoints()[0]
	environment := func(language string) []string {
		return append(north.environment("client", []string{old, reserve}), "KEELHAUL_MEMBERS_FILE="+filepath.Join(dir, language))
	}
	var devices []booted
	for _, language := range languages {
		d := booted{&driver{start(t, environment(language), language, "driver", "rtu", "3000"), t, map[string]int{}}, filepath.Join(dir, language)}
		d.comesTo("get k", "missing")
		d.awaitLearning(old)
		devices = append(devices, d)
	}
	file := filepath.Join(dir, "backup")
	north.keelhaul("backup", file, "--endpoints", old)
	restartNorth := north.Kill(1)
	south.keelhaul("restore", file, "--take-over")
	south.put("k", "south")
	for _, d := range devices {
		d.comesTo("get k", "south")
		d.awaitLearning(reserve)
	}

	restartNorth()
	north.keelhaul("put", "k", "north", "--endpoints", old, "--timeout", patience.String())
	restartSouth := south.Kill(0)
	for _, d := range devices {
		d.begin("get k")
	}
	for _, d := range devices {
		got := d.next("= ")
		d.kill()
		if text, _ := os.ReadFile(d.file); got != "unavailable" || !bytes.Contains(text, []byte(reserve)) {
			t.Fatalf("while only the old site answers, a client gets %q, and %s has %s", got, d.file, text)
		}
	}
	for i, language := range languages {
		devices[i].driver = &driver{start(t, environment(language), language, "driver", "rtu", "3000"), t, map[string]int{}}
		devices[i].begin("get k")
	}
	for _, d := range devices {
		if got := d.next("= "); got != "unavailable" {
			t.Errorf("after a reboot, the client of %s gets %q from the old site", d.file, got)
		}
	}
	restartSouth()
	for _, d := range devices {
		d.comesTo("get k", "south")
	}
}

// The clients list both sites, and know their group's id.
func TestAClientMovesToAReserveAndNeverBack(t *testing.T) {
	playWithTLS(t, func(s *scene, _ *driver) {
		north, south := s.group, startSite(s.T, 1, true, s.Dir())
		environment := append(s.environment("client", slices.Concat(north.Endpoints(), south.Endpoints())), fmt.Sprintf("KEELHAUL_GROUP=%x", north.ID))
		early, late, hasty := s.drive(environment, patience), s.drive(environment, patience), s.drive(environment, 3*time.Second)
		stamp := func(c *driver) (epoch, index int64) {
			_, err := fmt.Sscan(c.ask("stamp"), &epoch, &index)
			check(s.T, err)
			return epoch, index
		}
		file := filepath.Join(north.Dir(), "file")
		early.want("put k kept", "ok")
		north.keelhaul("backup", file)
		south.keelhaul("restore", file, "--drill")
		late.want("put k lost", "ok")
		late.want("watch k", "ok")
		late.hears("snapshot k=lost")
		token := late.number(late.ask("lock switch 600 wait"))
		late.want("release", "ok")
		hasty.comesTo("get k", "lost")
		oldEpoch, _ := stamp(hasty)

		restartNorth := north.Reboot(0)
		hasty.want("get k", "unavailable")
		if epoch, _ := stamp(hasty); epoch != oldEpoch {
			s.Fatal("a reserve that waits gave the stamp", epoch)
		}
		south.keelhaul("restore", file, "--take-over")
		early.want("get k", "kept")
		early.hears("epoch kept")
		late.hears("epoch lost", "snapshot k=kept")
		hasty.comesTo("get k", "kept")
		next := early.number(early.ask("lock switch 2 wait"))
		epoch, index := stamp(hasty)

		restartNorth()
		north.awaitServing()
		north.put("k", "stale")
		if rival := north.operator.Stamp(); next <= token || int64(rival.Epoch) >= epoch || int64(rival.Index) >= min(next, index) {
			s.Fatalf("after token %d, the reserve gave %d in epoch %d, and the old site is at %v", token, next, epoch, rival)
		}
		restartSouth := south.Kill(0)
		hasty.want("get k", "unavailable")
		north.put("k", "staler")
		restartSouth()
		south.put("k", "new")
		late.hears("change k=new")
		late.want("get k", "new")
	})
}
