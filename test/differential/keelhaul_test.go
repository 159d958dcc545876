package differential

import (
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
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
	const replicas = 3
	directory := t.TempDir()
	program := filepath.Join(directory, "keelhaul")
	build := exec.Command("go", "build", "-o", program, "./cmd/keelhaul")
	build.Dir, build.Stderr = "../..", t.Output()
	must(t, build.Run())

	base, claim, err := cluster.ClaimPorts()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	up := exec.CommandContext(t.Context(), program, "up",
		"--dir", filepath.Join(directory, "group"), "--replicas", fmt.Sprint(replicas), "--base-port", fmt.Sprint(base))
	up.Stdout, up.Stderr = t.Output(), t.Output()
	up.Cancel = func() error { return up.Process.Signal(os.Interrupt) }
	up.WaitDelay = patience
	must(t, up.Start())
	t.Cleanup(func() { up.Wait() })

	for seat := range replicas {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", base+10*seat))
		awaitHealth(t, addresses[seat])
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
