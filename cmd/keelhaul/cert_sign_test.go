package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

// office has the directory of a group that does not run.
type office struct {
	testing.TB
	dir string
}

func newOffice(t testing.TB) office {
	o := office{t, filepath.Join(t.TempDir(), "group")}
	o.run(nil, "init --replicas=1 --secure-clients --base-port=2") // Nothing listens on ports this low.
	return o
}

func (o office) try(input []byte, command string) (string, error) {
	root, out := rootCommand(), new(strings.Builder)
	root.SetArgs(append(strings.Fields(command), "--dir", o.dir))
	root.SetIn(strings.NewReader(string(input)))
	root.SetOut(out)
	root.SetErr(new(strings.Builder))
	err := root.Execute()
	return out.String(), err
}

func (o office) run(input []byte, command string) string {
	o.Helper()
	out, err := o.try(input, command)
	if err != nil {
		o.Fatal(command, ": ", err)
	}
	return out
}

func (o office) refuses(input []byte, command, cause string) {
	o.Helper()
	if _, err := o.try(input, command); err == nil || !strings.Contains(err.Error(), cause) {
		o.Errorf("%s should say %q, and says %v", command, cause, err)
	}
}

func (o office) list(flags string) (all []rights.Listing) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.run(nil, "cert list --json "+flags)), &all); err != nil {
		o.Fatal(err)
	}
	return all
}

func newRequest(name string) []byte { return rightstest.RequestPEM(name, rightstest.NewKey()) }

func TestARequestGivesOnlyItsNameAndItsKey(t *testing.T) {
	o, key := newOffice(t), rightstest.NewKey()
	greedy := rightstest.RequestPEM("rtu-7", key, func(r *x509.CertificateRequest) {
		r.URIs, r.DNSNames = []*url.URL{(&rights.Identity{All: true}).URI()}, []string{"localhost"}
	})
	began := time.Now().Truncate(time.Second)
	o.run(greedy, "cert sign --csr - --ttl 48h --write feeder/{name}/")
	text, _ := os.ReadFile(filepath.Join(o.dir, "signed", "rtu-7.crt"))
	found, err := config.ParseCertificates(text)
	if err != nil {
		t.Fatal(err)
	}
	c, id := found[0], rights.Of(found[0])
	if id.All || !slices.Equal(id.Write, []string{"feeder/rtu-7/"}) || len(c.DNSNames) > 0 || c.IsCA || !key.PublicKey.Equal(c.PublicKey) {
		t.Errorf("it has %+v, and the hosts %v", id, c.DNSNames)
	}
	if signed := c.NotAfter.Add(-48 * time.Hour); signed.Before(began) || signed.After(time.Now()) {
		t.Error("it expires at ", c.NotAfter)
	}

	if soon := o.list("--expiring 72h"); len(soon) != 1 || soon[0].Serial != rights.SerialText(c.SerialNumber) || len(o.list("--expiring 24h")) > 0 {
		t.Errorf("within three days these expire: %+v", soon)
	}
	o.refuses(nil, "cert renew rtu-7", "keeps its own key")
	o.run(greedy, "cert sign --csr - --ttl 2160h")
	if soon, all := o.list("--expiring 72h"), o.list(""); len(soon) > 0 || len(all) != 3 {
		t.Errorf("once it is renewed, %+v of %+v expire", soon, all)
	}
}

func TestOneBadRequestStopsTheBatch(t *testing.T) {
	o, stolen := newOffice(t), newRequest("stolen")
	o.run(stolen, "cert sign --csr -")
	authority, _ := config.OpenAuthority(o.dir)
	authority.Revoke(new(rights.Revocations).All(&rights.Identity{Name: "stolen"}, true))
	weak, _ := ecdsa.GenerateKey(elliptic.P224(), rand.Reader)
	forged, _ := pem.Decode(newRequest("rtu-8"))
	forged.Bytes[len(forged.Bytes)-1]++
	for cause, bad := range map[string][]byte{
		"no common name":            newRequest(""),
		"cannot be a name":          newRequest("../rtu-8"),
		"it is a replica's":         newRequest("r1"),
		"--new-keys":                newRequest("client"),
		"the name RTU-7 is taken":   newRequest("RTU-7"),
		"the name ca is taken":      newRequest("ca"),
		"its key must be":           rightstest.RequestPEM("rtu-8", weak),
		"not signed by its own key": pem.EncodeToMemory(forged),
		"must make a new key":       stolen,
	} {
		o.refuses(append(newRequest("rtu-7"), bad...), "cert sign --csr -", cause)
	}
	o.refuses(newRequest("rtu-7"), "cert sign --csr - --ttl 0s", "--ttl")
	o.refuses(newRequest("rtu-7"), "cert sign --csr - --read f/{name}", "needs a slash")
	o.refuses(append(newRequest("rtu-7"), newRequest("rtu-8")...), "cert sign --csr - --all", "one request")
	if all := o.list(""); len(all) != 2 {
		t.Errorf("these are on record: %+v", all)
	}
	o.run(newRequest("stolen"), "cert sign --csr - --new-keys")
	if all := o.list(""); all[1].State != rights.Good || all[2].State != rights.Revoked {
		t.Errorf("with a new key: %+v", all)
	}
}

func TestACopyThatLacksTheRecordDoesNotSignARevokedKey(t *testing.T) {
	o := newOffice(t)
	authority, _ := config.OpenAuthority(o.dir)
	authority.Revoke(new(rights.Revocations).All(&rights.Identity{Name: "stolen"}, true))
	o.refuses(newRequest("stolen"), "cert sign --csr -", "--new-keys")
	o.run(newRequest("stolen"), "cert sign --csr - --new-keys")
}

func TestTrustAndRolesRefuseMistakes(t *testing.T) {
	o, corp := newOffice(t), rightstest.NewRoot("corp")
	own, _ := os.ReadFile(filepath.Join(o.dir, "authority", "ca.crt"))
	o.refuses(own, "trust add -", "own authority")
	o.refuses(corp.Issue("rtu-7").ChainPEM(), "trust add -", "not an authority's")
	o.refuses(corp.ChainPEM(), "trust add - --authority own", "the group's own")
	o.run(corp.ChainPEM(), "trust add -")
	o.refuses(corp.ChainPEM(), "trust add - --authority vendor", "as outside already")
	o.refuses(rightstest.Holder{Chain: corp.Renew(corp).Chain[:1]}.ChainPEM(), "trust add - --authority vendor", "as outside already")
	o.refuses(nil, "trust remove 00", "none of the fingerprints")
	o.refuses(corp.ChainPEM(), "cert revoke --cert -", "only authorities'")
	o.refuses(nil, "cert revoke rtu-7@vendor", "trust list")
	o.refuses(nil, "cert revoke --serial 4G", "hexadecimal")
	o.run(rightstest.NewRoot("next").ChainPEM(), "trust add -")
	o.refuses(nil, "cert revoke --serial 4F2A", "--issuer")

	o.refuses(nil, "role add feeder --match rtu-[ --read a/", "no pattern")
	o.refuses(nil, "role add feeder --match rtu-*@outside --read a/", "no pattern")
	o.refuses(nil, "role add feeder --match rtu-* --write feeder/{name}", "needs a slash")
	o.run(nil, "role add feeder --match rtu-* --read a/")
	o.run(nil, "role add feeder --match rtu-* --read a/")
	o.refuses(nil, "role add feeder --match rtu-* --read b/", "--replace")
	o.refuses(nil, "role remove meter", "no role named")
	for range 2 {
		o.refuses(nil, "role remove feeder", "has not stored it")
	}
}

// OpenSSL's defaults give a device's certificate CA:TRUE, and the group serves it.
func TestRevokingByFileSkipsNoDevice(t *testing.T) {
	o, corp, stolen := newOffice(t), rightstest.NewRoot("corp"), t.TempDir()
	issuing := corp.Issue("issuing", rightstest.AsAuthority)
	plain, odd := issuing.Issue("rtu-7"), issuing.Issue("rtu-8", rightstest.AsAuthority)
	advice := "--serial " + rights.SerialText(odd.Chain[0].SerialNumber)
	o.refuses(append(plain.ChainPEM(), odd.ChainPEM()...), "cert revoke --cert -", advice)
	for i, added := range []struct {
		rightstest.Holder
		cause string
	}{{corp, "only authorities'"}, {plain, "has not stored"}, {issuing, "has not stored"}, {odd, advice}} {
		os.WriteFile(filepath.Join(stolen, fmt.Sprint(i, ".crt")), added.ChainPEM(), 0o600)
		o.refuses(nil, "cert revoke --cert "+stolen, added.cause)
	}
}

func BenchmarkEnrolAFleet(b *testing.B) {
	requests := b.TempDir()
	for i := range 20_000 {
		name := fmt.Sprint("rtu-", i)
		os.WriteFile(filepath.Join(requests, name+".csr"), newRequest(name), 0o644)
	}
	for b.Loop() {
		newOffice(b).run(nil, "cert sign --csr "+requests)
	}
}

func TestNoCertificateInADirectoryIsPassedOver(t *testing.T) {
	o, corp, dir := newOffice(t), rightstest.NewRoot("corp"), t.TempDir()
	os.WriteFile(filepath.Join(dir, "rtu-7.crt"), corp.Issue("rtu-7").ChainPEM(), 0o600)
	os.WriteFile(filepath.Join(dir, "rtu-8.cer"), corp.Issue("rtu-8").Chain[0].Raw, 0o600)
	o.refuses(nil, "cert revoke --cert "+dir, `rtu-8.cer": only *.crt`)
	o.refuses(nil, "trust add "+dir, `rtu-8.cer": only *.crt`)
}
