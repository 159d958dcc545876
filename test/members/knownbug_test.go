package members

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestKnownBugADeadGroupPassesOnNoRevocationsOfAnotherCopy(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 1, TLS: true})
	run := func(dir string, args ...string) error {
		return exec.Command(binary, append(args, "--dir", dir)...).Run()
	}
	must(0, run(g.Dir(), "cert", "issue", "thief", "--all"))
	other, heir := g.moveAway(0), filepath.Join(t.TempDir(), "north2")
	g.eventually(func() error { return run(other, "cert", "revoke", "thief") })
	g.Kill(0)
	must(0, run(heir, "init", "--replicas", "1", "--authority", g.Dir()))
	var wrong error
	if !must(must(config.OpenAuthority(heir)).Revocations()).Covers(must(must(config.OpenAuthority(other)).Revocations())) {
		wrong = errors.New("the new group lets the revoked client in")
	}
	knownbug.Shows(t, wrong)
}

func TestKnownBugEditingTheConfigurationsDoesNotMoveAnAddedMember(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 2})
	g.add(2)
	from, to := must(config.Load(config.Path(g.Dir(), 0))).Current(2).Peer, "127.0.0.9:1"
	for _, seat := range g.voters {
		g.Kill(seat)
		path := config.Path(g.Dir(), seat)
		must(0, os.WriteFile(path, []byte(strings.ReplaceAll(string(must(os.ReadFile(path))), from, to)+"\n"), 0o644))
	}
	var wrong error
	if must(config.Load(config.Path(g.Dir(), 0))).Current(2).Peer == from && from != "" {
		wrong = errors.New("r1 still looks for r3 at its old address")
	}
	knownbug.Shows(t, wrong)
}
