package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/transport"
)

func TestAReplicasOldCredentialsWriteNothing(t *testing.T) {
	g := startGroup(t, 3, true)
	admin := g.identity("client")
	must(admin.own.Put(t.Context(), "breaker", []byte("closed")))

	// The thief has r3's credentials, and has it serve plain text.
	restart := g.Kill(2)
	keys, path := filepath.Join(g.Dir(), "keys", "r3"), filepath.Join(g.Dir(), "r3.toml")
	if err := os.CopyFS(keys+".stolen", os.DirFS(keys)); err != nil {
		t.Fatal(err)
	}
	// The operator does all that there is to do.
	g.cert("renew", "r3")
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r3", "--old")
	text := must(os.ReadFile(path))
	for from, to := range map[string]string{`"keys/r3`: `"keys/r3.stolen`, "\nsecure_clients = true": "\nsecure_clients = false"} {
		if !bytes.Contains(text, []byte(from)) {
			t.Fatalf("the configuration has no %q", from)
		}
		text = bytes.Replace(text, []byte(from), []byte(to), 1)
	}
	os.WriteFile(path, text, 0o644)
	restart()

	thief := must(client.New(client.Config{Endpoints: g.Endpoints()[2:]}))
	defer thief.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	thief.Put(ctx, "breaker", []byte("open"))
	if string(must(admin.own.Get(t.Context(), "breaker")).Value()) != "closed" {
		t.Error("a replica's old credentials still write any key")
	}
}

// install copies files from the group's directory to a replica's own keys, as an operator would.
func (g *group) install(seat int, files ...string) {
	keys := filepath.Join(g.Dir(), "keys", cluster.Name(seat))
	for _, file := range files {
		os.WriteFile(keys+".new", must(os.ReadFile(filepath.Join(keys, file))), 0o600)
		if err := os.Rename(keys+".new", filepath.Join(keys+".away", file)); err != nil {
			g.t.Fatal(err)
		}
	}
}

func (g *group) edit(seat int, from, to string) {
	path := config.Path(g.Dir(), seat)
	text := must(os.ReadFile(path))
	if !bytes.Contains(text, []byte(from)) {
		g.t.Fatalf("the configuration has no %q", from)
	}
	os.WriteFile(path, append(bytes.Replace(text, []byte(from), []byte(to), 1), '\n'), 0o644)
}

// knockAs opens a lane to a seat's peer port, and reports whether it is let in.
func (g *group) knockAs(thief *config.Config, seat int) (conn *tls.Conn, admitted bool) {
	eventually(g.t, func(context.Context) (err error) {
		conn, err = tls.Dial("tcp", g.Replica(seat).Listen.Peer, &tls.Config{
			RootCAs: thief.Authority, ServerName: transport.CertificateName(seat), Certificates: []tls.Certificate{thief.PeerCertificate},
			NextProtos: []string{format.Link(transport.Forward.String())},
		})
		return err
	})
	g.t.Cleanup(func() { conn.Close() })
	_, err := conn.Read(make([]byte, 1))
	return conn, err == nil
}

// forgedSeal is proof of a write that an epoch lacks.
func forgedSeal(thief *config.Config, epoch uint64) *v1.PresentRequest {
	var forged protocol.Seal
	forged.Epoch, forged.Position, forged.Index = epoch, 1<<30, 1<<30
	forged.Ballot = protocol.Ballot{Era: timeline.Era(epoch)}
	for seat := range thief.Replicas {
		protocol.NewSigner(thief.Secret[:], len(thief.Replicas), protocol.Seat(seat)).Confirm(&forged)
	}
	return &v1.PresentRequest{Seal: protocol.Encode(nil, &forged)}
}

// refuses tries the thief's keys on both ports of some seats, with forged proof of a lost write.
func (g *group) refuses(thief *config.Config, seats ...int) {
	g.t.Helper()
	for _, seat := range seats {
		if _, admitted := g.knockAs(thief, seat); admitted {
			g.t.Fatal(cluster.Name(seat), " let the thief in")
		}
		eventually(g.t, func(ctx context.Context) error {
			conn := g.dial(seat, &tls.Config{RootCAs: thief.Authority, Certificates: []tls.Certificate{thief.PeerCertificate}})
			defer conn.Close()
			_, err := v1.NewKeelhaulClient(conn).Present(ctx, forgedSeal(thief, cluster.ReadStatus(g.Endpoints()[seat]).Epoch))
			if err == nil {
				g.t.Fatal(cluster.Name(seat), " took a seal from the thief")
			}
			return says(err, revoked)
		})
	}
}

// The procedure of docs/OPERATIONS.md, while the stolen replica runs and a controller counts.
func TestAStolenReplicaIsShutOut(t *testing.T) {
	g, others := startGroup(t, 5, true), []int{0, 1, 3, 4}
	// As on machines of their own, the replicas get only the files that are copied to them.
	for seat := range 5 {
		keys := filepath.Join(g.Dir(), "keys", cluster.Name(seat))
		if err := os.CopyFS(keys+".away", os.DirFS(keys)); err != nil {
			t.Fatal(err)
		}
		g.edit(seat, `"keys/`+cluster.Name(seat), `"keys/`+cluster.Name(seat)+".away")
		g.Kill(seat)()
	}
	g.awaitServing()
	thief, meter := must(config.Load(config.Path(g.Dir(), 2))), g.issue("meter", "--write", "m/")
	var count int64
	adding, stop := context.WithCancel(t.Context())
	var adder sync.WaitGroup
	defer adder.Wait()
	defer stop()
	adder.Go(func() {
		for ; adding.Err() == nil; time.Sleep(time.Millisecond) {
			count++
			if result, err := meter.own.Add(context.Background(), "m/count", 1); err != nil || result.Counter != count {
				t.Errorf("add %d: %+v, %v", count, result, err)
				return
			}
		}
	})

	if output, err := keelhaul("cert", "--dir", g.Dir(), "revoke", "r3"); err == nil || strings.Contains(output, "Revoked") {
		t.Fatal("it is called revoked while a wipe would undo that: ", output)
	}
	for _, seat := range others {
		eventually(t, func(context.Context) error {
			return says(errors.New(string(g.page(seat, "/status"))), `"damaged_files":["revoked","spare"]`)
		})
		g.install(seat, "revoked", "spare")
	}
	eventually(t, func(context.Context) error {
		output, _ := keelhaul("cert", "--dir", g.Dir(), "confirm")
		return says(errors.New(output), "Revoked. 4 of 5")
	})
	g.refuses(thief, others...)
	eventually(t, func(context.Context) error {
		return says(errors.New(cluster.ReadStatus(g.Endpoints()[2]).State), "isolated")
	})

	t.Log("its replacement joins, and nothing is lost")
	restart := g.Kill(2)
	os.RemoveAll(g.Replica(2).DataDir)
	os.Remove(g.Replica(2).Mark)
	os.Remove(g.Replica(2).Mark + ".spare")
	g.cert("renew", "r3")
	g.install(2, "peer.crt", "peer.key", "server.crt", "server.key", "revoked", "spare")
	restart()
	g.awaitServing()
	g.refuses(thief, others...)
	stop()
	adder.Wait()
	if result := must(meter.own.Add(t.Context(), "m/count", 1)); result.Counter != count+1 || !timeline.IsFirst(result.Stamp.Epoch, result.Stamp.Index) {
		t.Errorf("after %d adds: %+v", count, result)
	}

	t.Log("a replica that has lost all that it wrote, and the installed list too, refuses the thief with nobody to ask")
	var restarts []func()
	for seat := range 5 {
		restarts = append(restarts, g.Kill(seat))
		os.RemoveAll(g.Replica(seat).DataDir)
		for _, path := range must(filepath.Glob(g.Replica(seat).Mark + "*")) {
			os.Remove(path)
		}
	}
	os.WriteFile(filepath.Join(g.Dir(), "keys", "r1.away", "revoked"), []byte("rot"), 0o644)
	restarts[0]()
	if _, admitted := g.knockAs(thief, 0); admitted {
		t.Fatal("r1 let the thief in")
	}
	for _, restart := range restarts[1:] {
		restart()
	}
	g.awaitServing()
	g.refuses(thief, others...)
}

// As far as this directory can tell, another copy of it has given r2 new keys, and r2 is only down.
func TestConfirmExcusesOnlyTheReplicasThatAreNamedAsGone(t *testing.T) {
	g := startGroup(t, 5, true)
	for _, seat := range []int{1, 3} {
		g.Kill(seat)
	}
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r2")
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r4")
	eventually(t, func(context.Context) error {
		output, _ := keelhaul("cert", "--dir", g.Dir(), "confirm", "--gone", "r2,r4")
		return says(errors.New(output), "Revoked. 3 of 5")
	})
	if output, err := keelhaul("cert", "--dir", g.Dir(), "confirm", "--gone", "r4"); err == nil || !strings.Contains(output, "r2 cannot be reached") {
		t.Error("r2 may be running without the list: ", output)
	}
}

func TestTheSecretOfARevokedReplicaForcesNoEpoch(t *testing.T) {
	g := startGroup(t, 3, true)
	thief, meter := must(config.Load(config.Path(g.Dir(), 2))), g.issue("meter", "--read", "m/")
	command := []string{"revoke", "r3"}
	eventually(t, func(context.Context) error {
		output, _ := keelhaul(append([]string{"cert", "--dir", g.Dir()}, command...)...)
		command = []string{"confirm"}
		return says(errors.New(output), "has a new secret")
	})
	g.refuses(thief, 0, 1)
	var wrong error
	for round := 0; wrong == nil && round < 50; round++ {
		time.Sleep(200 * time.Millisecond)
		for seat := range 2 {
			status := cluster.ReadStatus(g.Endpoints()[seat])
			v1.NewKeelhaulClient(g.dial(seat, meter.tls)).Present(t.Context(), forgedSeal(thief, status.Epoch))
			if status.InLaterEpoch() {
				wrong = errors.New("a forged seal has opened an epoch")
			}
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

// replaceStolen revokes r3 and gives it new keys. It returns the thief's configuration, and the new one.
func (g *group) replaceStolen() (thief, replacement *config.Config) {
	thief = must(config.Load(config.Path(g.Dir(), 2)))
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r3")
	g.refuses(thief, 0, 1)
	g.cert("renew", "r3")
	return thief, must(config.Load(config.Path(g.Dir(), 2)))
}

// Only a key that clients lack keeps them from the attacks in collision_test.go. This test builds no collision.
func TestKnownBugAThiefKeepsTheHashKey(t *testing.T) {
	thief, replacement := startGroup(t, 3, true).replaceStolen()
	var wrong error
	if value := []byte("setpoint"); thief.HashKey.Of(value) == replacement.HashKey.Of(value) {
		wrong = errors.New("the thief can still compute the hashes that name the group's data")
	}
	knownbug.Shows(t, wrong)
}

func TestKnownBugAClientTrustsARevokedReplica(t *testing.T) {
	g := startGroup(t, 3, true)
	thief, _ := g.replaceStolen()
	files := g.issue("meter", "--read", "m/").files
	impostor := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{thief.ServerCertificate}}))
	defer impostor.Close()
	go func() {
		if conn, err := impostor.Accept(); err == nil {
			conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	var wrong error
	if conn, err := tls.Dial("tcp", impostor.Addr().String(), must(client.LoadTLS(files[0], files[1], files[2]))); err == nil {
		conn.Close()
		wrong = errors.New("the client took the thief for the replica")
	}
	knownbug.Shows(t, wrong)
}

func TestASealFromBeforeAChangeOfKeysStillExposesARollback(t *testing.T) {
	sealExposesARollback(t, startGroup(t, 3, true))
}

func TestASealExposesARollbackThroughAGateway(t *testing.T) {
	sealExposesARollback(t, startGroup(t, 3, true).behind("gw"))
}

func sealExposesARollback(t *testing.T, g *group) {
	meter := g.issue("meter", "--write", "m/")
	must(meter.own.Put(t.Context(), "m/breaker", []byte("closed")))
	eachDisk := func(do func(dir string)) {
		for seat := range 3 {
			defer g.Kill(seat)()
		}
		for seat := range 3 {
			do(g.Replica(seat).RunDir) // as in a snapshot with memory, or a roll call would announce the loss
			do(g.Replica(seat).DataDir)
			do(g.Replica(seat).Mark)
			do(g.Replica(seat).Mark + ".spare")
		}
	}
	eachDisk(func(path string) { must(exec.Command("cp", "-a", path, path+".old").Output()) })
	g.awaitServing()
	lost := must(meter.own.Put(t.Context(), "m/breaker", []byte("open"))).Stamp

	g.cert("renew", "r3")
	eventually(t, func(context.Context) error {
		return errorOf(keelhaul("cert", "--dir", g.Dir(), "revoke", "r3", "--old"))
	})

	t.Log("every machine goes back, and only the client remembers")
	eachDisk(func(path string) { must(0, errors.Join(os.RemoveAll(path), os.Rename(path+".old", path))) })
	g.awaitServing()
	other := g.identity("client")
	for range lost.Index + 1 {
		eventually(t, func(ctx context.Context) error { return errorOf(other.own.Put(ctx, "other", nil)) })
	}
	eventually(t, func(ctx context.Context) error {
		got, err := meter.own.Get(ctx, "m/breaker")
		if err == nil && got.Stamp.Epoch <= lost.Epoch {
			t.Fatalf("after %v: %+v", lost, got)
		}
		return err
	})
}

func TestRenewalFollowsARevocationFromAnotherCopy(t *testing.T) {
	g, spare := startGroup(t, 1, true), t.TempDir()
	g.issue("meter", "--write", "m/")
	os.CopyFS(filepath.Join(spare, "authority"), os.DirFS(filepath.Join(g.Dir(), "authority")))
	os.WriteFile(config.Path(spare, 0), must(os.ReadFile(config.Path(g.Dir(), 0))), 0o644)
	eventually(t, func(context.Context) error { return errorOf(keelhaul("cert", "--dir", spare, "revoke", "meter")) })
	eventually(t, func(context.Context) error {
		output, _ := keelhaul("cert", "--dir", g.Dir(), "renew", "meter")
		if !strings.Contains(output, "No replica answered") && !strings.Contains(output, "has been revoked") {
			t.Fatal("it issued a certificate that is revoked already: ", output)
		}
		return says(errors.New(output), "has been revoked")
	})
	must(g.issue("meter", "--write", "m/").own.Put(t.Context(), "m/x", nil))
}

func TestRevocationEndsTheLongLeasesOfAClientWithAllRights(t *testing.T) {
	g := startGroup(t, 1, true)
	admin := g.identity("client")
	kept := must(admin.etcd.Grant(t.Context(), 3600)).ID
	must(g.issue("root", "--all").etcd.Grant(t.Context(), 3600))
	g.cert("revoke", "root")
	if left := must(admin.etcd.Leases(t.Context())).Leases; len(left) != 1 || left[0].ID != kept {
		t.Error("the leases that are left: ", left)
	}
}

// The stolen replica may be the very one that the group waits for.
func TestAStolenReplicaIsShutOutWhileTheGroupIsInDoubt(t *testing.T) {
	g := startGroup(t, 3, true)
	thief, admin := must(config.Load(config.Path(g.Dir(), 2))), g.identity("client")
	must(admin.own.Put(t.Context(), "breaker", []byte("closed")))
	eventually(t, func(context.Context) error {
		if first, second := cluster.ReadStatus(g.Endpoints()[0]), cluster.ReadStatus(g.Endpoints()[1]); first.Digest != second.Digest {
			return errors.New("r1 and r2 differ")
		}
		return nil
	})
	replace, first, second := g.Kill(2), g.Reboot(0), g.Reboot(1)
	first()
	second()
	inDoubt := func(context.Context) error {
		return errors.Join(says(errors.New(cluster.ReadReason(g.Endpoints()[0])), "in doubt"), says(errors.New(cluster.ReadReason(g.Endpoints()[1])), "in doubt"))
	}
	eventually(t, inDoubt)
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r3")
	eventually(t, func(context.Context) error {
		output, _ := keelhaul("cert", "--dir", g.Dir(), "confirm")
		return says(errors.New(output), "Revoked. 2 of 3")
	})
	for seat := range 2 {
		if _, admitted := g.knockAs(thief, seat); admitted {
			t.Fatal(cluster.Name(seat), " let the thief in")
		}
	}
	eventually(t, inDoubt)

	os.RemoveAll(g.Replica(2).DataDir)
	for _, path := range must(filepath.Glob(g.Replica(2).Mark + "*")) {
		os.Remove(path)
	}
	g.cert("renew", "r3")
	replace()
	g.awaitServing()
	if got := must(admin.own.Get(t.Context(), "breaker")); string(got.Value()) != "closed" {
		t.Errorf("after its replacement: %+v", got)
	}
}
