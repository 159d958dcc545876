//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func limitUnacknowledged(_, _ string, _ syscall.RawConn) error { return nil }

func measurePath(net.Conn) (path, bool) { return path{}, false }
