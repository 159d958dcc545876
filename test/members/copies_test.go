package members

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAnOldCopyOfTheDirectoryLearnsWhatItNeeds(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 3, TLS: true})
	// says ignores the exit status, since several of these commands are to fail.
	says := func(t *testing.T, want string, args ...string) {
		t.Helper()
		if output, err := exec.Command(binary, args...).CombinedOutput(); !strings.Contains(string(output), want) {
			t.Errorf("%v should say %q: %v\n%s", args, want, err, output)
		}
	}
	says(t, "f8 may", "cert", "issue", "f8", "--all", "--dir", g.Dir())
	var copies [4]string
	for i := range copies {
		copies[i] = t.TempDir()
		must(0, exec.Command("sh", "-c", `cd "$0" && cp -r authority keys *.toml "$1"`, g.Dir(), copies[i]).Run())
	}
	g.add(3)
	g.eventually(func() error { return exec.Command(binary, "cert", "revoke", "f8", "--dir", g.Dir()).Run() })

	t.Run("go-on", func(t *testing.T) {
		if output, _ := exec.Command(binary, "go-on", "--dead", "r4", "--dir", copies[0]).CombinedOutput(); strings.Contains(string(output), "has no replica") {
			t.Error(string(output))
		}
	})
	t.Run("init", func(t *testing.T) {
		var next string
		for output := "No replica answered"; strings.Contains(output, "No replica answered"); g.settle() {
			next = t.TempDir()
			output = string(must(exec.Command(binary, "init", "--replicas", "1", "--authority", copies[1], "--dir", next).Output()))
		}
		says(t, "revoked", "cert", "list", "--dir", next)
	})
	t.Run("add", func(t *testing.T) {
		says(t, "The voters are", "member", "add", "r4", "--dir", copies[2])
		c, err := config.Load(config.Path(copies[2], 3))
		if err != nil || len(c.Damage) > 0 || c.Tenure != must(config.Load(config.Path(g.Dir(), 3))).Tenure {
			t.Error("it has not made the files of r4: ", err)
		}
	})
	t.Run("revoke", func(t *testing.T) { says(t, "\nr4", "cert", "revoke", "r3", "--dir", copies[3]) })
}
