//go:build !linux

package client

import "net"

// unacknowledged takes Linux. Elsewhere a byte counts as having left once the kernel has it.
func unacknowledged(net.Conn) int { return 0 }
