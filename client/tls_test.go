package client_test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/userfile/userfiletest"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func TestCertificatesThatAreSavedOnWindowsAreTheSame(t *testing.T) {
	dir := t.TempDir()
	must(config.Init(config.Plan{Dir: dir, Replicas: 1, BasePort: 2379, SecureClients: true}, func(*config.Config) error { return nil }))
	keys := config.ClientKeys(dir)
	want := must(client.LoadTLS(keys+"/ca.crt", keys+"/client.crt", keys+"/client.key"))
	for name, editor := range userfiletest.Editors {
		resaved := func(file string) string {
			path := filepath.Join(dir, file)
			if err := os.WriteFile(path, editor(must(os.ReadFile(filepath.Join(keys, file)))), 0o600); err != nil {
				t.Fatal(err)
			}
			return path
		}
		got, err := client.LoadTLS(resaved("ca.crt"), resaved("client.crt"), resaved("client.key"))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if !got.RootCAs.Equal(want.RootCAs) || !bytes.Equal(must(got.GetClientCertificate(nil)).Leaf.Raw, must(want.GetClientCertificate(nil)).Leaf.Raw) {
			t.Errorf("%s gave other certificates", name)
		}
	}
}

func saved(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryCertificateOfJoinedFilesCounts(t *testing.T) {
	device := rightstest.NewRoot("corp").Issue("rtu-7")
	both, key := x509.NewCertPool(), saved(t, rightstest.KeyPEM(device.Key))
	var files []string
	for _, c := range device.Chain {
		both.AddCert(c)
		files = append(files, string(rightstest.Holder{Chain: []*x509.Certificate{c}}.ChainPEM()))
	}
	for name, joined := range map[string]string{
		"with marks":       "\ufeff" + files[0] + "\ufeff" + files[1],
		"no last newlines": strings.TrimSpace(files[0]) + strings.TrimSpace(files[1]),
		"indented":         strings.ReplaceAll(files[0]+files[1], "\n", "\n  "),
	} {
		chain := saved(t, []byte(joined))
		got, err := client.LoadTLS(chain, chain, key)
		if err != nil || !got.RootCAs.Equal(both) || len(must(got.GetClientCertificate(nil)).Certificate) != 2 {
			t.Errorf("%s: a certificate is missing: %v", name, err)
		}
	}
}

func TestAKeyThatCannotBeUsedIsToldWhy(t *testing.T) {
	chain, secret := saved(t, rightstest.NewRoot("corp").Issue("rtu-7").ChainPEM()), []byte("sixteen bytes...")
	older := map[string]string{"Proc-Type": "4,ENCRYPTED", "DEK-Info": "AES-256-CBC,00"}
	for key, cause := range map[string]string{
		saved(t, pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: secret})):          "passphrase",
		saved(t, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Headers: older, Bytes: secret})): "passphrase",
		saved(t, must(x509.MarshalPKCS8PrivateKey(rightstest.NewKey()))):                                "is not PEM",
		saved(t, rightstest.KeyPEM(rightstest.NewKey())):                                                "does not match",
		"": "only one of the two",
	} {
		if _, err := client.LoadTLS("", chain, key); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("it should say %q, and says %v", cause, err)
		}
	}
}
