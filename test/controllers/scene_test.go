//go:build controllers

package controllers

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// scene is one case in one language. Its group has one replica, so that a slow machine causes no
// election. Its clients see three, which are relays to that one.
type scene struct {
	*testing.T
	*group
	language string
	network  *network
}

func play(t *testing.T, story func(*scene, *driver))        { stage(t, false, story) }
func playWithTLS(t *testing.T, story func(*scene, *driver)) { stage(t, true, story) }

func stage(t *testing.T, secure bool, story func(*scene, *driver)) {
	t.Parallel()
	for _, language := range languages {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			s := &scene{T: t, group: startGroup(t, 1, secure), language: language}
			s.network = startNetwork(t, s.entrance())
			story(s, s.connect("client", patience))
		})
	}
}

var throughGateway = flag.String("through-gateway", "c-armhf", "a pattern of the languages whose clients come by a gateway")

// entrance is where the relays lead. By default the second build of the C library takes the way through a gateway.
func (s *scene) entrance() string {
	if !regexp.MustCompile(*throughGateway).MatchString(s.language) {
		return s.Endpoints()[0]
	}
	gateway, err := s.StartGateway("gw")
	check(s.T, err)
	check(s.T, gateway.AwaitServing(patience))
	return gateway.Endpoint
}

// driver is a client, by way of the commands in doc.go.
type driver struct {
	*process
	t     *testing.T
	heard map[string]int
}

func (s *scene) connect(name string, timeout time.Duration) *driver {
	return s.drive(s.environment(name, s.network.endpoints), timeout)
}

func (s *scene) drive(environment []string, timeout time.Duration) *driver {
	p := start(s.T, environment, s.language, "driver", "rtu", fmt.Sprint(timeout.Milliseconds()))
	s.Cleanup(func() {
		if s.network.mend(); !s.Failed() { // A client that closes must leave no thread, and no memory.
			p.input.Close()
			await(s.T, "the driver to end", func() bool { return !p.running() })
		}
	})
	return &driver{p, s.T, map[string]int{}}
}

func (d *driver) next(prefix string) string {
	d.t.Helper()
	n := d.heard[prefix]
	await(d.t, "the driver to speak", func() bool { return !d.running() || len(d.said(prefix)) > n })
	if len(d.said(prefix)) <= n {
		d.t.Fatal("the driver has ended")
	}
	d.heard[prefix]++
	return d.said(prefix)[n].text
}

func (d *driver) begin(command string) { io.WriteString(d.input, command+"\n") }

func (d *driver) ask(command string) string {
	d.t.Helper()
	d.begin(command)
	return d.next("= ")
}

func (d *driver) want(command string, answers ...string) {
	d.t.Helper()
	if got := d.ask(command); !slices.Contains(answers, got) {
		d.t.Fatalf("%.100s: got %.100q, want %.100q", command, got, answers)
	}
}

func (d *driver) number(answer string) int64 {
	d.t.Helper()
	n, err := strconv.ParseInt(answer, 10, 64)
	check(d.t, err)
	return n
}

// hears expects the next callbacks, in any order.
func (d *driver) hears(notices ...string) {
	d.t.Helper()
	for len(notices) > 0 {
		got := d.next("! ")
		at := slices.Index(notices, got)
		if at < 0 {
			d.t.Fatalf("heard %.100q, want %.100q", got, notices)
		}
		notices = slices.Delete(notices, at, at+1)
	}
}

// network lies between the drivers and the group.
type network struct {
	endpoints []string

	mutex       sync.Mutex
	fault       func(packet) (passes bool)
	targets     []string // by endpoint
	listeners   []net.Listener
	connections []net.Conn
	made        int
}

type packet struct {
	endpoint   int
	connection int // counts from 1
	isReply    bool
	bytes      []byte
}

func startNetwork(t *testing.T, replica string) *network { return startRelays(t, replica, 3) }

func startRelays(t *testing.T, replica string, count int) *network {
	n := &network{targets: slices.Repeat([]string{replica}, count)}
	t.Cleanup(n.unplug)
	for endpoint := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		n.endpoints, n.listeners = append(n.endpoints, listener.Addr().String()), append(n.listeners, listener)
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				n.mutex.Lock()
				target := n.targets[endpoint]
				n.mutex.Unlock()
				far, err := net.Dial("tcp", target)
				if err != nil {
					near.Close()
					continue
				}
				n.mutex.Lock()
				n.connections = append(n.connections, near)
				n.made++
				go n.relay(near, far, packet{endpoint: endpoint, connection: n.made})
				go n.relay(far, near, packet{endpoint: endpoint, connection: n.made, isReply: true})
				n.mutex.Unlock()
			}
		}()
	}
	return n
}

// relay passes nothing on after a packet that it has dropped, as TCP would not.
func (n *network) relay(from, to net.Conn, p packet) {
	defer to.Close()
	buffer := make([]byte, 1<<16)
	for passes := true; ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		n.mutex.Lock()
		p.bytes = buffer[:size]
		passes = passes && (n.fault == nil || n.fault(p))
		n.mutex.Unlock()
		if passes {
			to.Write(buffer[:size])
		}
	}
}

// lead makes some endpoints lead to another address, and breaks every connection.
func (n *network) lead(target string, endpoints ...int) {
	n.mutex.Lock()
	for _, endpoint := range endpoints {
		n.targets[endpoint] = target
	}
	n.mutex.Unlock()
	n.mend()
}

// delay holds up some packets, each by so long.
func (n *network) delay(by time.Duration, applies func(packet) bool) {
	n.passOnly(func(p packet) bool {
		if applies(p) {
			n.mutex.Unlock()
			time.Sleep(by)
			n.mutex.Lock()
		}
		return true
	})
}

func (n *network) accepted() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.made
}

func (n *network) passOnly(passes func(packet) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.fault = passes
}

func (n *network) cut() { n.passOnly(func(packet) bool { return false }) }

// mend ends the fault, and breaks every connection.
func (n *network) mend() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		connection.Close()
	}
	n.fault, n.connections = nil, nil
}

func (n *network) unplug() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.mend()
}

// flipping flips a bit in the first request or reply that has some text, while it runs a step.
func (s *scene) flipping(inReply bool, text string, step func()) {
	s.Helper()
	flipped := false
	s.network.passOnly(func(p packet) bool {
		if at := bytes.Index(p.bytes, []byte(text)); at >= 0 && p.isReply == inReply && !flipped {
			p.bytes[at] ^= 1
			flipped = true
		}
		return true
	})
	step()
	if s.network.passOnly(nil); !flipped {
		s.Fatalf("%q never passed", text)
	}
}
