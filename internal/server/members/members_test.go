package members

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestANewSecretCrossesAPlainPortSealed(t *testing.T) {
	port, dir := httptest.NewUnstartedServer(nil), filepath.Join(t.TempDir(), "north")
	plan := config.Plan{Dir: dir, Replicas: 2, Hosts: []string{"127.0.0.1", "127.0.0.2"}, Port: port.Listener.Addr().(*net.TCPAddr).Port}
	configs := must(config.Init(plan, func(*config.Config) error { return nil }))
	own, authority := configs[0], must(config.OpenAuthority(dir))
	maker, founding, _ := authority.Manifests()
	next := must(maker.Sign(founding.WithNewSecret()))
	secret := fmt.Appendf(nil, "%x", next.Secret(nil))

	handler := &Handler{Config: own, Report: func() change.Report { return change.Report{Group: own.SiteName()} }}
	port.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, seen := must(io.ReadAll(r.Body)), call{}
		if must(0, json.Unmarshal(body, &seen)); bytes.Contains(seen.Text, secret) || bytes.Contains(seen.Sealed, secret) {
			t.Error("the secret is in the clear")
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(w, r)
	})
	port.Start()
	defer port.Close()
	(&Group{Authority: authority, Context: t.Context()}).Tell(next, next.Members[:1])
	if !bytes.Equal(own.Manifest().Secret(nil), next.Secret(nil)) {
		t.Error("the replica lacks the secret")
	}
	if _, err := authority.Seal(secret, next.Members[0], configs[1].Recipient()); err == nil {
		t.Error("it is sealed for whoever answers")
	}
}
