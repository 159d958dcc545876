package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func queuedOn(fd uintptr) (_ time.Duration, known bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == 0 {
		return 0, false
	}
	return (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond, true
}
