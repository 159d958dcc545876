package listener

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// hangUp is the event of a socket whose other end has closed.
const hangUp = unix.POLLRDHUP

// age is how long ago the kernel last received data. In HTTP/1.1 that is the end of the request.
func (s *socket) age() (age time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) { // it fails only if the socket is closed
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// unacknowledged is how many of the bytes that were written the client's machine has yet to take.
func (s *socket) unacknowledged() (bytes int, err error) {
	closed := s.raw.Control(func(descriptor uintptr) {
		var size uint32
		size, err = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		bytes = int(size)
	})
	return bytes, cmp.Or(closed, err)
}
