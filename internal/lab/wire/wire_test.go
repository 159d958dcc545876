package wire

import (
	"slices"
	"testing"
	"time"
)

// cable is a device whose host is the test.
type cable struct {
	waiting [][]byte
	// arrived has the time of each packet that was written.
	arrived []time.Duration
	now     *time.Duration
}

func (c *cable) read(into []byte) (size int) {
	if len(c.waiting) > 0 {
		size, c.waiting = copy(into, c.waiting[0]), c.waiting[1:]
	}
	return size
}

func (c *cable) write([]byte) { c.arrived = append(c.arrived, *c.now) }
func (c *cable) close()       {}

// send queues packets that each take a millisecond at 10 Mbit/s.
func (c *cable) send(host byte, count int) {
	data := make([]byte, 1250-framing)
	data[0], data[19] = 0x45, host
	c.waiting = append(c.waiting, slices.Repeat([][]byte{data}, count)...)
}

type network struct {
	Wire
	now               time.Duration
	replicas, clients []*cable
}

// newNetwork has three replicas on links of 10 Mbit/s, whose delay is 5 ms.
func newNetwork() *network {
	n := new(network)
	for seat := range 3 {
		n.replicas, n.clients = append(n.replicas, &cable{now: &n.now}), append(n.clients, &cable{now: &n.now})
		n.ports = append(n.ports, &port{replica: n.replicas[seat], clients: n.clients[seat]})
		n.Shape(seat, 10, 10*time.Millisecond+2*tick)
	}
	return n
}

func (n *network) runForASecond() {
	var scratch []*packet
	for end := n.now + time.Second; n.now < end; n.now += 100 * time.Microsecond {
		for _, p := range n.ports {
			for n.serve(p, n.now, &scratch) {
			}
		}
	}
}

func wantMillis(t *testing.T, got []time.Duration, want ...time.Duration) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(got, want time.Duration) bool { return got == want*time.Millisecond }) {
		t.Errorf("packets arrived at %v, want %d in milliseconds", got, want)
	}
}

func TestClientsAndPeersShareWhatAReplicaSends(t *testing.T) {
	n := newNetwork()
	n.replicas[0].send(2, 2)
	n.replicas[0].send(clientHost, 2)
	n.runForASecond()
	wantMillis(t, n.replicas[1].arrived, 7, 8) // the receiver's link takes a millisecond too
	wantMillis(t, n.clients[0].arrived, 8, 9)
	if got, two := n.Traffic(0), (Flow{2, 2500}); got != (Traffic{ToClients: two, ToPeers: two}) {
		t.Errorf("the sender counted %+v", got)
	}
}

func TestClientsAndPeersShareWhatAReplicaReceives(t *testing.T) {
	n := newNetwork()
	n.clients[2].send(3, 2)
	n.replicas[0].send(3, 1)
	n.replicas[1].send(3, 1)
	n.runForASecond()
	wantMillis(t, n.replicas[2].arrived, 6, 7, 8, 9)
	if got, two := n.Traffic(2), (Flow{2, 2500}); got != (Traffic{FromClients: two, FromPeers: two}) {
		t.Errorf("the receiver counted %+v", got)
	}
}

func TestAFullBufferDrops(t *testing.T) {
	n := newNetwork()
	n.clients[0].send(1, 300)
	n.runForASecond()
	if arrived, dropped := len(n.replicas[0].arrived), n.Traffic(0).Dropped; arrived != 101 || dropped != 199 {
		t.Errorf("%d arrived and %d were dropped, want the one being sent and 100 ms of others", arrived, dropped)
	}
}

func TestACutLosesEverythingUntilItEnds(t *testing.T) {
	n := newNetwork()
	exchange := func() int {
		n.replicas[0].send(2, 1)
		n.replicas[0].send(clientHost, 1)
		n.replicas[1].send(1, 1)
		n.clients[0].send(1, 1)
		n.runForASecond()
		return len(n.replicas[0].arrived) + len(n.replicas[1].arrived) + len(n.clients[0].arrived)
	}
	reconnect := n.Cut(0)
	if arrived := exchange(); arrived != 0 {
		t.Errorf("%d packets crossed a cut", arrived)
	}
	if reconnect(); exchange() != 4 {
		t.Error("packets were lost after the cut")
	}
}

func TestALossHitsOnlyItsFlow(t *testing.T) {
	n := newNetwork()
	n.Lose(0, Loss{FromPeers: 1, ToClients: 0.5})
	n.replicas[0].send(2, 10)
	n.replicas[0].send(clientHost, 80)
	n.replicas[1].send(1, 10)
	n.clients[0].send(1, 7)
	n.runForASecond()
	if in, out, replies := len(n.replicas[0].arrived), len(n.replicas[1].arrived), len(n.clients[0].arrived); in != 7 || out != 10 || replies%80 == 0 {
		t.Errorf("%d packets came in, %d reached a peer and %d a client; want 7, 10 and some of 80", in, out, replies)
	}
}

func TestAPumpThatStallsShowsAsLateness(t *testing.T) {
	n := newNetwork()
	n.clients[0].send(1, 1)
	n.serve(n.ports[0], 0, new([]*packet))
	n.now = 26 * time.Millisecond
	n.runForASecond()
	if late := n.TakeLateness(); late.Quantile(1) != 20*time.Millisecond+latenessStep {
		t.Errorf("a packet that was 20 ms late counts as %v", late.Quantile(1))
	}
}

func TestPacketsThatWaitToBeReadShowAsLateness(t *testing.T) {
	n := newNetwork()
	n.runForASecond()
	n.clients[0].send(1, 3*burst)
	for range 3 {
		n.serve(n.ports[0], n.now, new([]*packet))
		n.now += 2 * time.Millisecond
	}
	if late := n.TakeLateness(); late.Quantile(0.9).Round(time.Millisecond) != 4*time.Millisecond {
		t.Errorf("packets that lay in their device for 4 ms count as %v", late.Quantile(0.9))
	}
}

func TestMask(t *testing.T) {
	if got := mask([]int{0, 1, 36}); got != "10,00000003" {
		t.Error(got)
	}
}
