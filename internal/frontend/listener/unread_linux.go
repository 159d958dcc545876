package listener

import (
	"fmt"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// unread identifies a socket with bytes waiting, and how many bytes had been read from it before.
type unread struct{ inode, read uint64 }

// lookAtSockets makes the witness of bytes that nobody reads. It asks the kernel for the
// sockets too, since corruption may have made the process forget one.
func lookAtSockets(listener net.Addr, excused func(descriptor int) bool) func() int {
	var waited map[unread]int
	var crowd int
	address, _ := listener.(*net.TCPAddr)
	return func() (ended int) {
		before, patience := waited, rpc.Patience(crowd)
		waited, crowd = map[unread]int{}, 0
		for _, descriptor := range readable() {
			if excused(descriptor) {
				continue
			}
			if socket, found := unreadAt(descriptor, address); found {
				if waited[socket] = before[socket] + 1; waited[socket] >= rpc.HungLooks/2 {
					crowd++
				}
				if waited[socket] >= patience && ended < rpc.MaxHung {
					_ = unix.Shutdown(descriptor, unix.SHUT_RDWR) // it may have ended already
					ended++
				}
			}
		}
		return ended
	}
}

// readable returns the process's descriptors from which there is something to read.
func readable() (descriptors []int) {
	status, _ := os.ReadFile("/proc/self/status")
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var size int
	_, _ = fmt.Sscan(field, &size) // then there are none
	var polled [64]unix.PollFd
	for first := 0; first < size; first += len(polled) {
		for i := range polled {
			polled[i] = unix.PollFd{Fd: int32(first + i), Events: unix.POLLIN}
		}
		_, err := unix.Poll(polled[:], 0)
		for _, p := range polled {
			// After an error any may be.
			if err != nil || p.Revents&unix.POLLIN != 0 {
				descriptors = append(descriptors, int(p.Fd))
			}
		}
	}
	return descriptors
}

// unreadAt reports whether a client's socket has unread bytes. It ignores a client that is not
// reading, since the server then stops reading from that client too.
func unreadAt(descriptor int, listener *net.TCPAddr) (_ unread, found bool) {
	waiting := queued(descriptor, unix.SIOCINQ)
	if waiting <= 0 || !acceptedBy(descriptor, listener) || backedUp(descriptor) {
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

// backedUp reports whether written bytes are waiting for the client to take them.
func backedUp(descriptor int) bool { return queued(descriptor, unix.SIOCOUTQNSD) > 0 }
