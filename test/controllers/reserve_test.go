//go:build controllers

package controllers

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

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
		south.keelhaul("restore", file)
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
