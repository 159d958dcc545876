package gateway

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var cabinet = rights.Identity{Name: "gw-12", Read: []string{"setpoints/"}, For: []string{"rtu-12-"}}

func newAuthority(t *testing.T) *config.Authority {
	dir := t.TempDir()
	must(config.Init(config.Plan{Dir: dir, Replicas: 1, Hosts: []string{"n1"}, BasePort: 2379}, func(*config.Config) error { return nil }))
	authority := must(config.OpenAuthority(dir))
	must(authority.Issue(cabinet, "10.12.0.1"))
	return authority
}

func TestAWrongCommandLineIsNamed(t *testing.T) {
	authority, some := newAuthority(t), []string{"n1:2379"}
	for words, c := range map[string]Config{
		`--listen: "2379" is not HOST:PORT`:  {Listen: "2379", Endpoints: some},
		`--endpoints: "n1" is not HOST:PORT`: {Listen: "localhost:2379", Endpoints: []string{"n1"}},
		`":2379" has no host`:                {Listen: "localhost:2379", Endpoints: []string{":2379"}},
		"--http":                             {Listen: "localhost:65535", Endpoints: some},
		":2379 is not on loopback":           {Listen: ":2379", Endpoints: some},
		"which is no gateway":                {Listen: ":2379", Endpoints: some, Keys: authority.Keys("client")},
		"a gateway needs the directory":      {Listen: ":2379", Endpoints: some, Keys: authority.Keys("r1")},
	} {
		if err := c.Complete(); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("it should say %s: %v", words, err)
		}
	}
}

func TestDefaultsFollowFromTheKeysAndThePort(t *testing.T) {
	c := Config{Listen: ":2379", Endpoints: []string{"https://n1:2379/", " n1:2379", "[::1]:2389"}, Keys: newAuthority(t).Keys("gw-12")}
	must(0, c.Complete())
	if c.HTTP != ":2381" || !slices.Equal(c.Advertise, []string{"https://10.12.0.1:2379"}) || !slices.Equal(c.Endpoints, []string{"n1:2379", "[::1]:2389"}) {
		t.Errorf("%+v", c)
	}
}

func TestAGatewayFindsItselfAmongThoseThatItAdvertises(t *testing.T) {
	keys := newAuthority(t).Keys("gw-12")
	for _, c := range []struct{ keys, listen, given, want string }{
		{keys, ":2379", "10.11.0.1:2379,10.12.0.1:2379", "https://10.12.0.1:2379,https://10.11.0.1:2379"},
		{keys, ":2389", "10.12.0.1:2379,10.12.0.1:2389", "https://10.12.0.1:2389,https://10.12.0.1:2379"},
		{keys, ":2379", "10.11.0.1:2379,10.12.0.1:443", "https://10.12.0.1:443,https://10.11.0.1:2379"},
		{keys, ":2379", "10.11.0.1:2379", "https://10.12.0.1:2379,https://10.11.0.1:2379"},
		{"", "127.0.0.2:2379", "127.0.0.1:2379,127.0.0.2:2379", "http://127.0.0.2:2379,http://127.0.0.1:2379"},
		{"", ":2379", "a.invalid:2379,127.0.0.1:2379", "http://127.0.0.1:2379,http://a.invalid:2379"},
		{"", ":2379", "a.invalid:2379,b.invalid:2379", "http://a.invalid:2379,http://b.invalid:2379"},
	} {
		settings := Config{Listen: c.listen, Endpoints: []string{"n1:2379"}, Keys: c.keys, InsecureClients: true, Advertise: strings.Split(c.given, ",")}
		if must(0, settings.Complete()); strings.Join(settings.Advertise, ",") != c.want {
			t.Errorf("at %s, %s became %v", c.listen, c.given, settings.Advertise)
		}
	}
}

func TestKeysAreTakenUpWhileItServes(t *testing.T) {
	authority := newAuthority(t)
	dir := authority.Keys("gw-12")
	k := must(openKeyring(dir))
	renewed := must(authority.Issue(cabinet, "10.12.0.1"))
	if must(0, k.review()); k.latest.Load().Generation != renewed.Generation || k.damage() != nil {
		t.Error("a renewal is not used:", k.damage())
	}
	for _, file := range config.GatewayFiles() {
		must(0, os.WriteFile(filepath.Join(dir, file), []byte("rot"), 0o600))
		if must(0, k.review()); k.latest.Load().Generation != renewed.Generation || k.damage() == nil {
			t.Errorf("damage to %s is obeyed, or not reported", file)
		}
	}
	narrowed := cabinet
	narrowed.Read = []string{"setpoints/12/"}
	must(authority.Issue(narrowed, "10.12.0.1"))
	if err := k.review(); err != errOtherRights {
		t.Error("its watches go on under other rights:", err)
	}
}
