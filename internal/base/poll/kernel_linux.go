package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernel has two instances of epoll. The inner has the sockets, and reports each for as long as it is
// ready, so no event can be lost. The outer has only the inner, and is what Go's runtime waits for.
// It reports once each time that it is armed, since the runtime would otherwise wake a thread for each packet.
type kernel struct {
	inner, outer int
	// file is nil until the first socket comes, so a set of imitations can run in simulated time.
	file    *os.File
	sockets map[int32]*socket
	events  [256]unix.EpollEvent
}

const arrivals = unix.EPOLLIN | unix.EPOLLRDHUP

func (k *kernel) open(wake func()) (err error) {
	if k.inner, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if k.outer, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return errors.Join(err, unix.Close(k.inner))
	}
	err = errors.Join(unix.EpollCtl(k.outer, unix.EPOLL_CTL_ADD, k.inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT}), unix.SetNonblock(k.outer, true))
	if err != nil {
		return errors.Join(err, unix.Close(k.inner), unix.Close(k.outer))
	}
	k.file, k.sockets = os.NewFile(uintptr(k.outer), "epoll"), map[int32]*socket{}
	raw, _ := k.file.SyscallConn() // it fails only for a nil file
	var event [1]unix.EpollEvent
	go raw.Read(func(outer uintptr) bool { //nolint:errcheck // it ends when the file is closed
		if n, _ := unix.EpollWait(int(outer), event[:], 0); n != 0 {
			wake()
		}
		return false
	})
	return nil
}

// take returns nil for what is not a bare TCP connection. It keeps a copy of the descriptor and closes
// the original, which takes the socket out of the runtime's hands.
func (k *kernel) take(set *Set, c *Conn) (driver, error) {
	tcp, bare := c.Conn.(*net.TCPConn)
	if !bare {
		return nil, nil
	}
	raw, err := tcp.SyscallConn()
	if err == nil && k.file == nil {
		err = k.open(set.wake)
	}
	if err != nil {
		return nil, err
	}
	var fd int
	if failed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
		return nil, errors.Join(failed, err)
	}
	if err := unix.EpollCtl(k.inner, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: arrivals, Fd: int32(fd)}); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	tcp.Close()
	avoidPacing(fd)
	s := &socket{kernel: k, conn: c, fd: int32(fd), inverse: ^int32(fd)}
	k.sockets[s.fd] = s
	return s, nil
}

// avoidPacing replaces BBR, which spreads a round's burst over time, with a timer for each packet.
// A process without privileges may be allowed only Reno. See journal/speed/thrift-when-cores-are-short.md.
func avoidPacing(fd int) {
	if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" &&
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // only a matter of speed
	}
}

func (k *kernel) ready(conns []*Conn) (_ []*Conn, more bool) {
	if k.file == nil {
		return conns, false
	}
	n, _ := unix.EpollWait(k.inner, k.events[:], 0) // after an error the set is armed, and tried again
	for _, event := range k.events[:max(n, 0)] {
		s := k.sockets[event.Fd]
		if s == nil || s.fd != event.Fd || !s.sound() {
			// The kernel's word counts. Nobody else will close this socket.
			if k.drop(event.Fd); s != nil {
				s.conn.err, conns = errDamaged, append(conns, s.conn)
			}
			continue
		}
		if s.conn.readable = event.Events&unix.EPOLLIN != 0; event.Events&(unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.conn.err = errAborted
		}
		s.conn.hungUp = event.Events&unix.EPOLLRDHUP != 0
		conns = append(conns, s.conn)
	}
	return conns, n == len(k.events)
}

// drop closes a descriptor only if epoll has it, so that a corrupt number closes no file.
func (k *kernel) drop(fd int32) {
	if delete(k.sockets, fd); unix.EpollCtl(k.inner, unix.EPOLL_CTL_DEL, int(fd), nil) == nil {
		unix.Close(int(fd))
	}
}

func (k *kernel) arm() {
	if k.file != nil && unix.EpollCtl(k.outer, unix.EPOLL_CTL_MOD, k.inner, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil {
		panic(errDamaged) // no socket would be served again
	}
}

func (k *kernel) close() {
	if k.file != nil {
		k.file.Close()
		unix.Close(k.inner)
	}
}

// A socket is a descriptor in epoll.
//
// Invariant: inverse is the inverse of fd. A wrong number would send one client's bytes to another.
// Restored: it is checked at each use, and the connection fails.
type socket struct {
	kernel      *kernel
	conn        *Conn
	fd, inverse int32
}

func (s *socket) sound() bool { return s.fd == ^s.inverse }

// transfer does not tell the scheduler of its system call, which cannot block.
func (s *socket) transfer(call uintptr, data []byte) (int, error) {
	if !s.sound() {
		return 0, errDamaged
	}
	n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, nil
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

func (s *socket) receive(buffer []byte) (int, error) { return s.transfer(unix.SYS_RECVFROM, buffer) }
func (s *socket) send(data []byte) (int, error)      { return s.transfer(unix.SYS_SENDTO, data) }

func (s *socket) await(read, write bool) error {
	if !s.sound() {
		return errDamaged
	}
	event := unix.EpollEvent{Fd: s.fd}
	if read {
		event.Events |= arrivals
	}
	if write {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(s.kernel.inner, unix.EPOLL_CTL_MOD, int(s.fd), &event)
}

func (s *socket) abort() {
	if s.sound() {
		_ = unix.Shutdown(int(s.fd), unix.SHUT_RDWR) // it may have ended already
	}
}

func (s *socket) quiet() bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: s.fd, Events: unix.POLLIN}}, 0)
	return n == 0 && err == nil && s.sound()
}

func (s *socket) unread() (int, error) {
	if !s.sound() {
		return 0, errDamaged
	}
	size, err := unix.IoctlGetUint32(int(s.fd), unix.SIOCINQ)
	return int(size), err
}

func (s *socket) control(use func(fd uintptr)) error {
	if !s.sound() {
		return errDamaged
	}
	use(uintptr(s.fd))
	return nil
}

func (s *socket) release() {
	if s.sound() {
		s.kernel.drop(s.fd)
	}
}
