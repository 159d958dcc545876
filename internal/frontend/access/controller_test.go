package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

type visitor struct {
	*Caller
	out bool
}

type door struct{ *visitor }

func (d door) Close() error {
	d.out = true
	return nil
}

func enter(ctl *Controller, host byte) *visitor {
	v := new(visitor)
	v.Caller = ctl.Enter(door{v}, &net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}, 1)
	return v
}

func (v *visitor) as(name string) *visitor {
	certificate := &x509.Certificate{URIs: []*url.URL{(&rights.Identity{Generation: 1, Read: []string{""}}).URI()}, NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate.Subject.CommonName = name
	v.Identify(rights.OwnCredential(certificate))
	return v
}

func TestThePrincipalThatHoldsMostGoesShort(t *testing.T) {
	ctl := New(Config{Limits: Limits{Passing: 100 << 20}})
	var crowd []*visitor
	for range 90 {
		crowd = append(crowd, enter(ctl, 1))
		crowd[len(crowd)-1].Hold(1 << 20)
	}
	other := enter(ctl, 2)
	if crowd[0].HasRoom(1<<20) || !crowd[0].HasRoom(smallBytes) {
		t.Error("the crowd should have room for small replies only")
	}
	// It is the heaviest connection by far, but not of the heaviest principal.
	if !other.Reserve(20<<20) || other.out || !crowd[0].out || ctl.Held().Passing > 100<<20 {
		t.Error("the crowd did not make way: ", ctl.Held())
	}
}

func TestOnlyTheStuckMakeWayAndOnlyIfWanted(t *testing.T) {
	for host, reviews := range map[byte]int{1: ownStuckReviews, 2: stuckReviews} {
		ctl := New(Config{Limits: Limits{Passing: 100 << 20}})
		stuck, slow, unanswered := enter(ctl, 1), enter(ctl, host), enter(ctl, 1)
		unanswered.SetAwaited(func() bool { return false })
		unanswered.Hold(10 << 20)
		slow.Hold(40 << 20)
		check := func(reviews int, wanted, out bool) {
			t.Helper()
			for range reviews {
				slow.Sent(1 << 20)
				if wanted {
					slow.HasRoom(20 << 20)
				}
				ctl.review()
			}
			if stuck.out != out || slow.out || unanswered.out {
				t.Fatal(host, stuck.out, slow.out, unanswered.out)
			}
		}
		stuck.Hold(30 << 20)
		check(reviews, false, false)
		stuck.Sent(1 << 20)
		check(reviews, true, false)
		check(1, true, true)
	}
}

func TestFloodOfConnectionsDisplacesNoClient(t *testing.T) {
	ctl := New(Config{Limits: Limits{Connections: 64}, Authority: new(ecdsa.PublicKey)})
	ctl.informed.Store(true)
	var clients []*visitor
	for i := range 1000 {
		// Strangers come from everywhere, and the impostor has a certificate.
		enter(ctl, byte(i))
		enter(ctl, 1).as("impostor")
		if i%50 == 0 {
			clients = append(clients, enter(ctl, 1).as("client"))
		}
	}
	for _, c := range clients {
		if c.out || ctl.Held().Connections > 64 {
			t.Fatal("a client was turned out, or too many let in: ", ctl.Held())
		}
	}
}

func TestWrongTotalsHeal(t *testing.T) {
	for _, wrong := range []int64{1 << 60, -1 << 60} {
		ctl := New(Config{})
		v := enter(ctl, 1)
		ctl.totals, v.principal.Load().held = [pools]int64{wrong, wrong, wrong}, [pools]int64{wrong, wrong, wrong}
		v.Occupy(5)
		if ctl.review(); v.out || ctl.Held() != (Limits{1, 6, 0}) || !v.HasRoom(1<<20) {
			t.Error(v.out, ctl.Held())
		}
	}
}

func TestImpossibleAccountEndsItsConnection(t *testing.T) {
	for i, corrupt := range []func(*Caller){
		func(c *Caller) { c.account.closed = true },
		func(c *Caller) { c.account.held[passing] = -1 << 60 },
		func(c *Caller) { c.account.held[connections] = 1 << 60 },
		func(c *Caller) { c.stranger = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctl := New(Config{})
			hit, other := enter(ctl, 1), enter(ctl, 1)
			corrupt(hit.Caller)
			ctl.review()
			if synctest.Wait(); !hit.out || other.out || ctl.Held() != (Limits{1, 1, 0}) {
				t.Error(i, hit.out, other.out, ctl.Held())
			}
		})
	}
}

func TestCorruptRightsEndTheirConnection(t *testing.T) {
	for i, corrupt := range []func(*badge){
		func(b *badge) { b.All = true },
		func(b *badge) { b.Generation |= 1 << 20 },
		func(b *badge) { b.Name = "clerk" },
		func(b *badge) { b.Read, b.Write = nil, b.Read },
		func(b *badge) { b.owner = 0 },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctl := New(Config{})
			busy, idle, other := enter(ctl, 1).as("meter"), enter(ctl, 1).as("meter"), enter(ctl, 1).as("meter")
			corrupt(busy.badge.Load())
			corrupt(idle.badge.Load())
			if err := busy.MayWatch([]byte("k"), nil); !errors.Is(err, backend.ErrRefused) {
				t.Error(i, err)
			}
			synctest.Wait()
			ctl.review()
			if synctest.Wait(); !busy.out || !idle.out || other.out {
				t.Error(i, busy.out, idle.out, other.out)
			}
		})
	}
}

func TestRevocationsHeal(t *testing.T) {
	group := backendtest.New(kv.Limits{})
	defer group.Close()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	older, _ := rights.SignRevocations(map[string]uint64{"eve": 2}, key)
	newer, _ := rights.SignRevocations(map[string]uint64{"eve": 2, "mallory": 2}, key)
	revokes := func(ctl *Controller, name string) bool { return errors.Is(enter(ctl, 1).as(name).Err(), ErrRevoked) }
	sync := func(ctl *Controller, times int) *Controller {
		for range times {
			if err := ctl.sync(group); err != nil {
				t.Fatal(err)
			}
		}
		return ctl
	}
	fresh := func() *Controller { return New(Config{Authority: &key.PublicKey}) }

	ctl := fresh()
	if enter(ctl, 1).as("alice").Err() == nil {
		t.Error("it serves before it has asked the group")
	}
	if _, err := enter(ctl, 1).as("alice").Revoke(group, newer.Signed); err != nil {
		t.Fatal(err)
	}
	for _, stored := range [][]byte{older.Signed, []byte("nonsense")} {
		if _, err := ask(group, &pb.RevocationsRequest{Seen: ctl.stored.version, Replacement: stored}); err != nil {
			t.Fatal(err)
		}
		if !revokes(sync(ctl, 1), "mallory") || !revokes(sync(fresh(), 1), "mallory") {
			t.Errorf("%q in the state undid a revocation", stored)
		}
	}
	for _, corrupt := range []func(*rights.Revocations){
		func(r *rights.Revocations) { r.Below = map[string]uint64{"alice": 1 << 60} },
		func(r *rights.Revocations) { r.Signed[9] ^= 1 },
	} {
		if corrupt(ctl.revocations.Load()); !revokes(sync(ctl, 16), "mallory") || revokes(ctl, "alice") {
			t.Error("the list in memory stayed rotten")
		}
	}
}

// busyGroup refuses every request in its state machine, and counts them.
type busyGroup struct {
	backend.Backend
	logged int
}

func (ctl *busyGroup) Submit(request backend.Request, done func(backend.Reply, error)) {
	ctl.logged++
	done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_BUSY}, request.Wrapped)}, nil)
}

func TestRefusedLargeWritesDoNotFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctl, group := New(Config{}), new(busyGroup)
		ctl.informed.Store(true)
		certificate := &x509.Certificate{URIs: []*url.URL{(&rights.Identity{Generation: 1, Write: []string{""}}).URI()}}
		greedy := enter(ctl, 1)
		greedy.Identify(rights.OwnCredential(certificate))
		write := func(size int) {
			put := &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("k"), Value: make([]byte, size)}}
			greedy.Submit(group, backend.Request{Wrapped: pb.WrapRequest(&pb.Request{Op: put})}, func(backend.Reply, error) {})
		}
		for range 200 {
			time.Sleep(5 * time.Millisecond)
			write(1 << 20)
		}
		if group.logged < 7 || group.logged > 9 {
			t.Errorf("%d MiB were logged in a second", group.logged)
		}
		before := group.logged
		if write(100); group.logged == before {
			t.Error("a small write was held back")
		}
	})
}
