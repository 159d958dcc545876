package security

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server/goon"
)

func TestOnlyTheAuthorityOrdersAGroupToGoOn(t *testing.T) {
	for _, secure := range []bool{true, false} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			g := startGroup(t, 3, secure)
			pair := func(name string) tls.Certificate {
				stem := filepath.Join(g.Dir(), "keys", "r1", name)
				return must(tls.LoadX509KeyPair(stem+".crt", stem+".key"))
			}
			authority := must(config.OpenAuthority(g.Dir()))
			allRights := must(authority.TLS())
			url := authority.Group.ClientURL(0) + goon.Path
			call := func(as *tls.Config, method, url string, body, answer any) int {
				web := &http.Transport{TLSClientConfig: as, DisableKeepAlives: true}
				response := must(web.RoundTrip(must(http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(must(json.Marshal(body)))))))
				defer response.Body.Close()
				if answer != nil {
					must(0, json.NewDecoder(response.Body).Decode(answer))
				}
				return response.StatusCode
			}
			report := func() (r *goon.Report) {
				call(allRights, http.MethodGet, url, nil, &r)
				return r
			}
			order := func(key crypto.Signer) goon.Order { return must(goon.NewOrder(key, report(), 0b100)) }
			refused := func(what string, want, got int) {
				t.Helper()
				if got != want {
					t.Errorf("%s gets %d, not %d", what, got, want)
				}
			}
			// An order is for one moment, which passes if the replica fetches an entry meanwhile.
			forged := func(what string, forge func() goon.Order) {
				t.Helper()
				eventually(t, func(context.Context) error {
					got := call(allRights, http.MethodPost, url, forge(), nil)
					if got == http.StatusConflict {
						return errors.New(what + " comes too late")
					}
					refused(what, http.StatusForbidden, got)
					return nil
				})
			}
			blackout := func() (revive func()) {
				restarts := []func(){g.Reboot(0), g.Reboot(1), g.Reboot(2)}
				restarts[0]()
				restarts[1]()
				eventually(t, func(context.Context) error {
					if state := cluster.ReadStatus(g.Endpoints()[0]).State; state != "doubt" {
						return fmt.Errorf("r1 is %s", state)
					}
					return nil
				})
				return restarts[2]
			}
			var limited *tls.Config
			if secure {
				limited = g.issue("rtu", "--write", "meter/").tls
			}
			first := cluster.ReadStatus(g.Endpoints()[0]).Epoch
			revive := blackout()

			others := map[string]tls.Certificate{"a client with all rights": allRights.Certificates[0], "r1's peer key": pair("peer"), "r1's server key": pair("server")}
			for name, other := range others {
				forged("an order signed by "+name, func() goon.Order { return order(other.PrivateKey.(crypto.Signer)) })
			}
			forged("a changed order", func() goon.Order {
				changed := order(authority.Signer())
				changed.Dead = 0b110
				return changed
			})
			refused("a list", http.StatusBadRequest, call(allRights, http.MethodPost, url, []int{3}, nil))
			open := "http://" + g.Replica(0).Listen.HTTP + goon.Path
			refused("the HTTP port", http.StatusNotFound, call(nil, http.MethodPost, open, order(authority.Signer()), nil))
			if secure {
				refused("a client with few rights", http.StatusForbidden, call(limited, http.MethodGet, url, nil, nil))
			}

			// The group's files, with another group's authority.
			other := filepath.Join(t.TempDir(), "other")
			must(keelhaul("init", "--dir", other, "--replicas", "3"))
			must(0, os.WriteFile(config.Path(other, 0), append(must(os.ReadFile(config.Path(g.Dir(), 0))), '\n'), 0o644))
			if output, err := keelhaul("go-on", "--dead", "r3", "--dir", other); err == nil || !strings.Contains(output, "refused") {
				t.Errorf("another authority is told: %s", output)
			}
			if log := must(os.ReadFile(filepath.Join(g.logs, "r1.log"))); report().Epoch > first || bytes.Contains(log, []byte("event=go-on")) {
				t.Fatalf("r1 has taken an order:\n%s", log)
			}

			recorded := order(authority.Signer())
			if output, err := keelhaul("go-on", "--dead", "r3", "--dir", g.Dir()); err != nil {
				t.Fatal(output)
			}
			revive()
			g.awaitServing()
			blackout()
			refused("an order of an earlier wait", http.StatusConflict, call(allRights, http.MethodPost, url, recorded, nil))
			forged("that order, brought up to date", func() goon.Order {
				recorded.Moment = report().Moment
				return recorded
			})
		})
	}
}
