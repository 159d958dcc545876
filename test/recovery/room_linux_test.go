package recovery

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// smallDisk returns a group with one key, and the arguments of a restore that is larger than its disk.
func smallDisk(t *testing.T) (site, []string) {
	if exec.Command("unshare", "--map-root-user", "--mount", "mount", "-t", "tmpfs", "none", t.TempDir()).Run() != nil {
		t.Skip("mounting a tmpfs takes user namespaces")
	}
	t.Parallel()
	source, file := start(t, cluster.Options{Replicas: 1}), filepath.Join(t.TempDir(), "backup")
	writer, value := source.stock(source.Endpoints()...), make([]byte, 1<<20)
	for i := range 64 {
		rand.Read(value)
		source.await("it is written", func(ctx context.Context) bool {
			_, err := writer.etcd.Put(ctx, fmt.Sprint(i), string(value))
			return err == nil
		})
	}
	source.run("backup", file)

	const onASmallDisk = `cd "$0" && mount -t tmpfs -o size=48m,mode=700 none "$0" && cp -a . "$0" && cd / && exec "$@"`
	small := start(t, cluster.Options{Replicas: 1, Command: func(_ int, r cluster.Replica, serve []string) []string {
		return append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", onASmallDisk, r.DataDir}, serve...)
	}})
	small.run("put", "k", "old", "--timeout", "2m")
	return small, []string{"restore", file, "--replace", "--from-group", must(config.LoadGroup(source.Dir())).GroupName()}
}

func TestARestoreThatWouldFillTheDisksIsRefused(t *testing.T) {
	small, restore := smallDisk(t)
	small.refuses("r1 has", restore...)
	small.stock(small.Endpoints()...).reads("old")
	small.run("put", "k", "v", "--timeout", "30s")
}

// What a restore has staged is dropped only by a reset, and that must be written.
func TestKnownBugARestoreThatFillsTheDisksLeavesTheGroupDown(t *testing.T) {
	small, restore := smallDisk(t)
	small.refuses("", append(restore, "--ignore-room", "--timeout", "5s")...)
	var wrong error
	if output, err := small.command("put", "k", "v", "--timeout", "30s").CombinedOutput(); err != nil {
		wrong = fmt.Errorf("30 s after the restore failed: %s", output)
	}
	knownbug.MayShow(t, wrong) // On a busy machine the restore may give up before the disk is full.
}
