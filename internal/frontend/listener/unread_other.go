//go:build !linux

package listener

import "net"

// On other systems the kernel is not asked, so this witness finds no hung connections.

func lookAtSockets(net.Addr, func(int) bool) func() int { return func() int { return 0 } }
