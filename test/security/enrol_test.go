package security

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/transport"
)

var feederRole = []string{"role", "add", "feeder", "--match", "rtu-*", "--write", "feeder/{name}/"}

func (g *group) save(content []byte) string {
	path := filepath.Join(g.t.TempDir(), "file")
	os.WriteFile(path, content, 0o600)
	return path
}

// order runs a command in a copy of the directory until the group has stored its list.
func (g *group) order(dir string, args ...string) {
	g.t.Helper()
	eventually(g.t, func(context.Context) error {
		output, err := keelhaul(append(args, "--dir", dir)...)
		return errors.Join(err, says(errors.New(output), "The group has stored"))
	})
}

func (g *group) device(certificates string, key crypto.Signer) *identity {
	return g.identityIn(filepath.Join(g.Dir(), "authority", "ca.crt"), certificates, g.save(rightstest.KeyPEM(key)))
}

func (g *group) outsider(h rightstest.Holder) *identity { return g.device(g.save(h.ChainPEM()), h.Key) }

func (id *identity) putAt(ctx context.Context, seat int, key string) error {
	conn := id.dial(seat, id.tls)
	defer conn.Close()
	return errorOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(key)}))
}

// gets waits until a put through each API succeeds or, given some words, fails with them.
func (id *identity) gets(key, words string) {
	id.t.Helper()
	post := func(ctx context.Context, path, body string) error {
		if err := id.post(ctx, path, body); !strings.Contains(err.Error(), `"revision"`) && !strings.Contains(err.Error(), `"index"`) {
			return err
		}
		return nil
	}
	for name, put := range map[string]func(context.Context) error{
		"etcd's API":       func(ctx context.Context) error { return id.putAt(ctx, 0, key) },
		"our own client":   func(ctx context.Context) error { return errorOf(id.own.Put(ctx, key, nil)) },
		"the command line": func(context.Context) error { return id.command("put", key, "1") },
		"the gateway": func(ctx context.Context) error {
			return post(ctx, "/v3/kv/put", `{"key":"`+base64.StdEncoding.EncodeToString([]byte(key))+`"}`)
		},
		"the HTTP API": func(ctx context.Context) error { return post(ctx, httpapi.Path+"put", `{"key":"`+key+`","value":"1"}`) },
	} {
		eventually(id.t, func(ctx context.Context) error {
			err := put(ctx)
			if words == "" {
				return err
			} else if err == nil {
				id.t.Fatalf("%s took %s", name, key)
			}
			return says(err, words)
		})
	}
}

// turnedAway waits until the first replica has counted one more refusal for a reason, and fails if it serves the identity.
func (id *identity) turnedAway(key, reason string) {
	id.t.Helper()
	series := regexp.MustCompile(`keelhaul_refused_certificates_total{reason="` + reason + `"} \d+`)
	before := string(series.Find(id.page(0, "/metrics")))
	eventually(id.t, func(ctx context.Context) error {
		err := id.putAt(ctx, 0, key)
		if err == nil {
			id.t.Fatal("it is served, and not refused as ", reason)
		} else if now := string(series.Find(id.page(0, "/metrics"))); now == "" || now == before {
			return fmt.Errorf("it is not counted as %s: %w", reason, err)
		}
		return nil
	})
}

func TestAnOutsideAuthoritysDevice(t *testing.T) {
	g, corp, next := startGroup(t, 5, true), rightstest.NewRoot("corp"), rightstest.NewRoot("next")
	office, issuing := g.copyDirectory(), corp.Issue("issuing", rightstest.AsAuthority)
	greedy := issuing.Issue("rtu-7", func(c *x509.Certificate) { c.URIs = []*url.URL{(&rights.Identity{All: true}).URI()} })
	seven, eight, nine := g.outsider(greedy), g.outsider(issuing.Issue("rtu-8")), g.outsider(issuing.Issue("rtu-9"))
	seven.turnedAway("feeder/rtu-7/a", "missing") // It shows none that the replica does not ask for.
	g.order(office, "trust", "add", g.save(corp.ChainPEM()), g.save(next.ChainPEM()))
	seven.turnedAway("feeder/rtu-7/a", "no-role")
	g.order(office, feederRole...)
	seven.gets("feeder/rtu-7/a", "")
	seven.gets("feeder/rtu-70/a", "permission denied")
	refused(t, "for the group's authority", map[string]error{"the list of certificates": seven.post(t.Context(), server.CertificatesPath, "")})

	t.Log("its lease is its own under the next root, and not that of the group's own client by its name")
	renewed, namesake := g.outsider(next.Issue("rtu-7")), g.issue("rtu-7", "--write", "feeder/")
	var lease client.LeaseID
	eventually(t, func(ctx context.Context) error {
		granted, err := seven.etcd.Grant(ctx, 600)
		if err == nil {
			lease = client.LeaseID(granted.ID)
		}
		return err
	})
	must(renewed.own.Do(t.Context(), client.RenewLease(lease)))
	if _, err := namesake.own.Do(t.Context(), client.RenewLease(lease)); !errors.Is(err, client.ErrLeaseNotFound) {
		t.Error("its namesake gets ", err)
	}

	t.Log("it is listed, and revoked by its serial number, its name or its file")
	serial := rights.SerialText(greedy.Chain[0].SerialNumber)
	eventually(t, func(context.Context) error {
		output, _ := keelhaul("cert", "list", "--connected", "--json", "--dir", office)
		return says(errors.New(output), `"name":"rtu-7@outside","serial":"`+serial)
	})
	g.order(office, "cert", "revoke", "--serial", serial)
	seven.gets("feeder/rtu-7/a", revoked)
	g.order(office, "cert", "revoke", "--cert", nine.files[1])
	g.order(office, "cert", "revoke", "rtu-8@outside")
	g.shutOut(eight, 0, 4)
	g.order(office, "cert", "readmit", "rtu-8@outside")

	t.Log("all of that outlives every data directory and every mark, though nobody has copied a file")
	var restarts []func()
	for seat := range 5 {
		r := g.Replica(seat)
		eventually(t, func(context.Context) error {
			list, err := rights.OpenRevocations(r.KeptRevocations()[0], r.AuthorityKey)
			if err == nil && list.Below[rights.BarLine("rtu-8@outside")] < 2 {
				err = errors.New("the list is not kept beside the keys")
			}
			return err
		})
		restarts = append(restarts, g.Kill(seat))
		for _, path := range append(must(filepath.Glob(r.Mark+"*")), r.DataDir) {
			os.RemoveAll(path)
		}
	}
	for _, restart := range restarts {
		restart()
	}
	g.shutOut(seven, 0, 1, 2, 3, 4)
	g.shutOut(nine, 0)
	eight.gets("feeder/rtu-8/a", "")

	t.Log("when the old root goes, its clients' watches end, and their sessions cannot be resumed")
	eight.tls = eight.tls.Clone()
	eight.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	var watch pb.Watch_WatchClient
	eventually(t, func(context.Context) (err error) {
		if watch, err = pb.NewWatchClient(g.dial(0, eight.tls)).Watch(ctx); err != nil {
			return err
		}
		watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("feeder/rtu-8/a")}}})
		return errorOf(watch.Recv())
	})
	g.order(office, "trust", "remove", fmt.Sprintf("%x", sha256.Sum256(corp.Chain[0].Raw)))
	if _, err := watch.Recv(); err == nil || ctx.Err() != nil {
		t.Error("the watch goes on: ", err)
	}
	eight.turnedAway("feeder/rtu-8/a", "untrusted")
	renewed.gets("feeder/rtu-7/a", "")
}

func TestAnOutsideAuthorityMakesNoPeer(t *testing.T) {
	g, corp := startGroup(t, 3, true), rightstest.NewRoot("corp")
	g.order(g.Dir(), "trust", "add", g.save(corp.ChainPEM()))
	g.order(g.Dir(), "role", "add", "anybody", "--match", "*", "--write-all-keys")
	model := g.Replica(1).PeerCertificate.Leaf
	forged := corp.Issue(model.Subject.CommonName, func(c *x509.Certificate) {
		c.URIs, c.DNSNames, c.ExtKeyUsage = model.URIs, model.DNSNames, model.ExtKeyUsage
	})
	for address, name := range map[string]string{g.Replica(0).Listen.Peer: transport.CertificateName(0), g.Replica(0).Listen.Client: "localhost"} {
		security := &tls.Config{RootCAs: g.Replica(0).Authority, ServerName: name, NextProtos: []string{format.Link("control"), "h2"}}
		security.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{forged.Chain[0].Raw}, PrivateKey: forged.Key}, nil
		}
		eventually(t, func(context.Context) error {
			conn, err := tls.Dial("tcp", address, security)
			if err != nil {
				return err
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(patience))
			return says(errorOf(conn.Read(make([]byte, 1))), "bad certificate")
		})
	}
}

func TestDevicesKeepTheirKeys(t *testing.T) {
	g, requests := startGroup(t, 1, true), t.TempDir()
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	keys := map[string]crypto.Signer{"rtu-rsa": must(rsa.GenerateKey(rand.Reader, 2048)), "rtu-ecdsa": rightstest.NewKey(), "rtu-ed25519": edwards}
	for name, key := range keys {
		os.WriteFile(filepath.Join(requests, name+".csr"), rightstest.RequestPEM(name, key), 0o644)
	}
	signed := func(name string) *identity {
		return g.device(filepath.Join(g.Dir(), "signed", name+".crt"), keys[name])
	}
	g.order(g.Dir(), feederRole...)
	g.cert("sign", "--csr", requests, "--ttl", "1s")
	brief := signed("rtu-rsa")
	eventually(t, func(ctx context.Context) error {
		brief.putAt(ctx, 0, "feeder/rtu-rsa/a")
		log, _ := os.ReadFile(filepath.Join(g.logs, "r1.log"))
		if !regexp.MustCompile(`event=refused-certificate detail=expired .* name=rtu-rsa serial=[0-9A-F]+`).Match(log) {
			return fmt.Errorf("the log has no refusal: %s", log)
		}
		return nil
	})
	brief.turnedAway("feeder/rtu-rsa/a", "expired")

	g.cert("sign", "--csr", requests)
	for name := range keys {
		device := signed(name)
		eventually(t, func(ctx context.Context) error { return device.putAt(ctx, 0, "feeder/"+name+"/a") })
	}
	g.order(g.Dir(), "cert", "revoke", "rtu-rsa", "rtu-ecdsa")
	g.order(g.Dir(), "cert", "revoke", "--serial", fmt.Sprintf("%#x", signed("rtu-ed25519").tls.Certificates[0].Leaf.SerialNumber))
	for name := range keys {
		signed(name).turnedAway("feeder/"+name+"/a", "revoked")
	}
}

func TestACertificateThatWasSignedByHandIsRevoked(t *testing.T) {
	g := startGroup(t, 1, true)
	pair := must(tls.LoadX509KeyPair(g.Dir()+"/authority/ca.crt", g.Dir()+"/authority/ca.key"))
	authority := rightstest.Holder{Key: pair.PrivateKey.(crypto.Signer), Chain: []*x509.Certificate{pair.Leaf}}
	device := g.outsider(authority.Issue("meter", func(c *x509.Certificate) { c.URIs = []*url.URL{(&rights.Identity{Write: []string{"m/"}}).URI()} }))
	eventually(t, func(ctx context.Context) error { return device.putAt(ctx, 0, "m/x") })
	if output, err := keelhaul("cert", "revoke", "meter", "--dir", g.Dir()); err == nil || !strings.Contains(output, "--unrecorded") {
		t.Error("a name that may be mistyped gets: ", output)
	}
	g.order(g.Dir(), "cert", "revoke", "meter", "--unrecorded")
	g.shutOut(device, 0)
}

func TestARevocationSaysWhatItHasDone(t *testing.T) {
	g, corp, stolen := startGroup(t, 1, true), rightstest.NewRoot("corp"), t.TempDir()
	g.order(g.Dir(), "trust", "add", g.save(corp.ChainPEM()))
	g.order(g.Dir(), feederRole...)
	seven := corp.Issue("rtu-7")
	os.WriteFile(filepath.Join(stolen, "rtu-7.crt"), seven.ChainPEM(), 0o600)
	os.WriteFile(filepath.Join(stolen, "rtu-7.key"), rightstest.KeyPEM(seven.Key), 0o600)
	for _, c := range []struct {
		args  []string
		fails bool
		words []string
	}{
		{[]string{"--cert", stolen}, false, []string{`Revoked "rtu-7", serial number ` + rights.SerialText(seven.Chain[0].SerialNumber), `Left out "CN=corp"`, "rtu-7.key"}},
		{[]string{"rtu-8@outside", "RTU-9@outside"}, true, []string{"Revoked every certificate of rtu-8@outside", "no role matches RTU-9@outside,"}},
		{[]string{"RTU-9@outside", "--unrecorded"}, false, []string{"Revoked every certificate of RTU-9@outside"}},
	} {
		eventually(t, func(context.Context) error {
			output, err := keelhaul(append([]string{"cert", "revoke", "--dir", g.Dir()}, c.args...)...)
			if (err != nil) != c.fails || slices.ContainsFunc(c.words, func(words string) bool { return !strings.Contains(output, words) }) {
				return errors.Join(err, fmt.Errorf("%v gives: %s", c.args, output))
			}
			return nil
		})
	}
	g.outsider(corp.Issue("rtu-8")).turnedAway("feeder/rtu-8/a", "revoked")
}
