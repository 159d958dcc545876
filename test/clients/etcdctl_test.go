//go:build clients

package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestEtcdctl gives neither `keelhaul up` nor etcdctl any address.
func TestEtcdctl(t *testing.T) {
	for version, program := range map[string]string{"3.7": "../../bin/etcdctl", "3.4": "/usr/bin/etcdctl"} {
		t.Run(version, func(t *testing.T) {
			up := exec.Command(keelhaul, "up")
			up.Dir = t.TempDir()
			start(t, up).awaitSaying(t, "The group is serving")

			e := etcdctl{t, program}
			e.says("etcdctl version: "+version+`\.`, "version")
			e.keys()
			e.leases()
			e.queue("lock")
			e.queue("elect", "candidate")
			e.says(`^(\w+, started, r\d, .*\n?){9}$`, "member", "list")
			e.says(`^127.0.0.1:2379 is healthy`, "endpoint", "health")
			e.says(`^(.* is healthy.*\n?){9}$`, "endpoint", "health", "--cluster")
			e.says(`^127.0.0.1:2379, \w+, 3\.7\.\d+, `, "endpoint", "status")
			status := e.says(`^(http.*\n?){9}$`, "endpoint", "status", "--cluster")
			if strings.Count(status, "true") != 1 {
				t.Errorf("not exactly one leader:\n%s", status)
			}
			e.snapshot()
		})
	}
}

func TestEtcdctlThroughGateways(t *testing.T) {
	up := exec.Command(keelhaul, "up", "--replicas", "3", "--gateways", "2")
	up.Dir = t.TempDir()
	start(t, up).awaitSaying(t, "The group is serving")
	t.Setenv("ETCDCTL_ENDPOINTS", "127.0.0.1:2579,127.0.0.1:2589")

	e := etcdctl{t, "../../bin/etcdctl"}
	e.keys()
	e.leases()
	e.queue("lock")
	e.queue("elect", "candidate")
	e.says(`^(\w+, started, gateway-\d, .*\n?){2}$`, "member", "list")
	e.says(`^(.*:25[78]9 is healthy.*\n?){2}$`, "endpoint", "health", "--cluster")
	if status := e.says(`^(http.*\n?){2}$`, "endpoint", "status", "--cluster"); strings.Count(status, "true") != 1 {
		t.Errorf("not exactly one leader:\n%s", status)
	}
	t.Setenv("ETCDCTL_ENDPOINTS", "127.0.0.1:2579") // a snapshot takes only one
	e.snapshot()
}

type etcdctl struct {
	t       *testing.T
	program string
}

func (e etcdctl) says(pattern string, args ...string) string {
	e.t.Helper()
	output := run(e.t, e.program, args...)
	if !regexp.MustCompile(pattern).MatchString(output) {
		e.t.Fatalf("etcdctl %q does not match %q:\n%s", args, pattern, output)
	}
	return output
}

func (e etcdctl) start(args ...string) *process { return start(e.t, exec.Command(e.program, args...)) }

func (e etcdctl) keys() {
	e.says("^OK$", "put", "feeder/7", "open")
	watch := e.start("watch", "feeder/", "--prefix", "--rev", "2")
	watch.awaitSaying(e.t, "PUT\nfeeder/7\nopen\n")
	e.says("^OK$", "put", "feeder/7", "shut")
	e.says("^feeder/7\nshut$", "get", "feeder/7")
	e.says("^feeder/7\nopen$", "get", "feeder/7", "--rev", "2")

	txn := exec.Command(e.program, "txn")
	txn.Stdin = strings.NewReader("value(\"feeder/7\") = \"shut\"\n\ndel feeder/7\n\n\n")
	start(e.t, txn).awaitSaying(e.t, "SUCCESS")
	watch.awaitSaying(e.t, "PUT\nfeeder/7\nopen\nPUT\nfeeder/7\nshut\nDELETE\nfeeder/7\n")
	e.says("^$", "get", "feeder/7")
}

func (e etcdctl) leases() {
	id := strings.Fields(e.says(`^lease \w+ granted with TTL\(600s\)$`, "lease", "grant", "600"))[1]
	e.says("^OK$", "put", "controller/1", "alive", "--lease", id)
	e.says("keepalived with TTL", "lease", "keep-alive", "--once", id)
	e.says(`attached keys\(\[controller/1\]\)`, "lease", "timetolive", "--keys", id)
	e.says("revoked", "lease", "revoke", id)
	e.says("^$", "get", "controller/1")
}

func (e etcdctl) snapshot() {
	file := filepath.Join(e.t.TempDir(), "snapshot")
	e.says("^OK$", "put", "feeder/7", "saved")
	e.says("Snapshot saved", "snapshot", "save", file)
	e.says("^OK$", "put", "feeder/7", "later")
	run(e.t, keelhaul, "restore", file, "--replace")
	e.says("^feeder/7\nsaved$", "get", "feeder/7")
}

// queue runs a command that prints a key when its turn comes, and holds on until it is interrupted.
func (e etcdctl) queue(command string, args ...string) {
	name := command + "-name"
	args = append([]string{command, name}, args...)
	first := e.start(args...)
	first.awaitSaying(e.t, name+"/")
	second := e.start(args...)
	await(e.t, "a second in the queue", func() bool {
		return len(strings.Fields(e.says("", "get", name+"/", "--prefix", "--keys-only"))) == 2
	})
	if second.said() != "" {
		e.t.Fatalf("%s: the second did not wait for the first: %s", command, second.said())
	}
	first.stop(os.Interrupt)
	second.awaitSaying(e.t, name+"/")
}
