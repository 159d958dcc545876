package cluster

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// These tests demand only that a cap makes things slow, which holds on any host.

func TestConnectionsShareTheirSendersLink(t *testing.T) {
	const size, connections = 250_000, 4
	sender := newLink()
	sender.throttle(Caps{LinkMbit: 16, RoundTrip: 200 * time.Millisecond})
	data, began := bytes.Repeat([]byte("0123456789"), size/10), time.Now()
	var all sync.WaitGroup
	for range connections {
		far, near := io.Pipe()
		all.Go(func() {
			w := newSlowWriter(near, sender, newLink())
			must(w.Write(data))
			w.Close()
		})
		all.Go(func() {
			if !bytes.Equal(must(io.ReadAll(far)), data) {
				t.Error("the bytes changed on the way")
			}
		})
	}
	all.Wait()
	if took, least := time.Since(began), 550*time.Millisecond; took < least {
		t.Errorf("1 MB at 2 MB/s, with a delay of 100 ms, took %v", took)
	}
}

func TestCappedDiskIsSlowToReadOnceItsCacheIsDropped(t *testing.T) {
	d, err := newDisk(filepath.Join(t.TempDir(), "disk"), 32)
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(0, d.remove()) }()
	file := filepath.Join(d.dir, "file")
	must(0, os.WriteFile(file, make([]byte, 8<<20), 0o600))
	must(0, d.throttle(Caps{DiskMiB: 8}))
	must(0, d.dropCache())
	args, began := d.confine([]string{"cat", file}), time.Now()
	must(0, exec.Command(args[0], args[1:]...).Run())
	if took := time.Since(began); took < 700*time.Millisecond {
		t.Errorf("8 MiB at 8 MiB/s took %v", took)
	}
}
