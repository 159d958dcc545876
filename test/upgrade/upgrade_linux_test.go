package upgrade

import (
	"archive/tar"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAnEarlierReleasesGroupOpensWhole(t *testing.T) { eachFormat(t, openWhole) }

func openWhole(t *testing.T, version int) {
	for _, size := range []int{1, 3} {
		for _, rebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicas=%d/rebooted=%t", size, rebooted), func(t *testing.T) {
				g, before := unpack(t, version, size)
				if rebooted {
					g.reboot()
				}
				g.start()
				g.agree()
				g.checkEpochs(before, rebooted)
				g.checkState(before)
				g.checkNoRepair(rebooted)

				// The files are now partly this program's.
				g.kill()
				g.start()
				g.agree()
				g.checkEpochs(before, rebooted)
				g.checkState(before)
				g.checkWorkGoesOn(before)
				g.checkNoRepair(false)
			})
		}
	}
}

// With no peer to fetch from, each replica must replay its own log, from its own checkpoint, to the state that was sealed.
func TestEachOfItsReplicasIsWholeByItself(t *testing.T) { eachFormat(t, openEachAlone) }

func openEachAlone(t *testing.T, version int) {
	g, before := unpack(t, version, 3)
	for seat := range g.size {
		g.startReplica(seat)
		eventually(t, func(context.Context) error {
			var at struct{ Epoch, Index uint64 }
			if cluster.ReadDetail(g.endpoint(seat), &at); at.Epoch != before.Epoch || at.Index != before.Index {
				return fmt.Errorf("%s is at %v, not %d/%d", cluster.Name(seat), at, before.Epoch, before.Index)
			}
			return nil
		})
		g.kill()
	}
	g.checkNoRepair(false)
}

// unpack returns a stored group, as on machines that have not booted since the earlier program was killed.
func unpack(t *testing.T, version, size int) (*group, *record) {
	return unpackFile(t, archive(version, size), size)
}

func unpackFile(t *testing.T, path string, size int) (*group, *record) {
	g, before := newGroup(t, *current, size), new(record)
	file := must(os.Open(path))
	defer file.Close()
	decompressed := must(zstd.NewReader(file))
	defer decompressed.Close()
	for files := tar.NewReader(decompressed); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if info := must(header, err).FileInfo(); info.IsDir() {
			must(0, os.Mkdir(g.path(header.Name), info.Mode()))
		} else {
			must(0, os.WriteFile(g.path(header.Name), must(io.ReadAll(files)), info.Mode()))
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile(g.path(recordFile))), before))
	g.movePorts(before.BasePort)
	g.moveToThisBoot()
	return g, before
}

// movePorts edits the configurations as an operator would, since the stored ports may be taken.
func (g *group) movePorts(from int) {
	var pairs []string
	for offset := range 10 * g.size {
		pairs = append(pairs, fmt.Sprint(":", from+offset), fmt.Sprint(":", g.basePort+offset))
	}
	for seat := range g.size {
		path := config.Path(g.dir, seat)
		must(0, os.WriteFile(path, []byte(strings.NewReplacer(pairs...).Replace(string(must(os.ReadFile(path))))+"\n"), 0o644))
	}
}

// moveToThisBoot puts this boot's name on the marks in the run directory.
func (g *group) moveToThisBoot() {
	boot, secret := must(os.ReadFile("/proc/sys/kernel/random/boot_id")), must(config.Load(config.Path(g.dir, 0))).Secret
	for _, path := range must(filepath.Glob(g.path("run", "*.mark"))) {
		frame := must(os.ReadFile(path))
		binary.LittleEndian.PutUint64(frame[8:], xxh3.Hash(boot))
		binary.LittleEndian.PutUint64(frame[48:], xxh3.HashSeed(frame[:48], xxh3.Hash(secret[:])+uint64(frame[2])<<56))
		must(0, os.WriteFile(path, frame, 0o600))
	}
}

func decode(encoded []byte) *pb.Response {
	response := new(pb.Response)
	must(0, proto.Unmarshal(encoded, response))
	return response
}

// checkEpochs allows one new epoch after a reboot, if that keeps every write, and otherwise none.
func (g *group) checkEpochs(before *record, rebooted bool) {
	g.t.Helper()
	now, want := g.ask("client", "epochs{}"), decode(before.Epochs).GetEpochs().Epochs
	got := now.GetEpochs().GetEpochs()
	if last := len(want); rebooted && len(got) == last+1 {
		if e := got[last]; e.PreviousEpoch != before.Epoch || e.PreviousIndex != before.Index || len(e.LostKeys) > 0 || e.LostLeases {
			g.t.Errorf("the group stood at %d/%d, and has opened %v", before.Epoch, before.Index, e)
		}
		got = got[:last]
	} else if now.Header.Epoch != before.Epoch || now.Header.Index != before.Index {
		g.t.Errorf("the group stood at %d/%d, and is at %v", before.Epoch, before.Index, now.Header)
	}
	if !slices.EqualFunc(got, want, func(a, b *pb.Epoch) bool { return proto.Equal(a, b) }) {
		g.t.Errorf("the epochs were %v, and are %v", want, got)
	}
}

// lasting removes from a response what changes with time alone.
func lasting(response *pb.Response) *pb.Response {
	response.Header, response.HistoryWork = nil, 0
	if lease := response.GetLeaseTimeToLive(); lease != nil && lease.Ttl > lease.GrantedTtl/2 {
		lease.Ttl = 0
	}
	if history := response.GetHistory(); history != nil {
		history.NextRevision = 0
	}
	return response
}

// checkState asks each replica all that the earlier program was asked.
func (g *group) checkState(before *record) {
	g.t.Helper()
	for seat := range g.size {
		for _, x := range before.Reads {
			if got, want := lasting(g.send(x.Client, seat, x.Request)), lasting(decode(x.Response)); !proto.Equal(got, want) {
				g.t.Fatalf("%s answers %s's %v\nwith %.2000v,\nnot %.2000v", cluster.Name(seat), x.Client, must(pb.UnwrapRequest(x.Request)), got, want)
			}
		}
		for _, x := range before.Retries {
			got, want := g.send(x.Client, seat, x.Request), decode(x.Response)
			if ended := got.Header.Epoch != before.Epoch && got.Error == pb.Error_ERROR_SESSION_EPOCH; !ended && !proto.Equal(got, want) {
				g.t.Errorf("a retry gets %v, not %v", got, want)
			}
		}
		for _, name := range before.Revoked {
			if response, err := g.try(g.t.Context(), name, seat, wrap(`range{key:"meter/total"}`)); err == nil || !strings.Contains(err.Error(), "revoked") {
				g.t.Errorf("%s gives the revoked %s %v, %v", cluster.Name(seat), name, response, err)
			}
		}
	}
}

var repairs = regexp.MustCompile(`event=(blank|returned|record-lost|anchor-|jumped|mended|state-damaged|outvoted|split|restarted|belied|rollback|reset-|salvaged-|foreign-data|outdated)`)

// checkNoRepair demands that no replica has found anything damaged or missing.
func (g *group) checkNoRepair(rebooted bool) {
	g.t.Helper()
	for seat := range g.size {
		for _, event := range repairs.FindAllString(g.log(seat), -1) {
			if !rebooted || event != "event=returned" {
				g.t.Errorf("%s logs %s", cluster.Name(seat), event)
			}
		}
		if s := cluster.ReadStatus(g.endpoint(seat)); len(s.DamagedFiles) > 0 {
			g.t.Errorf("%s is %+v", cluster.Name(seat), s)
		}
	}
}

// checkWorkGoesOn uses the old lock, lease, counter and authority.
func (g *group) checkWorkGoesOn(before *record) {
	g.t.Helper()
	// After a reboot no lock is free until the waiter's TTL has passed. It must be the old hold that keeps the waiter out.
	eventually(g.t, func(context.Context) error {
		if left := g.ask("client", "epochs{}").GetEpochs().GraceLeft(8 * time.Second); left > 0 {
			return fmt.Errorf("%v of the grace are left", left)
		}
		return nil
	})
	waiter := g.ask("client", "lease_grant{ttl:8}").GetLeaseGrant().GetId()
	brief, cancel := context.WithTimeout(g.t.Context(), 300*time.Millisecond)
	defer cancel()
	if hold, err := g.lock(brief, waiter); err == nil {
		g.t.Errorf("%s has the lock beside %s", hold, before.Hold)
	}
	eventually(g.t, func(ctx context.Context) error {
		if err := g.unlock(ctx, before.Hold); err != nil {
			return err
		}
		_, err := g.lock(ctx, waiter)
		return err
	})

	g.command("cert issue newcomer --dir . --all")
	for _, line := range []string{`lease_renew{id:22}`, `lease_revoke{id:22}`, `add{key:"count" delta:1}`} {
		if response := g.ask("newcomer", "%s", line); response.Err() != nil {
			g.t.Errorf("%s gives %v", line, response)
		}
	}
	if left := g.ask("newcomer", `range{key:"held/2"}`); left.GetRange().GetCount() != 0 || left.Header.Index <= before.Index {
		g.t.Errorf("after its lease was revoked, a key gives %v", left)
	}
}

// Package wal has a test of the same rule, which needs no earlier program.
func TestTheEarlierProgramLeavesUpgradedFilesAlone(t *testing.T) {
	if *earlier == "" {
		t.Skip("needs -earlier, which testdata/make.sh shows how to build")
	}
	g, _ := unpack(t, *earlierFormat, 3)
	g.start()
	g.agree()
	g.kill()
	must(0, errors.Join(os.Remove(g.path("r2.mark")), os.RemoveAll(g.path("r3", "log"))))
	before := g.files()
	g.program = *earlier
	g.start()
	for seat := range g.size {
		eventually(t, func(context.Context) error {
			if s := cluster.ReadStatus(g.endpoint(seat)); s.State != "outdated" {
				return fmt.Errorf("%s is %s", cluster.Name(seat), s.State)
			}
			return nil
		})
	}
	time.Sleep(3 * time.Second) // in which it looks again
	if g.kill(); !maps.Equal(g.files(), before) {
		t.Error("it has changed the files")
	}
}

// files returns the checksum of each file in the group's directory.
func (g *group) files() map[string]uint64 {
	sums := map[string]uint64{}
	must(0, filepath.WalkDir(g.dir, func(path string, entry fs.DirEntry, err error) error {
		if sums[path] = 0; err == nil && !entry.IsDir() {
			sums[path] = xxh3.Hash(must(os.ReadFile(path)))
		}
		return err
	}))
	return sums
}
