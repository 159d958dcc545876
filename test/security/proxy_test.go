package security

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestNoCommandUsesAProxy(t *testing.T) {
	for _, command := range []string{"get k --endpoints PEER", "top --endpoints PEER", "import --from PEER", "trust list --dir DIR"} {
		t.Run(command, func(t *testing.T) {
			reached := make(chan string, 2)
			listen := func(name string) int {
				listener := must(net.Listen("tcp", "127.0.0.1:0"))
				t.Cleanup(func() { listener.Close() })
				go func() {
					if conn, err := listener.Accept(); err == nil {
						reached <- name
						conn.Close()
					}
				}()
				return listener.Addr().(*net.TCPAddr).Port
			}
			// Go exempts "localhost" and its addresses from a proxy, but not this spelling.
			peer, proxy, dir := strconv.Itoa(listen("the peer")), strconv.Itoa(listen("the proxy")), t.TempDir()+"/group"
			must(keelhaul("init", "--dir", dir, "--replicas", "1", "--hosts", "LOCALHOST", "--base-port", peer))
			run := exec.CommandContext(t.Context(), *binary, strings.Fields(strings.NewReplacer("PEER", "LOCALHOST:"+peer, "DIR", dir).Replace(command))...)
			run.Env = append(os.Environ(), "HTTPS_PROXY=http://127.0.0.1:"+proxy, "NO_PROXY=", "no_proxy=", "KEELHAUL_ENDPOINTS=127.0.0.1:"+peer)
			if err := run.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { run.Wait() })
			select {
			case first := <-reached:
				if first != "the peer" {
					t.Error("it connects to ", first)
				}
			case <-time.After(patience):
				t.Error("it connects to nothing")
			}
		})
	}
}
