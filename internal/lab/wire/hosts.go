package wire

import (
	"fmt"
	"math/big"
	"os/exec"
	"strings"
	"time"
)

// ownSysfs shows the devices of this process's namespace, which /sys does not.
const ownSysfs = "/run/netns/sysfs"

// New makes a network namespace for each replica, and joins them to this process's, where the
// clients are. The caller must be root, in network and mount namespaces of its own.
//
// A host's packets are received on its own cores, as a network card's interrupts would be.
// Pumps is how many threads carry the packets.
func New(replicaCores [][]int, clientCores []int, pumps int) (*Wire, error) {
	w := &Wire{start: time.Now()}
	// The names of the namespaces stay private, so they clash with nothing and end with the caller.
	script := []string{"mkdir -p /run/netns", "mount -t tmpfs netns /run/netns", "mkdir " + ownSysfs, "mount -t sysfs sysfs " + ownSysfs}
	for seat, cores := range replicaCores {
		name, near := namespace(seat), fmt.Sprint("to-", namespace(seat))
		replica, err := openTUN(name)
		if err != nil {
			return nil, err
		}
		clients, err := openTUN(near)
		if err != nil {
			return nil, err
		}
		w.ports = append(w.ports, &port{replica: replica, clients: clients})
		script = append(script,
			"ip netns add "+name, "ip link set "+name+" netns "+name,
			fmt.Sprintf("ip netns exec %s sh -ec 'ip link set lo up; %s'", name, configure("/sys", name, Host(seat), subnet+"0/24", cores)),
			configure(ownSysfs, near, fmt.Sprint(subnet, clientHost), Host(seat), clientCores))
	}
	if output, err := exec.Command("sh", "-ec", strings.Join(script, "\n")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("making the network, with iproute2: %w\n%s", err, output)
	}
	for first := range pumps {
		w.pumping.Go(func() { w.pump(first, pumps) })
	}
	return w, nil
}

func namespace(seat int) string { return fmt.Sprint("r", seat+1) }

// Enter returns the start of a command line that runs a program on a replica's host.
func Enter(seat int) []string { return []string{"nsenter", "--net=/run/netns/" + namespace(seat)} }

// configure names the congestion control, since machines differ in their default.
func configure(sysfs, device, address, route string, cores []int) string {
	return fmt.Sprintf("ip addr add %[3]s dev %[2]s; ip link set %[2]s mtu %[6]d txqueuelen 20000 up; "+
		"ip route add %[4]s dev %[2]s congctl cubic; echo %[5]s >%[1]s/class/net/%[2]s/queues/rx-0/rps_cpus",
		sysfs, device, address, route, mask(cores), mtu)
}

// mask writes a set of cores as the kernel reads it: in hexadecimal, with a comma every 32 bits.
func mask(cores []int) string {
	var bits big.Int
	for _, core := range cores {
		bits.SetBit(&bits, core, 1)
	}
	text := bits.Text(16)
	for at := len(text) - 8; at > 0; at -= 8 {
		text = text[:at] + "," + text[at:]
	}
	return text
}
