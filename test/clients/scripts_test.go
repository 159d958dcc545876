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
	for seat := range replicas {
		reply, err := http.Get("http://" + g.Replica(seat).Listen.HTTP + "/metrics")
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
			t.Errorf("an alert uses %s, which no replica has", match[1])
		}
	}
}
