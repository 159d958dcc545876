//go:build !linux

package transport

import "net"

func limitWaiting(*net.TCPConn) {}

func measurePath(net.Conn) (path, bool) { return path{}, false }
