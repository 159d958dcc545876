package mirror

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// A mirror that is not told its authority signs nothing, just as a forger cannot.
func TestARestoreRefusesAMirrorThatIsNotSigned(t *testing.T) {
	slow.Test(t)
	binary := must(cluster.Build(t.TempDir()))
	north, stranger := start(t, cluster.Options{Binary: binary, Replicas: 1}), start(t, cluster.Options{Binary: binary, Replicas: 1})
	north.run("put", "k", "v")
	mirrorBy := func(flags ...string) string {
		files := t.TempDir()
		running := north.as(north.Dir(), "client", append([]string{"mirror", files}, flags...)...)
		running.Env = append(running.Env, "SSL_CERT_FILE="+filepath.Join(north.Dir(), "keys", "client", "ca.crt"))
		must(0, running.Start())
		defer running.Wait()
		defer running.Process.Kill()
		north.run("restore", files, "--check", "--signed=false")
		return files
	}
	signed, unsigned := mirrorBy(), mirrorBy("--cacert=")
	for _, command := range [][]string{{"--check"}, {"--replace"}, {"--prefix", "k", "--replace"}} {
		if output, err := north.try(append([]string{"restore", unsigned}, command...)...); err == nil || !strings.Contains(output, "forged") {
			t.Errorf("%q: %v: %s", command, err, output)
		}
	}
	north.run("restore", signed, "--replace")
	north.run("restore", unsigned, "--replace", "--signed=false")
	if output, _ := stranger.try("audit", "k", "--from", unsigned); !strings.Contains(output, "forged") {
		t.Error(output)
	}
	stranger.run("restore", unsigned)
}
