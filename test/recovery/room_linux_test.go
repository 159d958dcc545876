package recovery

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestARestoreThatWouldFillTheDisksIsRefused(t *testing.T) {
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
	small.refuses("r1 has", "restore", file, "--replace", "--from-group", must(config.LoadGroup(source.Dir())).GroupName())
	small.stock(small.Endpoints()...).reads("old")
	small.run("put", "k", "v", "--timeout", "30s")
}
