package gate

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

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/rights"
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

func enter(g *Gate, host byte) *visitor {
	v := new(visitor)
	v.Caller = g.Enter(door{v}, &net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}, 1)
	return v
}

func (v *visitor) as(name string) *visitor {
	certificate := &x509.Certificate{URIs: []*url.URL{(&rights.Identity{Generation: 1, Read: []string{""}}).URI()}}
	certificate.Subject.CommonName = name
	v.Identify(certificate)
	return v
}

func TestThePartyThatHoldsMostGoesShort(t *testing.T) {
	g := New(Config{Limits: Limits{Passing: 100 << 20}})
	var crowd []*visitor
	for range 90 {
		crowd = append(crowd, enter(g, 1))
		crowd[len(crowd)-1].Hold(1 << 20)
	}
	other := enter(g, 2)
	if crowd[0].HasRoom(1<<20) || !crowd[0].HasRoom(smallBytes) {
		t.Error("the crowd should have room for small replies only")
	}
	// It is the heaviest connection by far, but not of the heaviest party.
	if !other.Reserve(20<<20) || other.out || !crowd[0].out || g.Held().Passing > 100<<20 {
		t.Error("the crowd did not make way: ", g.Held())
	}
}

func TestOnlyTheStuckMakeWayAndOnlyIfWanted(t *testing.T) {
	g := New(Config{Limits: Limits{Passing: 100 << 20}})
	stuck, slow := enter(g, 1), enter(g, 1)
	stuck.Hold(30 << 20)
	slow.Hold(40 << 20)
	for _, wanted := range []bool{false, true} {
		for range stuckReviews {
			slow.Sent(1 << 20)
			if wanted {
				slow.HasRoom(10 << 20)
			}
			g.review()
		}
		if stuck.out != wanted || slow.out {
			t.Fatal(wanted, stuck.out, slow.out)
		}
	}
}

func TestFloodOfConnectionsDisplacesNoClient(t *testing.T) {
	g := New(Config{Limits: Limits{Connections: 64}, Authority: new(ecdsa.PublicKey)})
	g.informed.Store(true)
	var clients []*visitor
	for i := range 1000 {
		// Strangers come from everywhere, and the impostor has a certificate.
		enter(g, byte(i))
		enter(g, 1).as("impostor")
		if i%50 == 0 {
			clients = append(clients, enter(g, 1).as("client"))
		}
	}
	for _, c := range clients {
		if c.out || g.Held().Connections > 64 {
			t.Fatal("a client was turned out, or too many let in: ", g.Held())
		}
	}
}

func TestWrongTotalsHeal(t *testing.T) {
	for _, wrong := range []int64{1 << 60, -1 << 60} {
		g := New(Config{})
		v := enter(g, 1)
		g.totals, v.party.Load().held = [pools]int64{wrong, wrong, wrong}, [pools]int64{wrong, wrong, wrong}
		v.Occupy(5)
		if g.review(); v.out || g.Held() != (Limits{1, 6, 0}) || !v.HasRoom(1<<20) {
			t.Error(v.out, g.Held())
		}
	}
}

func TestImpossibleAccountEndsItsConnection(t *testing.T) {
	for i, rot := range []func(*Caller){
		func(c *Caller) { c.account.closed = true },
		func(c *Caller) { c.account.held[passing] = -1 << 60 },
		func(c *Caller) { c.account.held[connections] = 1 << 60 },
		func(c *Caller) { c.stranger = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New(Config{})
			hit, other := enter(g, 1), enter(g, 1)
			rot(hit.Caller)
			g.review()
			if synctest.Wait(); !hit.out || other.out || g.Held() != (Limits{1, 1, 0}) {
				t.Error(i, hit.out, other.out, g.Held())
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
	revokes := func(g *Gate, name string) bool { return errors.Is(enter(g, 1).as(name).Err(), ErrRevoked) }
	sync := func(g *Gate, times int) *Gate {
		for range times {
			if err := g.sync(group); err != nil {
				t.Fatal(err)
			}
		}
		return g
	}
	fresh := func() *Gate { return New(Config{Authority: &key.PublicKey}) }

	g := fresh()
	if enter(g, 1).as("alice").Err() == nil {
		t.Error("it serves before it has asked the group")
	}
	if _, err := enter(g, 1).as("alice").Revoke(group, newer.Signed); err != nil {
		t.Fatal(err)
	}
	for _, stored := range [][]byte{older.Signed, []byte("nonsense")} {
		if _, err := ask(group, &pb.RevocationsRequest{Seen: g.stored.version, Replacement: stored}); err != nil {
			t.Fatal(err)
		}
		if !revokes(sync(g, 1), "mallory") || !revokes(sync(fresh(), 1), "mallory") {
			t.Errorf("%q in the state undid a revocation", stored)
		}
	}
	for _, rot := range []func(*rights.Revocations){
		func(r *rights.Revocations) { r.Below = map[string]uint64{"alice": 1 << 60} },
		func(r *rights.Revocations) { r.Signed[9] ^= 1 },
	} {
		if rot(g.revocations.Load()); !revokes(sync(g, 16), "mallory") || revokes(g, "alice") {
			t.Error("the list in memory stayed rotten")
		}
	}
}
