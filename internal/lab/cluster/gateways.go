package cluster

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// Gateways take the ports that no seat can have, ten for each.
const firstGatewayPort, maxGateways = 120, 8

// A Gateway is a running `keelhaul gateway` of a group's. Like a replica, it is started again if it ends by itself.
type Gateway struct {
	// Endpoint is its client address. Its HTTP port is two above.
	Endpoint string

	group *Group
	seat  *seat
}

// StartGateway does not wait for it to serve. If the group needs TLS, it first issues keys
// with these flags of "keelhaul cert issue", or by default for all clients and rights.
func (g *Group) StartGateway(name string, rights ...string) (*Gateway, error) {
	if len(g.gateways) == maxGateways {
		return nil, fmt.Errorf("a group has ports for %d gateways", maxGateways)
	}
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(g.base+firstGatewayPort+10*len(g.gateways)))
	arguments := []string{g.options.Binary, "gateway", "--listen", address, "--endpoints", strings.Join(g.Endpoints(), ",")}
	if g.options.TLS {
		if len(rights) == 0 {
			rights = []string{"--gateway-for-all", "--all"}
		}
		if err := command(g.options.Binary, slices.Concat([]string{"cert", "issue", name, "--dir", g.dir, "--host", "127.0.0.1"}, rights)...); err != nil {
			return nil, err
		}
		arguments = append(arguments, "--keys", filepath.Join(g.dir, "keys", name))
	}
	gateway := &Gateway{Endpoint: address, group: g, seat: &seat{Replica: Replica{Config: &config.Config{}}, arguments: arguments}}
	gateway.seat.Name, g.gateways = name, append(g.gateways, gateway)
	return gateway, g.startSeat(gateway.seat)
}

// AwaitServing fails with the gateway's own reason.
func (w *Gateway) AwaitServing(patience time.Duration) error {
	for began := time.Now(); ReadStatus(w.Endpoint).State != Serving; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			return fmt.Errorf("%s does not serve: %s", w.seat.Name, ReadReason(w.Endpoint))
		}
	}
	return nil
}

// Kill is as for a replica.
func (w *Gateway) Kill() (restart func()) { return w.group.kill(w.seat) }

// Pause is as for a replica.
func (w *Gateway) Pause() (resume func()) {
	w.seat.signal(syscall.SIGSTOP)
	return func() { w.seat.signal(syscall.SIGCONT) }
}

// Worker returns the id of the process that serves, or 0.
func (w *Gateway) Worker() (pid int) {
	var all []process
	w.seat.each(func(p process) { all = append(all, p) })
	for _, p := range all {
		if slices.ContainsFunc(all, func(parent process) bool { return parent.pid == p.parent }) {
			pid = p.pid
		}
	}
	return pid
}
