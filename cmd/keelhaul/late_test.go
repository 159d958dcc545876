package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Five replicas are wiped, and the other four return only after an order has opened an empty epoch.
func TestLateSurvivorsExportABackupWithEveryKey(t *testing.T) {
	slow.Test(t)
	if runtime.GOOS != "linux" {
		t.Skip("running a group takes Linux")
	}
	const keys, valueSize = 600, 64 << 10 // enough for a checkpoint, with a log after it
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	logs := t.TempDir()
	g, err := cluster.Start(cluster.Options{Replicas: 9, Parent: t.TempDir(), Logs: logs})
	must(err)
	defer g.Close()
	// Each step has a limit, to keep a broken test from hanging. Their sum depends on the machine.
	const patience = 2 * time.Minute
	ctx := t.Context()
	await := func(what string, done func() bool) {
		t.Helper()
		for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatal("still waiting until", what)
			}
		}
	}
	agree := func(endpoints []string) func() bool {
		return func() bool {
			first := cluster.ReadStatus(endpoints[0])
			return !slices.ContainsFunc(endpoints, func(endpoint string) bool {
				status := cluster.ReadStatus(endpoint)
				return status.State != cluster.Serving || status.Digest != first.Digest
			})
		}
	}
	run := func(args ...string) string {
		t.Helper()
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		out, err := exec.CommandContext(ctx, filepath.Join(g.Dir(), "keelhaul"), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	c, err := client.New(client.Config{Endpoints: g.Endpoints(), Timeout: time.Minute})
	must(err)
	defer c.Close()
	value := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%8d", i), valueSize/8) }
	fill := func(prefix string) {
		for i := range keys {
			_, err := c.Put(ctx, fmt.Sprint(prefix, i), value(i))
			must(err)
		}
	}
	await("all serve", agree(g.Endpoints()))
	firstEpoch := cluster.ReadStatus(g.Endpoints()[0]).Epoch
	fill("old/")
	await("all have every key", agree(g.Endpoints()))
	// A replica applies a write before its own disk has it, and saves a checkpoint in the background.
	position := cluster.ReadStatus(g.Endpoints()[8]).Position
	for seat := 5; seat < 9; seat++ {
		await("the survivors' disks have every key and a checkpoint", func() bool {
			mark := markOnDisk(g.Replica(seat).Config)
			return mark.Head.Position >= position && mark.Anchor.Position > 0
		})
	}

	var restarts []func()
	for seat := range 9 {
		restarts = append(restarts, g.Kill(seat))
	}
	for seat, restart := range restarts[:5] {
		must(os.RemoveAll(g.Replica(seat).DataDir))
		must(os.Remove(g.Replica(seat).Mark))
		restart()
	}
	time.Sleep(15 * time.Second)
	await("the five wait for the others", func() bool { return cluster.ReadStatus(g.Endpoints()[0]).State == "doubt" })
	if out := run("go-on", "--dead", "r6,r7,r8,r9", "--dir", g.Dir()); !strings.Contains(out, "None of the others has a whole state") {
		t.Errorf("go-on does not say what it risks: %s", out)
	}
	await("the five serve", agree(g.Endpoints()[:5]))
	for _, restart := range restarts[5:] {
		restart()
	}
	await("all serve again", agree(g.Endpoints()))
	if got, err := c.Do(ctx, client.Count(client.Prefix("old/"))); err != nil || got.Count != 0 {
		t.Fatalf("the new epoch has %d of the keys (%v), so this tests nothing", got.Count, err)
	}
	// The history must outlive later checkpoints and a restart.
	fill("new/")
	g.Kill(8)()
	fill("new/")
	await("all serve after the restart", agree(g.Endpoints()))

	survivor, file := g.Replica(8), filepath.Join(t.TempDir(), "backup")
	page := func(path string) string {
		reply, err := http.Get("http://" + survivor.Listen.HTTP + path)
		must(err)
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return string(text)
	}
	name := strings.TrimSpace(run("export", "--config", config.Path(g.Dir(), 8)))
	log, err := os.ReadFile(filepath.Join(logs, survivor.Name+".log"))
	must(err)
	if !strings.Contains(page("/status"), name) || !strings.Contains(page("/metrics"), "keelhaul_superseded_histories 1") || !bytes.Contains(log, []byte(name)) {
		t.Errorf("the status, the metrics and the log do not all tell of %s", name)
	}
	if strings.Contains(name, strings.Repeat("0", 32)) {
		t.Fatalf("%s has no checkpoint, so this tests too little", name)
	}
	if out := run("export", "--config", config.Path(g.Dir(), 8), file); !strings.Contains(out, fmt.Sprintf("ends in ballot %d.", timeline.Era(firstEpoch))) {
		t.Errorf("the export does not say how it ranks: %s", out)
	}
	list := exportCommand()
	list.SetArgs([]string{"--config", config.Path(g.Dir(), 8), "--requests"})
	list.SetOut(io.Discard)
	list.SetErr(io.Discard)
	if err := list.Execute(); !strings.Contains(fmt.Sprint(err), "also be in the checkpoint") {
		t.Errorf("a list of writes that lacks the checkpoint's ends with %v", err)
	}
	run("restore", file, "--replace", "--endpoints", g.Endpoints()[0])
	for i := range keys {
		if got, err := c.Do(ctx, client.Get(fmt.Sprint("old/", i))); err != nil || !bytes.Equal(got.Value(), value(i)) {
			t.Fatalf("key %d is not restored: %v", i, err)
		}
	}
	must(os.Remove(filepath.Join(survivor.DataDir, server.SupersededDirectory, name)))
	if strings.Contains(page("/status"), name) {
		t.Errorf("%s is still listed after it was deleted", name)
	}
}

// markOnDisk reads a running replica's mark without writing. It returns the zero mark if the read fails.
func markOnDisk(c *config.Config) (mark protocol.Mark) {
	log, found, err := wal.Open(disk.ReadOnly(disk.OS(filepath.Join(c.DataDir, "no log"))), disk.ReadOnly(disk.OS(filepath.Dir(c.Mark))), filepath.Base(c.Mark),
		c.Binding(), wal.Options{Secret: c.Secret[:]}, nil)
	if err != nil || log.Close() != nil || protocol.Decode(found.Mark, &mark) != nil {
		return protocol.Mark{}
	}
	return mark
}
