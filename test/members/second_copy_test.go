package members

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func runIn(dir, line string) error {
	if output, err := exec.Command(binary, append(strings.Fields(line), "--dir", dir)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%.500q", line, err, output)
	}
	return nil
}

func TestASecondCopyHandsOutNoKeysOfASeatsFormerHolder(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3})
	listed, other := g.moveAway(0, 1, 2), g.moveAway(0, 1, 2)
	g.remove(2)
	g.wipe(2)
	g.add(2)
	must(0, runIn(listed, "member list"))
	if err := runIn(listed, "bundle r3"); !strings.Contains(fmt.Sprint(err), "has been removed") {
		t.Error("a bundle of the former holder ends with", err)
	}
	must(0, runIn(other, "cert renew r3"))
	if got, want := must(config.Load(config.Path(other, 2))).Tenure, must(config.Load(config.Path(g.Dir(), 2))).Tenure; got != want {
		t.Errorf("the renewed keys are of tenure %q, and the member's is %q", got, want)
	}
	must(0, runIn(other, "bundle r3"))
}

func TestASecondCopyAddsNoMemberWhoseKeysAreRevoked(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3, TLS: true})
	other := g.moveAway(0, 1, 2)
	g.Kill(2)
	g.eventually(func() error { return runIn(g.Dir(), "cert revoke r3") })
	g.member("evict r3")
	add := exec.Command(binary, "member", "add", "r3", "--dir", other)
	must(0, add.Start())
	defer add.Wait()
	defer add.Process.Kill()
	g.eventually(func() error {
		if c, err := config.Load(config.Path(other, 2)); err != nil || c.Tenure == "" {
			return errors.Join(errors.New("it has no new keys"), err)
		}
		return nil
	})
	if must(must(config.OpenAuthority(g.Dir())).Revocations()).Revokes(new(must(config.OpenAuthority(other)).Replica(2))) {
		t.Error("the newcomer's keys are revoked already")
	}
}
