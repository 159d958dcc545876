//go:build !linux

package transport

import "net"

func limitWaiting(*net.TCPConn) {}

func measurePath(net.Conn) (path, bool) { return path{}, false }

type tuned struct {
	control func(func(fd uintptr)) error
}

func (*tuned) packets() (sent, resent uint32) { return 0, 0 }
func (*tuned) bearLoss(bool)                  {}
