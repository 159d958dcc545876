package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func limitUnacknowledged(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// Where the kernel refuses, the echoes find a dead path, only later.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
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
		known = err == nil
	})
	return p, known
}
