package wire

import "fmt"

// MaxGateways is how many have an address.
const MaxGateways = 100

// Gateway is a host beside the clients, numbered from 0. To a replica's link it is one more client.
// The kernel alone carries its own clients' packets, with no cap or delay, since they are too many for the pumps.
type Gateway int

// Host is its address.
func (g Gateway) Host() string { return fmt.Sprint(subnet, clientHost+1+int(g)) }

func (g Gateway) namespace() string { return fmt.Sprint("gw", g+1) }

// Enter returns the start of a command line that runs a program there.
func (g Gateway) Enter() []string { return []string{"nsenter", "--net=/run/netns/" + g.namespace()} }

// Make must follow [New].
func (g Gateway) Make() error {
	name, near := g.namespace(), "to-"+g.namespace()
	return shell("echo 1 >/proc/sys/net/ipv4/ip_forward", "ip netns add "+name,
		fmt.Sprintf("ip link add name %s type veth peer name %s netns %[2]s", near, name),
		configure(near, fmt.Sprint(subnet, clientHost), g.Host()),
		fmt.Sprintf("ip netns exec %s sh -ec 'ip link set lo up; ip addr add %s dev %[1]s; ip link set %[1]s up; echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries'", name, g.Host()),
		g.route(true))
}

// Connect lets it send, or stops that.
func (g Gateway) Connect(on bool) error { return shell(g.route(on)) }

func (g Gateway) route(on bool) string {
	if !on {
		return fmt.Sprintf("ip -n %s route replace blackhole %s0/24", g.namespace(), subnet)
	}
	return fmt.Sprintf("ip -n %s route replace %s0/24 via %[2]s%d dev %[1]s onlink congctl cubic", g.namespace(), subnet, clientHost)
}
