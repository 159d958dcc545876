package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/userfile/userfiletest"
	"github.com/keelhaul/keelhaul/internal/config"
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
