package security

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func TestKnownBugAStolenReplicaCannotBeShutOut(t *testing.T) {
	g := startGroup(t, 3, true)
	admin := g.identity("client")
	must(admin.own.Put(t.Context(), "breaker", []byte("closed")))

	// The thief has r3's credentials, and has it serve plain text.
	restart := g.Kill(2)
	keys, path := filepath.Join(g.Dir(), "keys", "r3"), filepath.Join(g.Dir(), "r3.toml")
	if err := os.CopyFS(keys+".stolen", os.DirFS(keys)); err != nil {
		t.Fatal(err)
	}
	// The operator does all that there is to do.
	g.cert("renew", "r3")
	keelhaul("cert", "--dir", g.Dir(), "revoke", "r3", "--old")
	text := must(os.ReadFile(path))
	for from, to := range map[string]string{`"keys/r3`: `"keys/r3.stolen`, "\nsecure_clients = true": "\nsecure_clients = false"} {
		if !bytes.Contains(text, []byte(from)) {
			t.Fatalf("the configuration has no %q", from)
		}
		text = bytes.Replace(text, []byte(from), []byte(to), 1)
	}
	os.WriteFile(path, text, 0o644)
	restart()

	thief := must(client.New(client.Config{Endpoints: g.Endpoints()[2:]}))
	defer thief.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	thief.Put(ctx, "breaker", []byte("open"))
	var wrong error
	if string(must(admin.own.Get(t.Context(), "breaker")).Value()) != "closed" {
		wrong = errors.New("a replica's old credentials still write any key")
	}
	knownbug.Shows(t, wrong)
}
