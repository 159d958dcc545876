package wire

import (
	"fmt"
	"math/big"
	"os/exec"
	"strings"
	"time"
)

// New makes a network namespace for each replica, and joins them to this process's, where the
// clients are. The caller must be root, in network and mount namespaces of its own.
//
// A replica's packets are received on its own cores, as a network card's interrupts would be. Those
// of the clients are received by the pumps, the threads that carry them, since in a virtual machine
// it costs more to interrupt another core than to do the work.
func New(replicaCores [][]int, pumps int) (*Wire, error) {
	w := &Wire{start: time.Now()}
	// The names of the namespaces stay private, so they clash with nothing and end with the caller.
	script := []string{"mkdir -p /run/netns", "mount -t tmpfs netns /run/netns"}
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
			fmt.Sprintf("ip netns exec %s sh -ec 'ip link set lo up; %s; echo %s >/sys/class/net/%[1]s/queues/rx-0/rps_cpus'",
				name, configure(name, Host(seat), subnet+"0/24"), mask(cores)),
			// Or the sockets of a machine that has lost power would send their last replies when it is back.
			"ip netns exec "+name+" sh -c 'echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries'",
			configure(near, fmt.Sprint(subnet, clientHost), Host(seat)))
	}
	if err := shell(script...); err != nil {
		return nil, err
	}
	for range pumps {
		w.pumping.Go(w.pump)
	}
	return w, nil
}

func shell(script ...string) error {
	if output, err := exec.Command("sh", "-ec", strings.Join(script, "\n")).CombinedOutput(); err != nil {
		return fmt.Errorf("making the network, with iproute2: %w\n%s", err, output)
	}
	return nil
}

func namespace(seat int) string { return fmt.Sprint("r", seat+1) }

// Enter returns the start of a command line that runs a program on a replica's host.
func Enter(seat int) []string { return []string{"nsenter", "--net=/run/netns/" + namespace(seat)} }

// configure names the congestion control, since machines differ in their default.
func configure(device, address, route string) string {
	return fmt.Sprintf("ip addr add %[2]s dev %[1]s; ip link set %[1]s mtu %[4]d txqueuelen 20000 up; ip route add %[3]s dev %[1]s congctl cubic",
		device, address, route, mtu)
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
