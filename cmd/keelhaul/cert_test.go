package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// inGroup runs a command on a group's directory. No replica runs, so revoke signs a list and then fails.
func inGroup(dir string, args ...string) error {
	root := rootCommand()
	root.SetArgs(append(args, "--dir", dir))
	root.SetOut(io.Discard)
	return root.Execute()
}

func TestRevocationsSideBySideAndFromAnOlderCopyAllCount(t *testing.T) {
	dir, older := filepath.Join(t.TempDir(), "group"), t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// Nothing listens on ports this low.
	must(inGroup(dir, "init", "--replicas=1", "--secure-clients", "--base-port=2"))
	const clients = 8
	for i := range clients {
		must(inGroup(dir, "cert", "issue", fmt.Sprint("feeder-", i), "--all"))
	}
	must(os.CopyFS(older, os.DirFS(dir)))
	must(inGroup(dir, "cert", "renew", "feeder-0"))
	var commands sync.WaitGroup
	for i := range clients {
		commands.Go(func() { inGroup(older, "cert", "revoke", fmt.Sprint("feeder-", i)) })
	}
	commands.Wait()

	issuer, err := config.OpenAuthority(dir)
	must(err)
	revoker, err := config.OpenAuthority(older)
	must(err)
	list, err := revoker.Revocations()
	must(err)
	for i := range clients {
		if id, err := issuer.Client(fmt.Sprint("feeder-", i)); err != nil || !list.Revokes(&id) {
			t.Errorf("%s is not revoked: %v", id.Name, err)
		}
	}
}

func TestRevokingOldCertificatesCoversThoseOfAnotherCopy(t *testing.T) {
	dir, older := filepath.Join(t.TempDir(), "group"), t.TempDir()
	if err := errors.Join(
		inGroup(dir, "init", "--replicas=1", "--secure-clients", "--base-port=2"),
		inGroup(dir, "cert", "issue", "feeder", "--all"),
		os.CopyFS(older, os.DirFS(dir)),
		inGroup(dir, "cert", "renew", "feeder"),
	); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Millisecond)
	inGroup(older, "cert", "renew", "feeder")
	inGroup(older, "cert", "revoke", "feeder", "--old")

	issuer, _ := config.OpenAuthority(dir)
	revoker, _ := config.OpenAuthority(older)
	leaked, _ := issuer.Client("feeder")
	latest, _ := revoker.Client("feeder")
	if list, err := revoker.Revocations(); err != nil || !list.Revokes(&leaked) || list.Revokes(&latest) {
		t.Errorf("generation %d is to be revoked, and %d is not: %+v, %v", leaked.Generation, latest.Generation, list.Below, err)
	}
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
			inGroup(dir, "cert", "revoke", "feeder")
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
func TestRevocationDependsOnNoClock(t *testing.T) {
	for _, args := range [][]string{{"feeder", "--old"}, {"feeder"}, {"r1", "--old"}, {"r1"}} {
		t.Run(fmt.Sprint(args), func(t *testing.T) {
			t.Parallel()
			dir, name, old := filepath.Join(t.TempDir(), "group"), args[0], len(args) > 1
			if err := errors.Join(
				inGroup(dir, "init", "--replicas=1", "--secure-clients", "--base-port=2"),
				inGroup(dir, "cert", "issue", "feeder", "--all"),
				inGroup(dir, "cert", "renew", name),
			); err != nil {
				t.Fatal(err)
			}
			authority, _ := config.OpenAuthority(dir)
			latest := func() *rights.Identity {
				if id, err := authority.Client(name); err == nil {
					return &id
				}
				return new(authority.Replica(0))
			}
			kept := latest()
			leaked := &rights.Identity{Name: kept.Name, Generation: new(rights.Revocations).Next(kept, time.Now().AddDate(1, 0, 0))}
			inGroup(dir, append([]string{"cert", "revoke"}, args...)...)
			list, err := authority.Revocations()
			if err != nil || !list.Revokes(leaked) || list.Revokes(kept) == old {
				t.Fatalf("the leaked one is revoked: %t; the latest: %t; %v", list.Revokes(leaked), list.Revokes(kept), err)
			}
			if name == "feeder" {
				_, err = authority.Issue(*kept) // The command would wait for the group to have the list.
			} else {
				err = inGroup(dir, "cert", "renew", name)
			}
			if err != nil || list.Revokes(latest()) {
				t.Errorf("the next is revoked already: %v", err)
			}
		})
	}
}
