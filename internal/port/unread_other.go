//go:build !linux

package port

import "net"

// Elsewhere the kernel is not asked, so every client is excused.

func lookAtSockets(net.Addr) func() int { return func() int { return 0 } }
func backedUp(int) bool                 { return true }
