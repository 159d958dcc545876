package main

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

// A worker logs before it serves, and the supervisor before it starts another.
func TestAReplicaServesThoughNobodyReadsItsLog(t *testing.T) {
	slow.Test(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program, err := cluster.Build(t.TempDir())
	must(err)
	base, claim, err := cluster.ClaimPorts()
	must(err)
	defer claim.Close()
	dir := t.TempDir()
	must(exec.Command(program, "init", "--dir", dir, "--replicas", "1", "--base-port", strconv.Itoa(base)).Run())
	replica, err := cluster.Find(config.Path(dir, 0))
	must(err)

	reader, writer, err := os.Pipe()
	must(err)
	defer reader.Close()
	size, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
	must(err)
	_, err = writer.Write(make([]byte, size))
	must(err)
	serve := exec.Command(program, "serve", "--config", config.Path(dir, 0), "--run-dir", filepath.Join(dir, "run"))
	serve.Stderr, serve.SysProcAttr = writer, supervisor.EndsWithParent()
	serve.SysProcAttr.Setpgid = true
	must(serve.Start())
	writer.Close()
	defer func() {
		syscall.Kill(-serve.Process.Pid, syscall.SIGKILL)
		io.Copy(io.Discard, reader) // until the worker too has ended, and writes no more files
		serve.Wait()
	}()

	const patience = 2 * time.Minute // only keeps a broken test from hanging
	servingWorker := func(which string, killed int) int {
		t.Helper()
		for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
			if _, worker := replica.Processes(); worker != 0 && worker != killed && cluster.ReadStatus(replica.Listen.Client).State == cluster.Serving {
				return worker
			}
		}
		t.Fatalf("the %s worker does not serve", which)
		return 0
	}
	first := servingWorker("first", 0)
	syscall.Kill(first, syscall.SIGKILL)
	servingWorker("next", first)
}
