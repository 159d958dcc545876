package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Where the kernel refuses, the pings find a dead path, only later.
func limitWaiting(connection *net.TCPConn) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}

func measurePath(connection net.Conn) (p path, known bool) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return p, false
	}
	_ = socket.Control(func(fd uintptr) { // which does nothing once it is closed
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Min_rtt == 0 || info.State != unix.BPF_TCP_ESTABLISHED {
			return
		}
		p.unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		p.segment, p.queue = int(info.Snd_mss), (time.Duration(info.Rtt)-time.Duration(info.Min_rtt))*time.Microsecond
		p.least = time.Duration(info.Min_rtt) * time.Microsecond
		known = err == nil
	})
	return p, known
}
