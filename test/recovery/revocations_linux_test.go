package recovery

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// shutsOut fails if the site ever serves a client of another's directory, before it says that the client is revoked.
func (s site) shutsOut(issuer site, name string) {
	s.t.Helper()
	keys := filepath.Join(issuer.Dir(), "keys", name, "client")
	s.await(name+" is refused", func(context.Context) bool {
		output, err := s.command("get", "k", "--cert", keys+".crt", "--key", keys+".key").CombinedOutput()
		if err == nil {
			s.t.Fatalf("%s reads %s", name, output)
		}
		return strings.Contains(string(output), "revoked")
	})
}

func TestABackupTakesItsRevocationsToTheReserve(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1, TLS: true})
	north.run("cert", "issue", "thief", "--all", "--dir", north.Dir())
	north.run("cert", "revoke", "thief", "--dir", north.Dir())
	north.run("backup", file)
	north.powerOff()
	south.run("restore", file, "--take-over")
	south.shutsOut(north, "thief")
}

func TestAReserveWaitsForRevocationsThatACopyLacks(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1, TLS: true})
	earlier, opened := file+".earlier", must(os.Open(file))
	defer opened.Close()
	must(backup.Save(earlier, func(yield func(*pb.Page, error) bool) {
		for page, err := range backup.Read(opened) {
			must(0, err)
			if page.HasRevocations = false; !yield(page, nil) {
				return
			}
		}
	}))
	south.refuses("no key was changed", "restore", earlier, "--take-over")
	south.waits(file)
	south.run("restore", earlier, "--take-over", "--ignore-missing-revocations")
	south.stock(south.Endpoints()...).reads("kept")
	north.run("restore", earlier, "--replace")
}
