package client

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unacknowledged is how many of the bytes written to a socket the kernel still holds, if that can be told.
func unacknowledged(socket net.Conn) (bytes int) {
	if socket, ok := socket.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		}
	}
	return bytes
}
