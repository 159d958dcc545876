package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func makeSite(t *testing.T, plan Plan) (*Config, *Authority) {
	t.Helper()
	plan.Dir, plan.Replicas, plan.BasePort, plan.Reserve = filepath.Join(t.TempDir(), "site"), 3, 2379, plan.Authority != ""
	configs, err := Init(plan, func(*Config) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	authority, err := OpenAuthority(plan.Dir)
	if err != nil {
		t.Fatal(err)
	}
	return configs[0], authority
}

func TestAReserveSharesOnlyTheIdThatClientsSee(t *testing.T) {
	north, signer := makeSite(t, Plan{SecureClients: true})
	south, next := makeSite(t, Plan{Authority: signer.dir})
	third, _ := makeSite(t, Plan{Authority: next.dir})
	if south.GroupID() != north.GroupID() || third.GroupID() != north.GroupID() || south.Succession != 1 || third.Succession != 2 || !third.Succeeds(north) || north.Succeeds(south) {
		t.Fatalf("the ids are %x, %x and %x", north.Group, south.Group, third.Group)
	}
	if south.Manifest().Group == north.Manifest().Group || south.Binding() == north.Binding() || south.Secret == north.Secret {
		t.Fatal("the old site's manifests or files would pass for the reserve's")
	}
	if !south.SecureClients || south.Quota != north.Quota || south.History != north.History {
		t.Fatal("it has other settings")
	}

	text, _ := os.ReadFile(Path(next.dir, 0))
	if err := os.WriteFile(Path(next.dir, 0), append(bytes.Replace(text, []byte("succession = 1\n"), nil, 1), "\n\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	if edited, err := Load(Path(next.dir, 0)); err == nil && edited.Succession != 1 || err != nil && !strings.Contains(err.Error(), "succession is 0") {
		t.Fatal("an edit makes it an ordinary group:", err)
	}
}

func TestTheOldSitesRevocationsSpareTheReservesReplicas(t *testing.T) {
	north, signer := makeSite(t, Plan{})
	south, next := makeSite(t, Plan{Authority: signer.dir})
	list, stolen := new(rights.Revocations), rights.Of(north.PeerCertificate.Leaf)
	for range 10 {
		list = &rights.Revocations{Below: rights.Union(list.Below, list.All(&stolen, false))}
	}
	first := rights.Of(south.PeerCertificate.Leaf)
	if err := next.RenewReplica(0, nil); err != nil {
		t.Fatal(err)
	}
	if renewed := next.Replica(0); !list.Revokes(&stolen) || list.Revokes(&first) || renewed.Generation <= first.Generation {
		t.Fatalf("%v revokes %v, or its renewal is %v", list.Below, first, renewed)
	}
}

func TestOnlyItsOwnOrderRetiresASite(t *testing.T) {
	north, signer := makeSite(t, Plan{})
	south, _ := makeSite(t, Plan{Authority: signer.dir})
	_, stranger := makeSite(t, Plan{})
	stranger.Group = signer.Group
	forged, _ := stranger.Retire()
	for _, order := range [][]byte{nil, []byte("retired"), forged} {
		if err := north.KeepRetirement(order); !errors.Is(err, ErrNotItsOrder) || len(north.Retirements()) > 0 {
			t.Fatalf("%q: %v", order, err)
		}
	}
	order, err := signer.Retire()
	if err != nil || len(north.Retirements()) != 1 || north.KeepRetirement(order) != nil || len(north.Retirements()) != 4 {
		t.Fatal(err, north.Retirements())
	}
	if err := south.KeepRetirement(order); !errors.Is(err, ErrNotItsOrder) {
		t.Fatal("the reserve takes the old site's order:", err)
	}
}

func TestAReservesMemberIsRevokedInACopyThatLacksItsKeys(t *testing.T) {
	_, signer := makeSite(t, Plan{})
	south, next := makeSite(t, Plan{Authority: signer.dir})
	check(t, os.RemoveAll(next.Keys("r1")))
	latest, stolen := next.Replica(0), rights.Of(south.PeerCertificate.Leaf)
	if list := (&rights.Revocations{Below: new(rights.Revocations).All(&latest, true)}); !list.Revokes(&stolen) {
		t.Fatalf("%v spares %v", list.Below, stolen)
	}
}

func TestNoKeysOfTheOldSiteAnswerForTheReserve(t *testing.T) {
	north, signer := makeSite(t, Plan{})
	south, next := makeSite(t, Plan{Authority: signer.dir})
	security, err := next.TLSTo(south.Members()[0], func() {})
	check(t, err)
	for site, welcome := range map[*Config]bool{north: false, south: true} {
		pair, err := loadPair(site.Dir, "server")
		check(t, err)
		err = security.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}})
		if peer := (peerRoll{south}).Admission(site.PeerCertificate.Leaf)(); (err == nil) != welcome || peer != welcome {
			t.Errorf("site %d: the authority says %v, and a replica %v", site.Succession, err, peer)
		}
	}
}
