package differential

import (
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var inProcess = flag.Bool("in-process", false, "test the client port and the state machine alone, without replicas")

// startKeelhaul builds the program, starts a group, and returns its addresses.
func startKeelhaul(t *testing.T) (addresses []string) {
	if *inProcess {
		return startInProcess(t)
	}
	return startProcesses(t, 0)
}

// eachWay runs a test against the replicas, and beside that through two gateways.
func eachWay(t *testing.T, test func(t *testing.T, addresses []string)) {
	t.Run("replicas", func(t *testing.T) {
		t.Parallel()
		test(t, startKeelhaul(t))
	})
	if !*inProcess {
		t.Run("gateways", func(t *testing.T) {
			t.Parallel()
			test(t, startProcesses(t, 2))
		})
	}
}

// startProcesses returns the gateways' addresses, if there are any.
func startProcesses(t *testing.T, gateways int) (addresses []string) {
	const replicas = 3
	directory := t.TempDir()
	program := filepath.Join(directory, "keelhaul")
	build := exec.Command("go", "build", "-o", program, "./cmd/keelhaul")
	build.Dir, build.Stderr = "../..", t.Output()
	must(t, build.Run())

	base, claim, err := cluster.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	start := func(arguments ...string) {
		process := exec.CommandContext(t.Context(), program, arguments...)
		process.Stdout, process.Stderr = t.Output(), t.Output()
		process.Cancel = func() error { return process.Process.Signal(os.Interrupt) }
		process.WaitDelay = patience
		must(t, process.Start())
		t.Cleanup(func() { process.Wait() })
	}
	start("up", "--dir", filepath.Join(directory, "group"), "--replicas", fmt.Sprint(replicas), "--base-port", fmt.Sprint(base))
	for seat := range replicas {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", base+10*seat))
		awaitHealth(t, addresses[seat])
	}
	endpoints := strings.Join(addresses, ",")
	for i := range gateways {
		addresses = append(addresses[:i], fmt.Sprintf("127.0.0.1:%d", base+120+10*i))
		start("gateway", "--listen", addresses[i], "--endpoints", endpoints)
		awaitHealth(t, addresses[i])
	}
	return addresses
}

func awaitHealth(t *testing.T, address string) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get("http://" + address + "/health"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return
			}
		}
	}
	t.Fatalf("%s did not come up", address)
}

func startInProcess(t *testing.T) []string {
	backend := backendtest.New(kv.Limits{})
	t.Cleanup(backend.Close)
	broker := watch.NewBroker(backend)
	t.Cleanup(broker.Close)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	etcd := etcdapi.New(backend, broker)
	port := listener.New(listener.Config{Backend: backend, APIs: []listener.API{etcd}, HTTP: etcd.JSON()})
	go port.Serve(socket)
	t.Cleanup(port.Close)
	return []string{socket.Addr().String()}
}
