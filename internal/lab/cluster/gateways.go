package cluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Gateways take the ports that no seat can have, ten for each.
const firstGatewayPort, maxGateways = 120, 8

// A Gateway is a running `keelhaul gateway` of a group's. Like a replica, it is started again if it ends by itself.
type Gateway struct {
	// Endpoint is its client address, and HTTP that of its status.
	Endpoint, HTTP string

	group *Group
	seat  *seat
}

// StartGateway does not wait for it to serve. If the group needs TLS, it first issues keys
// with these flags of "keelhaul cert issue", or by default for all clients and rights.
func (g *Group) StartGateway(name string, rights ...string) (*Gateway, error) {
	return g.startGateway(name, rights, nil)
}

// AddSite makes the gateways that are started from now on know another site's replicas too.
func (g *Group) AddSite(other *Group) { g.otherSites = append(g.otherSites, other.Endpoints()...) }

// StartGateways starts several that tell their clients of each other.
func (g *Group) StartGateways(count int) (all []*Gateway, _ error) {
	var addresses []string
	for i := range count {
		host, port := g.gatewayPlace(len(g.gateways) + i)
		addresses = append(addresses, fmt.Sprint(host, ":", port))
	}
	for i := range count {
		gateway, err := g.startGateway(fmt.Sprint("gw", len(g.gateways)+1), nil, slices.Concat(addresses[i:], addresses[:i]))
		if all = append(all, gateway); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (g *Group) gatewayPlace(number int) (host string, port int) {
	if number < len(g.options.GatewayHosts) {
		return g.options.GatewayHosts[number], g.base + firstGatewayPort
	}
	return "127.0.0.1", g.base + firstGatewayPort + 10*number
}

func (g *Group) startGateway(name string, rights, advertised []string) (*Gateway, error) {
	if len(g.gateways) == max(maxGateways, len(g.options.GatewayHosts)) {
		return nil, fmt.Errorf("a group has ports for %d gateways", len(g.gateways))
	}
	host, port := g.gatewayPlace(len(g.gateways))
	address := fmt.Sprint(host, ":", port)
	arguments := []string{g.options.Binary, "gateway", "--listen", address, "--endpoints", strings.Join(append(g.Endpoints(), g.otherSites...), ",")}
	if advertised != nil {
		arguments = append(arguments, "--advertise", strings.Join(advertised, ","))
	}
	if g.options.TLS {
		if len(rights) == 0 {
			rights = []string{"--gateway-for-all", "--all"}
		}
		if err := command(g.options.Binary, slices.Concat([]string{"cert", "issue", name, "--dir", g.dir, "--host", host}, rights)...); err != nil {
			return nil, err
		}
		arguments = append(arguments, "--keys", filepath.Join(g.dir, "keys", name))
	} else if g.options.GatewayHosts != nil {
		arguments = append(arguments, "--insecure-clients")
	}
	if g.options.GatewayCommand != nil {
		arguments = g.options.GatewayCommand(len(g.gateways), arguments)
	}
	gateway := &Gateway{Endpoint: address, HTTP: fmt.Sprint(host, ":", port+2), group: g, seat: &seat{Replica: FindGateway(address), arguments: arguments}}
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
func (w *Gateway) Worker() int {
	_, worker := w.seat.Processes()
	return worker
}

// Usage is as for a replica.
func (w *Gateway) Usage() Usage { return w.seat.processUsage() }
