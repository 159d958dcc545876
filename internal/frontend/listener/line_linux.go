package listener

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// A line is probed every second, which is the least that the kernel allows, until nobody has asked about it for probedFor.
const probedFor = 3 * time.Second

// Silence implements [backend.Line].
func (l *line) Silence() time.Duration {
	if l.calm == nil {
		l.calm = time.AfterFunc(probedFor, func() {
			l.conn.Inspect(func(descriptor int) { keepAlive(descriptor, 15, 9) }) // as package net has it
		})
	}
	l.calm.Reset(probedFor)
	silence := time.Duration(math.MaxInt64)
	l.conn.Inspect(func(descriptor int) {
		keepAlive(descriptor, 1, 120)
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State == unix.BPF_TCP_ESTABLISHED {
			silence = time.Duration(min(info.Last_data_recv, info.Last_ack_recv)) * time.Millisecond
		}
	})
	return silence
}

// keepAlive has the kernel probe an idle socket, and end it after so many probes in vain. If that fails, its client seems silent.
func keepAlive(descriptor, seconds, probes int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, probes)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds)
}
