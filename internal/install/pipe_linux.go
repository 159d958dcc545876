package install

import (
	"os"

	"golang.org/x/sys/unix"
)

// pipeState returns how many bytes wait in a pipe, and whether it has no reader left. Any other file has none waiting.
func pipeState(pipe *os.File) (unread int, abandoned bool) {
	if info, err := pipe.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return 0, false
	}
	// In this order, so that the count of an abandoned pipe is final. An error leaves a zero.
	polled := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	_, _ = unix.Poll(polled, 0)
	count, _ := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return int(count), polled[0].Revents&unix.POLLERR != 0
}
