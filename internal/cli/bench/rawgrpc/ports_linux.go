package rawgrpc

import "golang.org/x/sys/unix"

// useEveryPort names the widest range of local ports, which the system's own still bounds. Otherwise Linux tries
// all even ports before any odd one, and from 14,000 connections to one server on, each dial takes milliseconds.
func useEveryPort(socket int) {
	const all = -1<<16 | 1                                                         // the highest port, and the lowest
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, all) // an older kernel is only slower
}
