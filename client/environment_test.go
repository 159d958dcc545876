package client

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
)

func TestEachSettingFallsBackOnItsOwnVariable(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("KEELHAUL_ENDPOINTS", "")
	t.Setenv("KEELHAUL_GROUP", "1f")
	t.Setenv("KEELHAUL_MEMBERS_FILE", "members")
	t.Setenv("KEELHAUL_CACERT", "missing.crt")
	endpoints := []string{"replica:2379"}
	if _, err := New(Config{Endpoints: endpoints}); !errors.Is(err, fs.ErrNotExist) {
		t.Error("the authority is not read:", err)
	}
	for group, config := range map[uint64]Config{0x1f: {TLS: new(tls.Config)}, 0x2e: {TLS: new(tls.Config), Group: "2e"}, 0: {NoEnvironment: true}} {
		config.Endpoints = endpoints
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		if c.Group() != group || filepath.IsAbs(c.config.MembersFile) == config.NoEnvironment {
			t.Errorf("group %x, not %x, with members in %q", c.Group(), group, c.config.MembersFile)
		}
		c.Close()
	}
}
