package recovery

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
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
	earlier := withoutList(file)
	south.refuses("no key was changed", "restore", earlier, "--take-over")
	south.waits(file)
	south.run("restore", earlier, "--take-over", "--ignore-missing-revocations")
	south.stock(south.Endpoints()...).reads("kept")
	north.run("restore", earlier, "--replace")
	start(t, cluster.Options{Replicas: 1, TLS: true, Authority: north.Dir()}).refuses("no key was changed", "restore", earlier)
	start(t, cluster.Options{Replicas: 1, TLS: true}).run("restore", earlier)
}

func TestTheReservesDirectoryKnowsTheFleetAfterATakeover(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1, TLS: true})
	office := north.office()
	for _, line := range []string{"issue thief --all", "issue rtu --read a", "renew rtu --read b", "renew client", "revoke thief"} {
		north.run(append(strings.Fields("cert "+line), "--dir", office)...)
	}
	north.run("backup", file)
	south.run("restore", file, "--take-over")
	south.run("retire", "--dir", office, "--for", south.Dir())
	south.says(`(?m)^rtu +2 +read "b".*\nthief +revoked`, "cert", "list", "--dir", south.Dir())
	south.says(`rtu may read "b"`, "cert", "renew", "rtu", "--dir", south.Dir())
	south.run("cert", "revoke", "client", "--old", "--dir", south.Dir()) // which must spare the key that south has
	south.says("restored a backup of .*\n  may have lost: writes after", "epochs")
}

// says tries again while the command fails or lacks a pattern, since a busy replica may miss a brief question.
func (s site) says(pattern string, args ...string) {
	s.t.Helper()
	s.await("keelhaul "+strings.Join(args, " ")+" says "+pattern, func(context.Context) bool {
		output, err := s.command(args...).CombinedOutput()
		return err == nil && regexp.MustCompile(pattern).Match(output)
	})
}

func TestATakeoverDoesNotShutItselfOut(t *testing.T) {
	north, south, file := sites(t, cluster.Options{Replicas: 1, TLS: true})
	north.run("cert", "renew", "client", "--dir", north.Dir())
	north.run("cert", "revoke", "client", "--old", "--dir", north.Dir())
	north.run("backup", file+".later")
	south.refuses("revokes the certificate in --cert", "restore", file+".later", "--take-over")
	south.waits(file)
	north.run("restore", file+".later", "--take-over", endpointsOf(south))
}

// withoutList copies a backup as a program that knew of no revocations would have written it.
func withoutList(file string) string {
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
	return earlier
}

func TestKnownBugAnEarlierBackupOfASpareGoesBackWithoutItsRevocations(t *testing.T) {
	north, file := start(t, cluster.Options{Replicas: 1, TLS: true}), filepath.Join(t.TempDir(), "backup")
	north.run("cert", "issue", "thief", "--all", "--dir", north.Dir())
	spare := start(t, cluster.Options{Replicas: 1, TLS: true, Authority: north.Dir()})
	spare.run("cert", "revoke", "thief", "--dir", spare.Dir())
	spare.run("backup", file)
	output, err := north.command("restore", withoutList(file)).CombinedOutput()
	if !strings.Contains(string(output), "revoke them again") {
		t.Fatalf("it says nothing of revocations: %s", output)
	}
	var wrong error
	if keys := filepath.Join(north.Dir(), "keys", "thief", "client"); err == nil && north.command("put", "k", "v", "--cert", keys+".crt", "--key", keys+".key").Run() == nil {
		wrong = errors.New("the restore succeeded, and the revoked client writes")
	}
	knownbug.Shows(t, wrong)
}
