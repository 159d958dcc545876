package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/cli"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// command runs a line of keelhaul's against this member.
func (m *member) command(args ...string) (string, error) {
	var out strings.Builder
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(cli.Commands()...)
	root.SetArgs(append(args, "--endpoints", m.Listen.Client))
	root.SetOut(&out)
	err := root.ExecuteContext(m.t.Context())
	return out.String(), err
}

func (m *member) says(want string, args ...string) {
	m.t.Helper()
	if out, err := m.command(args...); !strings.Contains(fmt.Sprint(out, err), want) {
		m.t.Fatalf("%v gives %q, %v; want %q", args, out, err, want)
	}
}

func TestBackupUnderLoadAndRestore(t *testing.T) {
	group, ctx := startGroup(t, 3), t.Context()
	c := group[0].native()
	largest := bytes.Repeat([]byte("x"), kvapi.MaxRequestBytes-16)
	theirs := group[0].etcd()
	eventually(t, func(ctx context.Context) error {
		_, err := theirs.Put(ctx, "large", string(largest))
		return err
	})
	for i := range 100 {
		group[0].says("OK", "put", fmt.Sprint("middle/", i), string(largest[:100<<10]))
	}
	lease, err := c.Do(ctx, client.GrantLease(time.Hour))
	must(t, err)
	held, err := c.Do(ctx, client.Put("lock", nil).WithLease(lease.Lease))
	must(t, err)

	// The first key and the last always add up to nothing, unless somebody sees half a state.
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	for range 4 {
		load.Go(func() {
			for loading.Err() == nil {
				if r, err := c.Do(ctx, client.Txn(client.Add("a", 1), client.Add("z", -1))); err == nil && r.Results[0].Counter != -r.Results[1].Counter {
					t.Error("a client saw", r)
				}
			}
		})
	}
	defer load.Wait()
	defer stop()
	group[0].says("1", "add", "counter")
	path := filepath.Join(t.TempDir(), "backup")
	group[1].says("saved 105 keys and 1 leases", "backup", path)
	snapshot, err := group[2].etcd().SnapshotWithVersion(ctx)
	must(t, err)
	streamed, err := io.ReadAll(snapshot.Snapshot)
	must(t, err)
	must(t, snapshot.Snapshot.Close())
	must(t, os.WriteFile(path+".streamed", streamed, 0o600))
	streamed[len(streamed)/2]++
	must(t, os.WriteFile(path+".damaged", streamed, 0o600))

	last := group[0].put("later", "than the backup")
	group[0].says("is damaged", "restore", path+".damaged", "--replace")
	group[0].says("add --replace", "restore", path)
	group[0].says("intact: 105 keys", "restore", path, "--check")
	group[0].reads("later", "than the backup", last)

	watch := group[1].etcd().Watch(ctx, "later") // which the restore deletes
	for i, into := range [][]*member{group, startGroup(t, 1)} {
		file := path + []string{"", ".streamed"}[i]
		into[0].says("restored 105 keys", "restore", file, "--replace")
		stop()
		load.Wait()
		into[0].says(fmt.Sprint("restored a backup of epoch ", last.Epoch), "epochs")
		agree(t, into...)
		r, err := into[0].native().Do(ctx, client.Txn(client.Get("a"), client.Get("z"), client.Get("later"), client.Get("lock"), client.Get("large")))
		must(t, err)
		a, _ := strconv.Atoi(string(r.Results[0].Value()))
		if lock := r.Results[3].Entry(); a == 0 || string(r.Results[1].Value()) != strconv.Itoa(-a) || r.Results[2].Found() ||
			lock.Lease != lease.Lease || lock.Created != held.Stamp.Index || !bytes.Equal(r.Results[4].Value(), largest) {
			t.Fatalf("%s gave %.200v", file, fmt.Sprint(r.Results[:4]))
		}
		if r.Stamp.Epoch <= last.Epoch || r.Stamp.Index <= last.Index {
			t.Fatal(r.Stamp, "is not above", last)
		}
		into[0].says("", "lease", "revoke", lease.Lease.String())
		into[0].says("no key", "get", "lock")
	}
	if response := <-watch; response.CompactRevision == 0 {
		t.Fatal("a watch from before the restore got", response)
	}
}

// rewrittenBackup returns the path of a copy of a backup, with changed pages and right checksums.
func rewrittenBackup(t *testing.T, path string, change func(*pb.Page)) string {
	original, err := os.ReadFile(path)
	must(t, err)
	var changed bytes.Buffer
	_, err = backup.Write(&changed, func(yield func(*pb.Page, error) bool) {
		for page, err := range backup.Read(bytes.NewReader(original)) {
			change(page)
			yield(page, err)
		}
	})
	must(t, err)
	must(t, os.WriteFile(path+".changed", changed.Bytes(), 0o600))
	return path + ".changed"
}

func TestInvalidBackupLeavesTheGroupAlone(t *testing.T) {
	m, path := startGroup(t, 1)[0], filepath.Join(t.TempDir(), "backup")
	written := m.put("precious", "1")
	m.says("saved", "backup", path)
	path = rewrittenBackup(t, path, func(page *pb.Page) { page.Kvs[0].Key = nil })
	m.says("is damaged", "restore", path, "--check")
	m.says("Nothing was changed", "restore", path, "--replace")
	m.reads("precious", "1", written)
}

func TestBackupThatPassesThroughALargerStateFitsTheQuota(t *testing.T) {
	m, path := newGroup(t, 1)[0], filepath.Join(t.TempDir(), "backup")
	m.Quota = 1 << 10
	start(m)
	m.awaitQuota(1 << 10)
	m.put("shrunk", "small")
	m.says("saved", "backup", path)
	path = rewrittenBackup(t, path, func(page *pb.Page) {
		earlier := &pb.KeyValue{Key: []byte("shrunk"), Value: make([]byte, 32<<10), CreateRevision: 1, ModRevision: 1, Version: 1}
		page.Kvs = append([]*pb.KeyValue{earlier}, page.Kvs...)
	})
	m.says("restored 1 keys", "restore", path, "--replace")
	m.says("small", "get", "shrunk")
}

func TestBackupFromTheFutureGoesIntoANewGroup(t *testing.T) {
	slow.Test(t)
	old, path := startGroup(t, 1)[0], filepath.Join(t.TempDir(), "backup")
	old.put("precious", "1")
	old.says("saved", "backup", path)
	era := uint64(time.Now().AddDate(10, 0, 0).Unix())
	epoch, index := timeline.Epoch(era, timeline.PerEra-1), era*1e6+5e6
	path = rewrittenBackup(t, path, func(page *pb.Page) { page.Summary.Epoch, page.Summary.Index = epoch, index })

	group := startGroup(t, 3)
	group[0].says("restored 1 keys", "restore", path)
	agree(t, group...)
	r, err := group[1].native().Do(t.Context(), client.Get("precious"))
	if must(t, err); r.Stamp.Epoch <= epoch || r.Stamp.Index <= index || !r.Found() {
		t.Fatalf("got %v at %v", r.Found(), r.Stamp)
	}
	eventually(t, func(context.Context) error {
		if _, text := group[2].page("/status?detail"); !strings.Contains(text, "the epoch is ahead of its clock") {
			return errors.New(text)
		}
		return nil
	})
}

func TestGroupIsNotReadyDuringARestore(t *testing.T) {
	group := startGroup(t, 3)
	path := filepath.Join(t.TempDir(), "backup")
	group[0].says("saved", "backup", path)
	begin := &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Begin{Begin: new(pb.Summary)}}
	_, err := group[0].native().Ask(t.Context(), &pb.Request{Op: &pb.Request_Restore{Restore: begin}})
	must(t, err)
	for _, m := range group {
		eventually(t, func(context.Context) error {
			if code, text := m.page("/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(text, "restore") {
				return errors.New(text)
			}
			return nil
		})
	}
	group[1].says("restored", "restore", path, "--replace")
	agree(t, group...)
}

func TestRestoreFromAPipe(t *testing.T) {
	m, path := startGroup(t, 1)[0], filepath.Join(t.TempDir(), "backup")
	m.put("precious", "1")
	m.says("saved", "backup", path)
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, syscall.Mkfifo(path+".pipe", 0o600))
	go os.WriteFile(path+".pipe", content, 0o600)
	m.says("restored 1 keys", "restore", path+".pipe", "--replace")
}

func TestAnotherGroupsBackupReplacesDataOnlyIfThatGroupIsNamed(t *testing.T) {
	north, south, path := startGroup(t, 1)[0], startGroup(t, 1)[0], filepath.Join(t.TempDir(), "backup")
	south.put("setpoint", "south's")
	south.says("saved", "backup", path)
	snapshot, err := south.etcd().SnapshotWithVersion(t.Context())
	must(t, err)
	streamed, err := io.ReadAll(snapshot.Snapshot)
	must(t, errors.Join(err, snapshot.Snapshot.Close(), os.WriteFile(path+".streamed", streamed, 0o600)))
	if _, text := south.page("/status"); !strings.Contains(text, south.GroupName()) {
		t.Error(text)
	}

	written := north.put("setpoint", "north's")
	for _, file := range []string{path, path + ".streamed"} {
		north.says("from group "+south.GroupName(), "restore", file, "--check")
		north.says("--from-group "+south.GroupName(), "restore", file, "--replace")
		north.says("--from-group "+south.GroupName(), "restore", file, "--replace", "--prefix", "set")
		north.says("and not of "+north.GroupName(), "restore", file, "--replace", "--from-group", north.GroupName())
		north.says("add --replace", "restore", file, "--from-group", south.GroupName())
	}
	north.reads("setpoint", "north's", written)
	north.says("restored 1 keys", "restore", path, "--replace", "--from-group", south.GroupName())
	north.says("south's", "get", "setpoint")

	// Earlier programs named no group.
	earlier := rewrittenBackup(t, path, func(page *pb.Page) { page.Summary.Group = 0 })
	north.says("--from-group unnamed", "restore", earlier, "--replace")
	north.says("from an unnamed group\nnow at", "restore", earlier, "--replace", "--from-group", "unnamed")
}
