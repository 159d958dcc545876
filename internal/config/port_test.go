package config

import (
	"path/filepath"
	"testing"
)

func TestEverySeatCanHaveTheSamePorts(t *testing.T) {
	plan := Plan{Dir: filepath.Join(t.TempDir(), "north"), Replicas: 3, Hosts: []string{"a", "b", "a"}, BasePort: 2379, Port: 7000}
	format := func(*Config) error { return nil }
	if _, err := Init(plan, format); err == nil {
		t.Fatal("two replicas share their ports")
	}
	plan.Hosts[2] = "c"
	configs, err := Init(plan, format)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := configs[2].own().Addresses, (Addresses{Client: "c:7000", Peer: "c:7001", HTTP: "c:7002"}); got != want {
		t.Errorf("r3 has %v", got)
	}
	authority, err := OpenAuthority(plan.Dir)
	if err != nil {
		t.Fatal(err)
	}
	if member, err := authority.Newcomer(5, "d", 0); err != nil || member.Client != "d:7000" {
		t.Errorf("a new member has %v: %v", member.Client, err)
	}
}
