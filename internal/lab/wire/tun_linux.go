package wire

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tun never blocks, so its calls need not tell Go's scheduler.
type tun uintptr

func openTUN(name string) (device, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	return tun(fd), nil
}

func (t tun) read(into []byte) int {
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(t), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)))
	if errno != 0 {
		return 0
	}
	return int(size)
}

// write loses a packet that the kernel refuses, as a network may.
func (t tun) write(packet []byte) {
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(t), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)))
}

func (t tun) close() { unix.Close(int(t)) }

// nap can be shorter than Go's own sleep, which takes a millisecond in an idle process.
func nap(length time.Duration) {
	if length > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(length))), nil) // a signal only cuts it short
	}
}
