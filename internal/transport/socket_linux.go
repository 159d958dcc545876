package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Where the kernel refuses, the pings find a dead path, only later.
func limitWaiting(connection *net.TCPConn) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}

func measurePath(connection net.Conn) (p path, known bool) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return p, false
	}
	_ = socket.Control(func(fd uintptr) { // which does nothing once it is closed
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Min_rtt == 0 || info.State != unix.BPF_TCP_ESTABLISHED {
			return
		}
		p.unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		p.segment, p.queue = int(info.Snd_mss), (time.Duration(info.Rtt)-time.Duration(info.Min_rtt))*time.Microsecond
		p.least = time.Duration(info.Min_rtt) * time.Microsecond
		known = err == nil
	})
	return p, known
}

// These are the least times after which TCP sends a packet again.
const usualResend, lossyResend = 200 * time.Millisecond, 20 * time.Millisecond

// tuned is a [kernelSocket]. Control calls a function with the descriptor, unless that is closed.
type tuned struct {
	control func(func(fd uintptr)) error
	// usual is the congestion control that BBR has replaced.
	usual string
}

func (t *tuned) packets() (sent, resent uint32) {
	_ = t.control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sent, resent = info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		}
	})
	return sent, resent
}

// bearLoss needs Linux 6.15 for the shorter wait. BBR must be loaded, and allowed to this process.
func (t *tuned) bearLoss(lossy bool) {
	_ = t.control(func(fd uintptr) {
		congestion, resend := t.usual, usualResend
		if lossy {
			t.usual, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			congestion, resend = "bbr", lossyResend
		}
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resend.Microseconds()))
	})
}
