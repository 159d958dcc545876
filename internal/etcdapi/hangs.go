package etcdapi

import (
	"context"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/keelhaul/keelhaul/internal/gate"
)

// Rot in one connection's state can leave its calls neither answered nor refused, while
// the replica serves all others. The state is gRPC's and the runtime's, and cannot be
// checked. So two witnesses that share none of it look at what the client sees: the
// kernel, for bytes that nobody reads, and the meter, for answers that do not leave.
//
// Invariant: a connection that owes its client something makes progress.
// Restored: after hungLooks without any it is shut down, and the client reconnects.
// Nothing is owed while it is the client that does not read, or has more to send.
const (
	lookInterval = time.Second
	// hungLooks outlasts the backend's longest wait. Looks are counted, not timed, so
	// that a pause of the process is held against nobody.
	hungLooks = 8
	// mostHung bounds the connections that one witness ends at one look. Rot hits a few; if
	// all seem hung the replica is swamped, and a wave of handshakes would not help.
	mostHung = 16
	// A client that gives a call up sooner than fairWait has shown nothing.
	fairWait = 100 * time.Millisecond
)

// endHungConnections has a goroutine for each witness, so neither can stop the other.
func (p *Port) endHungConnections(witness func() (ended int)) {
	for {
		select {
		case <-p.life.Done():
			return
		case <-time.After(p.lookInterval):
		}
		if ended := witness(); ended > 0 && p.hung != nil {
			p.hung(ended)
		}
	}
}

// lookAtMeters is the witness of answers that do not leave.
func (p *Port) lookAtMeters() (ended int) {
	for key := range p.meters.Range {
		m := key.(*meter)
		if m.hung() && ended < mostHung {
			// Closing waits for the connection's goroutines, which may be what is stuck.
			_ = m.raw.Control(func(descriptor uintptr) { shutDown(int(descriptor)) })
			go m.caller.Close()
			m.forget()
			ended++
		}
	}
	return ended
}

// symptoms are what a meter has seen of a connection that may have rotted.
type symptoms struct {
	silence silence
	// starved counts the looks at which the client had no window to send in.
	starved uint8
	// fault is whether gRPC has thrown out a call since the last look. It does that to
	// every call once a limit or its table of headers has rotted, and to no sound client.
	fault  bool
	faults uint8
}

// A look that finds a fault adds faultWeight, and each takes one off: the third soon after the first is too many.
const faultWeight, mostFaults = 20, 40

// silence is what a meter knows of calls that their client gave up on. An answer clears it.
type silence struct {
	// fresh is whether there was one since the last look.
	fresh bool
	// looks have passed since the first, and so many of them found a fresh one.
	looks, found uint8
}

// hung takes one look.
func (m *meter) hung() bool {
	if !m.mutex.TryLock() {
		m.locked++
		return m.locked >= hungLooks
	}
	defer m.mutex.Unlock()
	m.locked = 0
	var longest uint8
	for stream, t := range m.tabs {
		owed := len(t.unsent) > 0 || t.complete && !t.lasting
		if t.waited++; !owed || m.out.window <= 0 || m.out.streamWindow+t.window <= 0 {
			t.waited = 0
		}
		m.tabs[stream], longest = t, max(longest, t.waited)
	}
	if longest = max(longest, m.symptoms.look(m.in.window <= 0)); longest > 1 && m.heldUp() {
		m.symptoms = symptoms{}
		for stream, t := range m.tabs {
			t.waited = 0
			m.tabs[stream] = t
		}
		return false
	}
	return longest >= hungLooks
}

// look returns for how many looks the connection has seemed hung.
func (s *symptoms) look(starved bool) (longest uint8) {
	if s.starved++; !starved {
		s.starved = 0
	}
	if s.faults = max(s.faults, 1) - 1; s.fault {
		s.faults += faultWeight
	}
	if s.fault = false; s.faults > mostFaults {
		return hungLooks
	}
	return max(s.starved, s.silence.look())
}

// look wants more than a burst of calls that were given up, and one of them recent.
func (s *silence) look() (longest uint8) {
	if s.fresh {
		s.found = min(s.found, hungLooks) + 1
	}
	if s.found > 0 {
		s.looks = min(s.looks, hungLooks) + 1
	}
	if s.fresh && s.found >= 3 {
		longest = s.looks
	}
	s.fresh = false
	return longest
}

// tapped notes that gRPC has understood a call's headers.
func (p *Port) tapped(ctx context.Context, method string) {
	service, name, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	known := slices.ContainsFunc(p.services[service].Methods, func(m grpc.MethodInfo) bool { return m.Name == name })
	if known || service == pb.Auth_ServiceDesc.ServiceName {
		gate.AddressOf(ctx).Transport.(*meter).untapped--
	}
}

// heldUp reports whether the client has yet to take what was written.
func (m *meter) heldUp() (held bool) {
	_ = m.raw.Control(func(descriptor uintptr) { held = queued(int(descriptor), unix.SIOCOUTQNSD) > 0 })
	return held || m.out.window <= 0
}

// mayLast excuses a call from being answered soon.
func mayLast(ctx context.Context) {
	if m, ok := gate.AddressOf(ctx).Transport.(*meter); ok {
		m.amend(streamID(ctx), func(t tab) tab {
			t.lasting = true
			return t
		})
	}
}

// unread is a socket with bytes waiting, of which so many had been read before.
type unread struct{ inode, read uint64 }

// lookAtSockets makes the witness of bytes that nobody reads. It asks the kernel for the
// sockets too, since rot may have made the process forget one.
func lookAtSockets(listener net.Addr) func() int {
	var waited map[unread]int
	address, _ := listener.(*net.TCPAddr)
	return func() (ended int) {
		before := waited
		waited = map[unread]int{}
		for _, descriptor := range descriptors() {
			if socket, found := unreadAt(descriptor, address); found {
				if waited[socket] = before[socket] + 1; waited[socket] >= hungLooks && ended < mostHung {
					shutDown(descriptor)
					ended++
				}
			}
		}
		return ended
	}
}

func descriptors() (all []int) {
	directory, err := os.Open("/proc/self/fd")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		if descriptor, err := strconv.Atoi(name); err == nil {
			all = append(all, descriptor)
		}
	}
	return all
}

// unreadAt leaves out a client that does not read, since it is then not listened to either.
func unreadAt(descriptor int, listener *net.TCPAddr) (_ unread, found bool) {
	waiting := queued(descriptor, unix.SIOCINQ)
	if waiting <= 0 || !acceptedBy(descriptor, listener) || queued(descriptor, unix.SIOCOUTQNSD) > 0 {
		return unread{}, false
	}
	var file unix.Stat_t
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State != unix.BPF_TCP_ESTABLISHED || unix.Fstat(descriptor, &file) != nil {
		return unread{}, false
	}
	// If more came meanwhile, the two figures do not fit.
	return unread{file.Ino, info.Bytes_received - uint64(waiting)}, queued(descriptor, unix.SIOCINQ) == waiting
}

func acceptedBy(descriptor int, listener *net.TCPAddr) bool {
	var ip net.IP
	var port int
	switch local, _ := unix.Getsockname(descriptor); local := local.(type) {
	case *unix.SockaddrInet4:
		ip, port = local.Addr[:], local.Port
	case *unix.SockaddrInet6:
		ip, port = local.Addr[:], local.Port
	}
	return listener != nil && port == listener.Port && (listener.IP.IsUnspecified() || listener.IP.Equal(ip))
}

// queued is 0 for what is not a socket.
func queued(descriptor int, which uint) int {
	size, err := unix.IoctlGetUint32(descriptor, which)
	if err != nil {
		return 0
	}
	return int(size)
}

func shutDown(descriptor int) { _ = unix.Shutdown(descriptor, unix.SHUT_RDWR) } // it may have ended already
