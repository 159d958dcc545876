package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const revoked = "certificate has been revoked"

// shutOut waits until each replica says that an identity is revoked, and fails if any serves it meanwhile.
func (g *group) shutOut(id *identity, seats ...int) {
	g.t.Helper()
	for _, seat := range seats {
		eventually(g.t, func(ctx context.Context) error {
			conn := g.dial(seat, id.tls)
			defer conn.Close()
			_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("m/x")})
			if err == nil {
				g.t.Fatal(cluster.Name(seat), " served a client that is revoked")
			}
			return says(err, revoked)
		})
	}
}

func (g *group) wipe(seats ...int) {
	var restarts []func()
	for _, seat := range seats {
		restarts = append(restarts, g.Kill(seat))
		os.RemoveAll(g.Replica(seat).DataDir)
		os.Remove(g.Replica(seat).Mark)
	}
	for _, restart := range restarts {
		restart()
	}
}

func TestRevocation(t *testing.T) {
	g, all := startGroup(t, 9, true), []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	mallory, admin := g.issue("mallory", "--write", "m/"), g.identity("client")
	// As on machines of their own, the replicas must do without the file at first.
	for _, seat := range all {
		keys := filepath.Join(g.Dir(), "keys", cluster.Name(seat))
		os.Rename(keys, keys+".away")
		path := filepath.Join(g.Dir(), cluster.Name(seat)+".toml")
		os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"keys/`+cluster.Name(seat)), []byte(`"keys/`+cluster.Name(seat)+".away"), 1), 0o644)
		g.Kill(seat)()
	}
	g.awaitServing()
	eventually(t, func(ctx context.Context) error { return errorOf(mallory.own.Put(ctx, "m/x", nil)) })

	conn := g.dial(2, mallory.tls)
	watch, renewals := must(pb.NewWatchClient(conn).Watch(ctx)), must(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))
	watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("m/x")}}})
	renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1})
	calls := must(v1.NewKeelhaulClient(conn).Stream(ctx))
	must(watch.Recv())
	must(renewals.Recv())
	must(calls.Header())
	lines := must(mallory.open(ctx, httpapi.Path+"watch", `{"key":"m/x"}`)).Body
	defer lines.Close()

	restart := g.Kill(8)
	g.cert("revoke", "mallory")
	must(admin.own.Put(ctx, "m/x", []byte("not for her")))
	refused(t, revoked, map[string]error{
		"open watch":       errorOf(watch.Recv()),
		"open renewals":    errorOf(renewals.Recv()),
		"open stream":      errorOf(calls.Recv()),
		"the gateway":      mallory.post(ctx, "/v3/kv/range", `{"key":"bS94"}`),
		"the HTTP API":     mallory.post(ctx, httpapi.Path+"get", `{"key":"m/x"}`),
		"the command line": mallory.command("get", "m/x", "--timeout", "2s"),
	})
	if sent, _ := io.ReadAll(lines); !bytes.Contains(sent, []byte(revoked)) || bytes.Contains(sent, []byte("not for her")) {
		t.Errorf("her open watch over HTTP was sent %s", sent)
	}
	g.shutOut(mallory, all[:8]...)
	if _, err := mallory.own.Put(ctx, "m/x", nil); !errors.Is(err, client.ErrRevoked) {
		t.Error("our own client waited, or gave another reason: ", err)
	}
	for _, err := range mallory.own.Watch(ctx, client.Prefix("m/"), client.Stamp{Epoch: 1, Index: 1}) {
		if !errors.Is(err, client.ErrRevoked) {
			t.Error("its watch waited, or gave another reason: ", err)
		}
	}

	t.Log("a replica that was away learns it before it serves anybody")
	restart()
	g.shutOut(mallory, 8)

	t.Log("the list outlives a reset, here with only one replica's memory to go on")
	resume := g.Pause(0)
	g.wipe(all[1:]...)
	eventually(t, func(context.Context) error {
		_, err := keelhaul("go-on", "--dead", "r1", "--dir", g.Dir())
		return err
	})
	eventually(t, func(ctx context.Context) error {
		_, now, err := admin.own.Epochs(ctx)
		if err == nil && timeline.IsFirst(now.Epoch, now.Index) {
			err = errors.New("there is no new epoch")
		}
		return err
	})
	resume()
	eventually(t, func(ctx context.Context) error {
		newest, err := v1.NewKeelhaulClient(g.dial(5, admin.tls)).Revoke(ctx, &v1.Revocations{})
		if err == nil && len(newest.List) == 0 {
			err = errors.New("the list is lost")
		}
		return err
	})
	g.shutOut(mallory, 0, 5)

	t.Log("and, where it is installed, the loss of everything")
	for _, seat := range all {
		keys := filepath.Join(g.Dir(), "keys", cluster.Name(seat))
		os.Rename(filepath.Join(keys, "revoked"), filepath.Join(keys+".away", "revoked"))
	}
	g.wipe(all...)
	g.shutOut(mallory, all...)

	again := g.issue("mallory", "--write", "m/")
	must(again.own.Put(ctx, "m/x", nil))
	g.shutOut(mallory, 0)
}

func TestRenewalCostsNoRequest(t *testing.T) {
	g := startGroup(t, 9, true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	old := g.issue("meter", "--write", "m/")
	lease := must(old.etcd.Grant(ctx, 600)).ID
	var workers []int
	for seat := range 9 {
		_, worker := g.Replica(seat).Processes()
		workers = append(workers, worker)
	}

	adding, stop := context.WithCancel(ctx)
	var adder sync.WaitGroup
	defer adder.Wait()
	defer stop()
	adder.Go(func() {
		for count, last := 1, false; !last; count++ {
			last = adding.Err() != nil
			if result, err := old.own.Add(ctx, "m/count", 1); err != nil || result.Counter != int64(count) {
				t.Errorf("add %d: %+v, %v", count, result, err)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})

	g.cert("renew", "meter")
	g.cert("revoke", "meter", "--old")
	g.shutOut(old, 0, 8)
	if _, err := old.own.Do(ctx, client.RenewLease(client.LeaseID(lease))); err != nil {
		t.Error("the lease did not stay with the name: ", err)
	}

	for seat := range 9 {
		g.cert("renew", cluster.Name(seat), "--host", "spare.example")
	}
	for seat := range 9 {
		r := must(cluster.Find(filepath.Join(g.Dir(), cluster.Name(seat)+".toml")))
		shows := func(address, name string, want tls.Certificate) error {
			conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: old.tls.RootCAs, ServerName: name})
			if err != nil {
				return err
			}
			defer conn.Close()
			if !conn.ConnectionState().PeerCertificates[0].Equal(want.Leaf) {
				return fmt.Errorf("%s shows its old certificate", address)
			}
			return nil
		}
		eventually(t, func(context.Context) error {
			return errors.Join(shows(r.Listen.Client, "spare.example", r.ServerCertificate), shows(r.Listen.Peer, transport.CertificateName(seat), r.PeerCertificate))
		})
		if _, worker := r.Processes(); worker != workers[seat] {
			t.Error(r.Name, " was restarted")
		}
	}
	// Links are made afresh, with the new certificates.
	g.Kill(4)()
	g.awaitServing()
}

// The holder of a lock counts on its whole TTL, and may be cut off from the group.
func TestRevocationGivesNobodyALockEarly(t *testing.T) {
	g := startGroup(t, 1, true)
	old, next := g.issue("old", "--write", "locks/"), g.issue("next", "--write", "locks/")
	held := must(old.own.Lock(t.Context(), "locks/feeder", client.LockOptions{TTL: time.Hour}))
	g.cert("revoke", "old")
	if _, err := next.own.TryLock(t.Context(), "locks/feeder", client.LockOptions{}); !errors.Is(err, client.ErrLocked) {
		t.Error("while the first holder relies on the lock, the next gets: ", err)
	}
	if err := held.Err(); err != nil {
		t.Error("the first holder gave the lock up before its first renewal: ", err)
	}
}

// The older copy knows nothing of the name's earlier revocation, and at first cannot ask.
func TestRevocationFromAnOlderCopyInAnOutageCoversACertificateThatWasIssuedAgain(t *testing.T) {
	g, older := startGroup(t, 1, true), t.TempDir()
	g.issue("meter", "--write", "m/")
	os.CopyFS(filepath.Join(older, "authority"), os.DirFS(filepath.Join(g.Dir(), "authority")))
	os.WriteFile(config.Path(older, 0), must(os.ReadFile(config.Path(g.Dir(), 0))), 0o644)
	eventually(t, func(context.Context) error { return errorOf(keelhaul("cert", "--dir", g.Dir(), "revoke", "meter")) })
	meter := g.issue("meter", "--write", "m/")

	// The group answers only the second half of the older copy's command.
	eventually(t, func(context.Context) error { return errorOf(meter.own.Put(t.Context(), "m/x", nil)) })
	defer time.AfterFunc(12*time.Second, g.Pause(0)).Stop()
	eventually(t, func(context.Context) error { return errorOf(keelhaul("cert", "--dir", older, "revoke", "meter")) })
	g.shutOut(meter, 0)
}

// The older copy reaches one replica of three, so its command fails.
func TestAReplicaObeysARevocationThatTheGroupCouldNotStore(t *testing.T) {
	g := startGroup(t, 3, true)
	g.issue("meter", "--write", "m/")
	older := g.copyDirectory()
	g.revokeIn(g.Dir(), "meter")
	meter := g.issue("meter", "--write", "m/")
	second, third := g.Kill(1), g.Kill(2)
	if output, err := keelhaul("cert", "--dir", older, "revoke", "meter"); err == nil {
		t.Fatal("it succeeded in an outage: ", output)
	}
	second()
	third()
	g.awaitServing()
	g.shutOut(meter, 0)
}

func TestRevocationsSideBySideAndFromAnOlderCopyAllCount(t *testing.T) {
	g, names := startGroup(t, 1, true), strings.Fields("a b c d e f g h")
	for _, name := range names {
		g.cert("issue", name, "--all")
	}
	older := g.copyDirectory()
	g.cert("renew", "a")
	var commands sync.WaitGroup
	for _, name := range names {
		commands.Go(func() { g.revokeIn(older, name) })
	}
	commands.Wait()
	for _, name := range names {
		g.shutOut(g.identity(name), 0)
	}
}

// The other copy has issued one certificate by a right clock, and one by a clock that was a year ahead.
func TestAClientsRevocationCoversAnotherCopysCertificatesWhateverTheClocks(t *testing.T) {
	g := startGroup(t, 1, true)
	for name, old := range map[string]bool{"renewed": true, "retired": false} {
		g.cert("issue", name, "--all")
		older := g.copyDirectory()
		g.cert("renew", name)
		must(keelhaul("cert", "--dir", older, "renew", name))
		authority := must(config.OpenAuthority(older))
		kept := must(authority.Client(name))
		ahead := &rights.Identity{Name: name, Generation: new(rights.Revocations).Next(&kept, time.Now().AddDate(1, 0, 0))}
		g.revokeIn(older, name, fmt.Sprint("--old=", old))
		g.shutOut(g.identity(name), 0)
		list := must(authority.Revocations())
		if next := must(authority.Issue(kept)); !list.Revokes(ahead) || list.Revokes(&kept) == old || list.Revokes(&next) {
			t.Errorf("%s: revoked are the one ahead: %t; the latest: %t; the next: %t", name, list.Revokes(ahead), list.Revokes(&kept), list.Revokes(&next))
		}
	}
}

// issueRegardless gives the meter a certificate as earlier programs did, which recorded a revocation whatever came of it.
func issueRegardless(dir string) {
	authority := must(config.OpenAuthority(dir))
	must(authority.Revoke(rights.AllBut(new(must(authority.Client("meter"))))))
	must(authority.Issue(rights.Identity{Name: "meter", Write: []string{"m/"}}))
}

// copyDirectory makes a copy of the group's directory whose files no replica reads.
func (g *group) copyDirectory() string {
	other := g.t.TempDir()
	os.CopyFS(filepath.Join(other, "authority"), os.DirFS(filepath.Join(g.Dir(), "authority")))
	os.WriteFile(config.Path(other, 0), must(os.ReadFile(config.Path(g.Dir(), 0))), 0o644)
	return other
}

// failInACopy copies the directory of a group of one, and has revocations fail there in an outage.
func (g *group) failInACopy(revocations ...[]string) (other string, endOutage func()) {
	other = g.copyDirectory()
	restart := g.Kill(0)
	for _, args := range revocations {
		keelhaul(append([]string{"cert", "--dir", other, "revoke"}, args...)...)
	}
	return other, func() {
		restart()
		g.awaitServing()
	}
}

func (g *group) revokeIn(dir string, args ...string) {
	g.t.Helper()
	eventually(g.t, func(context.Context) error {
		if output, err := keelhaul(append([]string{"cert", "--dir", dir, "revoke"}, args...)...); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// A copy of the directory revokes a client in an outage, and then tries to give it a new certificate.
// None may be good after the first directory has said "Revoked".
func TestRevocationCoversACertificateThatFollowedAFailedOne(t *testing.T) {
	for name, c := range map[string]struct {
		command      string
		failed, last bool // whether each revocation has --old
	}{
		"--old, and then outright": {"renew", true, false},
		"--old twice":              {"renew", true, true},
		"outright twice":           {"issue", false, false},
		"by an earlier program":    {"", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 1, true)
			g.issue("meter", "--write", "m/")
			g.cert("renew", "meter")
			other, endOutage := g.failInACopy([]string{"meter", fmt.Sprint("--old=", c.failed)})
			for _, then := range []func(){endOutage, func() {}} {
				if c.command == "" {
					issueRegardless(other)
				} else {
					keelhaul("cert", "--dir", other, c.command, "meter", "--write", "m/")
				}
				then()
			}
			g.cert("renew", "meter")
			g.revokeIn(g.Dir(), "meter", fmt.Sprint("--old=", c.last))
			list := must(must(config.OpenAuthority(g.Dir())).Revocations())
			for _, certificate := range must(must(config.OpenAuthority(other)).Issued("meter")) {
				if !list.Revokes(new(rights.Of(certificate))) {
					t.Error("a certificate of the other copy is still good")
				}
			}
		})
	}
}

func TestAFailedRevocationThatIsRunAgainLetsTheNameBeIssued(t *testing.T) {
	g := startGroup(t, 1, true)
	pump := g.issue("pump", "--write", "m/")
	g.issue("meter", "--write", "m/")
	other, endOutage := g.failInACopy([]string{"meter"}, []string{"pump"})
	endOutage()
	g.revokeIn(other, "meter")
	g.revokeIn(other, "pump")
	g.shutOut(pump, 0)
	g.Kill(0)
	for _, name := range []string{"meter", "pump"} {
		must(keelhaul("cert", "--dir", other, "issue", name, "--write", "m/"))
	}
}

// The copy is older than the group's last revocation of the name, which was made before the theft.
func TestAFailedRevocationIsNotDroppedForAnEarlierOne(t *testing.T) {
	g := startGroup(t, 1, true)
	g.issue("meter", "--write", "m/")
	stale, endOutage := g.failInACopy()
	endOutage()
	g.revokeIn(g.Dir(), "meter")
	stolen := g.issue("meter", "--write", "m/")
	restart := g.Kill(0)
	if output, err := keelhaul("cert", "--dir", stale, "revoke", "meter"); err == nil {
		t.Fatalf("it succeeded in an outage: %s", output)
	}
	restart()
	g.awaitServing()
	if output := must(keelhaul("cert", "--dir", stale, "list")); strings.Contains(output, "revoked") {
		t.Error("a revocation that failed counts as done: ", output)
	}
	g.revokeIn(stale, "meter")
	g.shutOut(stolen, 0)
}

func TestARevocationThatReachedNoReplicaHasNoEffectLater(t *testing.T) {
	g := startGroup(t, 1, true)
	g.issue("meter", "--write", "m/")
	g.issue("third", "--write", "m/")
	g.cert("renew", "meter")
	other, endOutage := g.failInACopy([]string{"meter", "--old"})
	endOutage()
	g.cert("renew", "meter")
	g.revokeIn(other, "third")
	if must(must(config.OpenAuthority(other)).Revocations()).Revokes(new(must(must(config.OpenAuthority(g.Dir())).Client("meter")))) {
		t.Error("revoking another client withdrew the meter's latest certificate")
	}
}

// A revocation failed in one copy of the directory, and the job was then done from another.
func TestRenewalRevokesNothing(t *testing.T) {
	g, other := startGroup(t, 1, true), t.TempDir()
	g.issue("meter", "--write", "m/")
	os.CopyFS(filepath.Join(other, "authority"), os.DirFS(filepath.Join(g.Dir(), "authority")))
	os.WriteFile(config.Path(other, 0), must(os.ReadFile(config.Path(g.Dir(), 0))), 0o644)
	restart := g.Kill(0)
	keelhaul("cert", "--dir", other, "revoke", "meter")
	restart()
	g.awaitServing()
	eventually(t, func(context.Context) error { return errorOf(keelhaul("cert", "--dir", g.Dir(), "revoke", "meter")) })
	meter := g.issue("meter", "--write", "m/")
	keelhaul("cert", "--dir", other, "renew", "meter")
	eventually(t, func(ctx context.Context) error { return errorOf(meter.own.Put(ctx, "m/x", nil)) })
}

// renewMany fills the list as that many clients with UUIDs for names would, had each been through "revoke --old".
func (g *group) renewMany(count int) error {
	lines := map[string]uint64{}
	for i := range count {
		maps.Copy(lines, rights.AllBut(&rights.Identity{Name: fmt.Sprintf("%036d", i), Generation: 1 << 40}))
	}
	return errorOf(must(config.OpenAuthority(g.Dir())).Revoke(lines))
}

func TestRevocationWorksAfterTwoLargeListsHaveMet(t *testing.T) {
	g := startGroup(t, 1, true)
	thief, pump := g.issue("thief", "--write", "m/"), g.issue("pump", "--write", "m/")
	g.cert("issue", "meter", "--write", "m/")
	g.cert("renew", "meter")
	if err := g.renewMany(15_000); err != nil {
		t.Fatal(err)
	}
	other := g.copyDirectory()
	g.revokeIn(g.Dir(), "meter")
	// The other copy's list arrives only now, as if the two commands had run at once.
	authority := must(config.OpenAuthority(other))
	list := must(authority.Revocations())
	late := &v1.Revocations{List: must(authority.SignList(list.Below, list.All(new(must(authority.Client("pump"))), true))).Signed}
	replica := v1.NewKeelhaulClient(g.dial(0, g.identity("client").tls))
	eventually(t, func(ctx context.Context) error { return says(errorOf(replica.Revoke(ctx, late)), "too large") })
	g.shutOut(pump, 0)

	// The other copy learns that meter is revoked, and has the group store both lists as one.
	eventually(t, func(context.Context) error {
		scratch := t.TempDir() // since a try that gets no answer in time does renew
		os.CopyFS(scratch, os.DirFS(other))
		output, _ := keelhaul("cert", "--dir", scratch, "renew", "meter")
		return says(errors.New(output), "has been revoked")
	})
	eventually(t, func(ctx context.Context) error { return errorOf(replica.Revoke(ctx, late)) })
	must(keelhaul("cert", "--dir", other, "issue", "valve", "--write", "m/"))

	g.revokeIn(g.Dir(), "thief")
	g.shutOut(thief, 0)
	g.shutOut(pump, 0)
}

func TestRenewalsLeaveRoomToRevokeAThief(t *testing.T) {
	g := startGroup(t, 1, true)
	thief := g.issue("thief", "--write", "m/")
	for _, name := range []string{"early", "late"} {
		g.cert("issue", name, "--write", "m/")
		g.cert("renew", name)
	}
	g.revokeIn(g.Dir(), "early", "--old")
	if err := g.renewMany(26_300); err != nil {
		t.Fatal(err)
	}
	if output, err := keelhaul("cert", "--dir", g.Dir(), "revoke", "late", "--old"); err == nil || !strings.Contains(output, "room for thefts") {
		t.Error("a renewal takes the last room: ", output)
	}
	g.cert("renew", "late") // the refusal has left no mark
	g.cert("renew", "early")
	g.revokeIn(g.Dir(), "early", "--old")
	g.revokeIn(g.Dir(), "thief")
	g.shutOut(thief, 0)
}

func TestTheListHoldsTheRenewalsOfAFleetWithLongNames(t *testing.T) {
	if err := startGroup(t, 1, true).renewMany(20_000); err != nil {
		t.Error(err)
	}
}
