//go:build clients

package clients

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestNodeEtcd3(t *testing.T) {
	eachWay(t, func(t *testing.T, endpoints []string) {
		t.Log(run(t, "node", append([]string{"node/etcd3.mjs"}, endpoints...)...))
	})
}

func TestPythonEtcd3gw(t *testing.T) {
	eachWay(t, func(t *testing.T, endpoints []string) {
		// Debian's modules are installed only for Debian's Python.
		t.Log(run(t, "/usr/bin/python3", append([]string{"python/gateway.py"}, endpoints...)...))
	})
}

func TestPrometheus(t *testing.T) {
	g := startGroup(t)
	var pages strings.Builder
	gateway, err := g.StartGateway("gw1")
	check(t, err)
	check(t, gateway.AwaitServing(patience))
	mirror := start(t, exec.Command(keelhaul, "mirror", t.TempDir(), "--endpoints", strings.Join(g.Endpoints(), ","), "--http", "127.0.0.1:0"))
	mirror.awaitSaying(t, "event=start")
	ports := []string{gateway.HTTP, regexp.MustCompile(`http=(\S+)`).FindStringSubmatch(mirror.said())[1]}
	for seat := range replicas {
		ports = append(ports, g.Replica(seat).Listen.HTTP)
	}
	for _, port := range ports {
		reply, err := http.Get("http://" + port + "/metrics")
		check(t, err)
		promtool := exec.Command("promtool", "check", "metrics")
		promtool.Stdin = io.TeeReader(reply.Body, &pages)
		if output, err := promtool.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		reply.Body.Close()
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	for _, match := range regexp.MustCompile(`[ (]((?:keelhaul|process)_\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(pages.String(), "# TYPE "+match[1]+" ") {
			t.Errorf("an alert uses %s, which no replica, gateway or mirror has", match[1])
		}
	}
}
