package members

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAMoveOfAnAddedMemberThatOthersWouldMissIsRefused(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 2})
	g.add(2)
	renew := func() ([]byte, error) {
		return exec.Command(binary, "cert", "renew", "r3", "--dir", g.Dir()).CombinedOutput()
	}
	must(renew())
	g.Kill(2)
	path := config.Path(g.Dir(), 2)
	from := must(config.Load(path)).Current(2).Peer
	text := strings.ReplaceAll(string(must(os.ReadFile(path))), from, "127.0.0.9:1") + "\n"
	must(0, os.WriteFile(path, []byte(text), 0o644))
	if output, err := renew(); err == nil || !strings.Contains(string(output), "r1, r2 would look for it") {
		t.Fatalf("%v: %s", err, output)
	}
	for seat := range 2 {
		path := config.Path(g.Dir(), seat)
		must(0, os.WriteFile(path, append(must(os.ReadFile(path)), text[strings.LastIndex(text, "[[replicas]]"):]...), 0o644))
	}
	must(renew())
}
