package security

import (
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func TestNoCertificateIsIssuedThatAFailedRevocationWouldWithdraw(t *testing.T) {
	g := startGroup(t, 2, true)
	g.issue("meter", "--write", "m/")
	restart := g.Kill(1)
	if output, err := keelhaul("cert", "--dir", g.Dir(), "revoke", "meter"); err == nil {
		t.Fatal("it succeeded in an outage:", output)
	}
	if output, err := keelhaul("cert", "--dir", g.Dir(), "renew", "meter"); err == nil {
		t.Fatal("it is renewed:", output)
	}
	g.cert("issue", "other", "--write", "o/")
	restart()
	g.awaitServing()
	g.revokeIn(g.Dir(), "meter")
	meter := g.issue("meter", "--write", "m/")
	g.revokeIn(g.Dir(), "other") // which has the directory learn all that any replica obeys
	authority := must(config.OpenAuthority(g.Dir()))
	if must(authority.Revocations()).Revokes(new(must(authority.Client("meter")))) || len(must(authority.Unfinished()).Below) > 0 {
		t.Error("the new certificate is withdrawn, or may yet be")
	}
	must(meter.own.Put(t.Context(), "m/1", nil))
}

func TestRevokingWhatMayLieAboveATrustedIntermediateNamesThat(t *testing.T) {
	g := startGroup(t, 1, true)
	corp := rightstest.NewRoot("corp")
	policy := corp.Issue("policy", rightstest.AsAuthority)
	issuing := policy.Issue("issuing", rightstest.AsAuthority)
	file := func(raw []byte) string {
		path := filepath.Join(t.TempDir(), "one.crt")
		must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: raw}), 0o600))
		return path
	}
	g.order(g.Dir(), "trust", "add", file(issuing.Chain[0].Raw))
	g.order(g.Dir(), "cert", "revoke", "--serial", "7", "--issuer", file(issuing.Chain[0].Raw))
	output, err := keelhaul("cert", "--dir", g.Dir(), "revoke", "--serial", rights.SerialText(policy.Chain[0].SerialNumber), "--issuer", file(corp.Chain[0].Raw))
	if err == nil || says(errors.New(output), "keelhaul trust remove") != nil {
		t.Error(err, output)
	}
}
