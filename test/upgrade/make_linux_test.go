package upgrade

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var remake = flag.Bool("make", false, "make the archives, with the earlier program; see testdata/make.sh")

// maker leads the earlier program through a group's life.
type maker struct {
	*group
	record
	round   int
	indexes []uint64
	leases  []int64
}

// In the group of three, the log that every replica must replay has each kind of write. The third
// replica could not save the last checkpoint, so it also replays a lossy epoch. The group of one has
// no checkpoint, and replays its whole life: a restore, a boot and a lossy epoch. From format 3 on, both
// end in a roll call's epoch, with history from before it.
func TestMakeArchives(t *testing.T) {
	if !*remake {
		t.Skip("run by testdata/make.sh")
	}
	for _, size := range []int{1, 3} {
		m := &maker{group: newGroup(t, *earlier, size)}
		m.command(fmt.Sprintf("init --dir . --secure-clients --replicas %d --base-port %d", size, m.basePort))
		m.command("cert issue meter --dir . --write meter/ --read large/")
		third := m.path("r3", "checkpoints")
		if size == 3 {
			must(0, errors.Join(os.Mkdir(third, 0o700), syscall.Mount("tmpfs", third, "tmpfs", 0, "")))
			t.Cleanup(func() { _ = syscall.Unmount(third, syscall.MNT_DETACH) })
		}
		m.start()
		m.agree()
		m.takeLock() // after a new epoch, that would take a whole TTL
		m.writeEveryKind()
		m.command("backup backup")
		m.command("restore backup --replace")
		m.agree()
		m.writeEveryKind()
		if size == 3 {
			m.fillLogUntilCheckpoint()
			var stat syscall.Statfs_t
			must(0, syscall.Statfs(third, &stat))
			must(0, syscall.Mount("", third, "", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree)))
		}
		m.writeEveryKind()
		m.restart(0)
		m.writeEveryKind()
		m.restart(size/2 + 1)
		m.indexes = nil // a lossy epoch ends the history
		m.writeEveryKind()
		if size == 3 {
			m.fillLogUntilCheckpoint()
		}
		m.restart(0)
		m.Retries = nil
		m.writeEveryKind()
		m.command("backup " + lastBackup)
		m.askEverything()
		time.Sleep(time.Second) // for the last seal to reach the marks
		m.kill()
		m.pack(archive(*earlierFormat, size))
	}
}

// restart boots every machine, and takes the marks of the first few.
func (m *maker) restart(lostMarks int) {
	m.kill()
	m.reboot()
	for seat := range lostMarks {
		must(0, os.Remove(m.path(cluster.Name(seat)+".mark")))
	}
	m.start()
	m.agree()
}

// everyKindOfWrite has # for the number of its round.
const everyKindOfWrite = `lease_grant{id:#1 ttl:2}
lease_grant{id:#2 ttl:86400}
lease_grant{id:#3 ttl:86400}
put{key:"brief/#" lease:#1}
put{key:"held/#" value:"held" lease:#2}
put{key:"revoked/#" lease:#3}
put{key:"held/#" ignore_value:true ignore_lease:true}
lease_renew{id:#2}
lease_revoke{id:#3}
put{key:"large/#" value:"LARGE"}
put{key:"setpoint" value:"#" prev_kv:true}
add{key:"count" delta:#}
txn{compare{key:"count" target:COMPARE_TARGET_VERSION relation:RELATION_GREATER} success{put{key:"a#"}} success{txn{success{add{key:"b" delta:-#}}}}}
txn{compare{key:"setpoint" target:COMPARE_TARGET_VALUE value:"none"} success{put{key:"never"}} failure{delete_range{key:"setpoint"}}}
delete_range{key:"a" range_end:"b" prev_kv:true}
put{key:"setpoint" value:"#"}`

// everyKindOfRefusal changes nothing, and is in the log all the same.
const everyKindOfRefusal = `add{key:"large/#" delta:1}
put{key:"never" lease:#3}
lease_renew{id:#3}
lease_grant{id:#2 ttl:5}
put{key:"never" ignore_value:true}
compact{revision:1}
session{id:999 epoch:1 sequence:1} put{key:"never"}`

func (m *maker) writeEveryKind() {
	m.round++
	fill := strings.NewReplacer("#", fmt.Sprint(m.round), "LARGE", strings.Repeat("large", 2000))
	write := func(name, layout string, args ...any) *pb.Response {
		wrapped := wrap(fill.Replace(layout), args...)
		response := m.send(name, len(m.indexes)%m.size, wrapped)
		if response.Err() != nil {
			m.t.Fatal(layout, response)
		}
		if m.indexes = append(m.indexes, response.Header.Index); strings.HasPrefix(layout, "session{") {
			m.Retries = append(m.Retries, exchange{name, wrapped, must(proto.Marshal(response))})
		}
		return response
	}
	for line := range strings.Lines(everyKindOfWrite) {
		write("client", line)
	}
	if m.round%2 == 0 {
		write("client", "compact{revision:%d}", m.indexes[len(m.indexes)-8])
	}
	for line := range strings.Lines(everyKindOfRefusal) {
		if response := m.ask("client", "%s", fill.Replace(line)); response.Err() == nil && m.round > 1 {
			m.t.Fatal(line, response)
		}
	}
	for _, name := range []string{"client", "meter"} {
		lease := write(name, "lease_grant{ttl:86400}").GetLeaseGrant().Id
		m.leases = append(m.leases, lease, int64(10*m.round+2))
		write(name, `put{key:"meter/%s/#" value:"on" lease:%d}`, name, lease)
		opened, closed := write(name, "session_open{}"), write(name, "session_open{}")
		for sequence := 1; sequence <= 2; sequence++ {
			write(name, `session{id:%d epoch:%d sequence:%d} add{key:"meter/total" delta:#}`, opened.GetSessionOpen().Id, opened.Header.Epoch, sequence)
		}
		write(name, "session_close{id:%d epoch:%d}", closed.GetSessionOpen().Id, closed.Header.Epoch)
	}
	if *earlierFormat >= 4 {
		write("client", `audit_set{prefix:"setpoint" keep_millis:3000000000000 max_bytes:1048576}`)
		write("client", `producer{name:"feeder" sequence:#} put{key:"setpoint" value:"produced #"}`)
	}
	m.revoke()
	eventually(m.t, func(context.Context) error {
		if m.ask("client", `range{key:"brief/%d"}`, m.round).GetRange().Count > 0 {
			return errors.New("the brief lease has not run out")
		}
		return nil
	})
}

// revoke withdraws one client altogether, and the meter's present certificate.
func (m *maker) revoke() {
	thief, old := fmt.Sprint("thief-", m.round), fmt.Sprint("meter-", m.round)
	m.command("cert issue --dir . --all " + thief)
	m.command("cert revoke --dir . " + thief)
	must(0, os.CopyFS(m.path("keys", old), os.DirFS(m.path("keys", "meter"))))
	m.command("cert renew meter --dir .")
	m.command("cert revoke meter --old --dir .")
	m.disconnect()
	m.Revoked = append(m.Revoked, thief, old)
}

// fillLogUntilCheckpoint logs large values in a branch that is not taken, so the archive stays small.
func (m *maker) fillLogUntilCheckpoint() {
	for range 34 {
		m.ask("client", `txn{failure{put{key:"never" value:%q}}}`, strings.Repeat("x", 1<<20))
	}
	time.Sleep(15 * time.Second) // for the checkpoint to become the base, even without a straggler
}

func (m *maker) takeLock() {
	m.Hold = must(m.lock(m.t.Context(), m.ask("client", "lease_grant{ttl:86400}").GetLeaseGrant().Id))
}

func (m *maker) askEverything() {
	read := func(name, layout string, args ...any) *pb.Response {
		wrapped := wrap(layout, args...)
		response := m.send(name, 0, wrapped)
		m.Reads = append(m.Reads, exchange{name, wrapped, must(proto.Marshal(response))})
		return response
	}
	const all = `key:"\0" range_end:"\0"`
	header := read("client", "range{%s}", all).Header
	m.BasePort, m.Epoch, m.Index = m.basePort, header.Epoch, header.Index
	for _, index := range m.indexes {
		read("client", "range{%s revision:%d}", all, index)
		read("client", "history{%s start_revision:%d max_bytes:1 prev_kv:true}", all, index)
	}
	read("client", "hash{revision:%d}", m.Index)
	for _, name := range []string{"client", "meter"} {
		read(name, `range{key:"meter/" range_end:"meter0"}`)
		read(name, `range{key:"setpoint"}`)
		for _, lease := range m.leases {
			read(name, "lease_time_to_live{id:%d keys:true}", lease)
		}
	}
	read("client", "lease_list{}")
	read("client", `lease_list{holder:"meter"}`)
	if *earlierFormat >= 4 {
		read("client", "producer_list{}")
	}
	m.Epochs = must(proto.Marshal(m.ask("client", "epochs{}")))
}

func (m *maker) pack(path string) {
	must(0, os.WriteFile(m.path(recordFile), must(json.Marshal(m.record)), 0o644))
	file := must(os.Create(path))
	compressed := must(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20)))
	files := tar.NewWriter(compressed)
	must(0, errors.Join(files.AddFS(os.DirFS(m.dir)), files.Close(), compressed.Close(), file.Close()))
}
