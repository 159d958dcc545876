package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// inGroup runs a command on a group's directory. No replica runs, so revoking one writes a list and then fails.
func inGroup(dir string, args ...string) error {
	root := rootCommand()
	root.SetArgs(append(args, "--dir", dir))
	root.SetOut(io.Discard)
	return root.Execute()
}

func TestRenewalOfAReplicaNamesEveryFileThatItsMachineNeeds(t *testing.T) {
	for _, revoke := range []bool{false, true} {
		dir, machine := filepath.Join(t.TempDir(), "group"), t.TempDir()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		must(inGroup(dir, "init", "--replicas=1", "--secure-clients", "--base-port=2"))
		must(inGroup(dir, "cert", "issue", "feeder", "--all"))
		must(os.CopyFS(machine, os.DirFS(dir)))
		if revoke {
			authority, err := config.OpenAuthority(dir)
			must(err)
			_, err = authority.Revoke(map[string]uint64{"feeder": 2})
			must(err)
		}
		root, out := rootCommand(), new(strings.Builder)
		root.SetArgs([]string{"cert", "renew", "r1", "--dir", dir})
		root.SetOut(out)
		must(root.Execute())

		_, advice, _ := strings.Cut(strings.ReplaceAll(out.String(), dir, ""), "Copy ")
		for _, name := range []string{"peer.crt", "peer.key", "server.crt", "server.key", "spare", "revoked"} {
			if strings.Contains(advice, strings.TrimSuffix(name, filepath.Ext(name))) {
				content, err := os.ReadFile(filepath.Join(dir, "keys", "r1", name))
				must(errors.Join(err, os.WriteFile(filepath.Join(machine, "keys", "r1", name), content, 0o600)))
			}
		}
		damage := func() []config.Damage {
			c, err := config.Load(config.Path(machine, 0))
			must(err)
			return c.Damage
		}
		if found := damage(); len(found) > 0 {
			t.Fatal(advice, found)
		}
		if revoke {
			if must(os.Remove(filepath.Join(machine, "keys", "r1", "revoked"))); len(damage()) != 1 {
				t.Error("a list that is lost gives", damage())
			}
		}
	}
}

// The other copy's clock was a year ahead when it issued the certificate that has leaked.
func TestAReplicasRevocationDependsOnNoClock(t *testing.T) {
	for _, args := range [][]string{{"r1", "--old"}, {"r1"}} {
		t.Run(fmt.Sprint(args), func(t *testing.T) {
			t.Parallel()
			dir, name, old := filepath.Join(t.TempDir(), "group"), args[0], len(args) > 1
			if err := errors.Join(
				inGroup(dir, "init", "--replicas=1", "--secure-clients", "--base-port=2"),
				inGroup(dir, "cert", "renew", name),
			); err != nil {
				t.Fatal(err)
			}
			authority, _ := config.OpenAuthority(dir)
			latest := func() *rights.Identity { return new(authority.Replica(0)) }
			kept := latest()
			leaked := &rights.Identity{Name: kept.Name, Generation: new(rights.Revocations).Next(kept, time.Now().AddDate(1, 0, 0))}
			inGroup(dir, append([]string{"cert", "revoke"}, args...)...)
			list, err := authority.Revocations()
			if err != nil || !list.Revokes(leaked) || list.Revokes(kept) == old {
				t.Fatalf("the leaked one is revoked: %t; the latest: %t; %v", list.Revokes(leaked), list.Revokes(kept), err)
			}
			if err := inGroup(dir, "cert", "renew", name); err != nil || list.Revokes(latest()) {
				t.Errorf("the next is revoked already: %v", err)
			}
		})
	}
}
