package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func noFormat(*Config) error { return nil }

func mustInit(t testing.TB, plan Plan) (string, []*Config) {
	t.Helper()
	plan.Dir, plan.BasePort = t.TempDir(), 2379
	configs, err := Init(plan, noFormat)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Dir, configs
}

func TestReplicaMovesWithItsConfigurationAndKeys(t *testing.T) {
	dir, configs := mustInit(t, Plan{Replicas: 9})
	moved := t.TempDir()
	if err := errors.Join(os.Rename(Path(dir, 2), Path(moved, 2)), os.CopyFS(moved+"/keys/r3", os.DirFS(dir+"/keys/r3"))); err != nil {
		t.Fatal(err)
	}
	c, err := Load(Path(moved, 2))
	if err != nil {
		t.Fatal(err)
	}
	if c.Seat != 2 || c.DataDir != moved+"/r3" || c.Mark != moved+"/r3.mark" || c.Quota != 8<<30 || c.GiveUpAfter != 0 ||
		c.Listen != (Addresses{Client: "127.0.0.1:2399", Peer: "127.0.0.1:2400", HTTP: "127.0.0.1:2401"}) || c.ServerTLS() != nil {
		t.Fatalf("%+v", c)
	}
	if c.Secret != configs[0].Secret || c.Secret == [32]byte{} || c.Binding() == configs[0].Binding() {
		t.Fatal("replicas must share the secret, and not the binding")
	}
}

func TestClientsNeedTLSOffLoopback(t *testing.T) {
	for _, insecure := range []bool{false, true} {
		dir, configs := mustInit(t, Plan{Replicas: 3, Hosts: []string{"10.0.0.1", "substation-2", "2001:db8::3"}, InsecureClients: insecure})
		for _, c := range configs {
			host, _ := hostOf(c.Replicas[c.Seat].Client)
			if (c.ServerTLS() == nil) != insecure || strings.HasPrefix(c.ClientURL(0), "http:") != insecure || c.ServerCertificate.Leaf.VerifyHostname(host) != nil {
				t.Fatalf("insecure %v: %s", insecure, c.Name)
			}
		}
		if _, err := loadPair(ClientKeys(dir), "client"); (err != nil) != insecure {
			t.Fatal(err)
		}
	}
}

func TestInitRefusesAndCleansUp(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	if _, err := Init(Plan{Dir: dir, Replicas: 3, BasePort: 1}, noFormat); !errors.Is(err, ErrExists) {
		t.Fatal(err)
	}
	if _, err := Load(Path(dir, 0)); err != nil {
		t.Fatal(err)
	}
	for i, plan := range []Plan{
		{Replicas: 13, BasePort: 1}, {Replicas: -1, BasePort: 1}, {Replicas: 9, BasePort: 65500},
		{Replicas: 3, BasePort: 1, Hosts: []string{"a", "b"}}, {Replicas: 1, BasePort: 1, Hosts: []string{"a:80"}},
		{Replicas: 3, BasePort: 1},
	} {
		plan.Dir = t.TempDir()
		_, err := Init(plan, func(*Config) error { return os.ErrInvalid })
		if left, _ := os.ReadDir(plan.Dir); err == nil || len(left) > 0 || errors.Is(err, os.ErrInvalid) != (i == 5) {
			t.Fatalf("%+v: %v, and left %v", plan, err, left)
		}
	}
}

func TestMistakesAreExplained(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	stranger, _ := mustInit(t, Plan{Replicas: 3})
	text, _ := os.ReadFile(Path(dir, 0))
	for _, mistake := range [][3]string{
		{"quota =", "quote =", `no setting "quote"`},
		{`"8GiB"`, `"8"`, "must be a size"},
		{`"8GiB"`, `8GiB`, "line "},
		{`"never"`, `"15"`, "must be a duration"},
		{`name = "r1"`, `name = "r4"`, "one of r1 to r3"},
		{`"r1.mark"`, `"r1/mark"`, "outside the data directory"},
		{`"keys/r1"`, `"keys/r2"`, "is not r1's"},
		{`"keys/r1"`, `"keys/r7"`, "copy keys/r1"},
		{`"keys/r1"`, `"` + stranger + `/keys/r1"`, "another group"},
		{":2390", ":2400", "already taken"},
		{":2390", "", "host:port"},
	} {
		path := filepath.Join(dir, "edited.toml")
		if err := os.WriteFile(path, []byte(strings.Replace(string(text), mistake[0], mistake[1], 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), mistake[2]) {
			t.Errorf("%q: %v", mistake, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	dir, _ := mustInit(f, Plan{Replicas: 1})
	text, _ := os.ReadFile(Path(dir, 0))
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := parse(text, "/"); err == nil && c.Replicas[c.Seat].Name != c.Name {
			t.Fatalf("%+v", c)
		}
	})
}
