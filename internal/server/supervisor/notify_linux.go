package supervisor

import (
	"os"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

// notify reports whether a service manager's socket took the message. Unlike [daemon.SdNotify] it never
// waits, since a manager may stop reading, and the worker needs this thread's heartbeats.
func notify(state string) bool {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return false
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(socket) }()
	return unix.Sendto(socket, []byte(state), 0, &unix.SockaddrUnix{Name: path}) == nil
}

// pingManager shows that the supervisor is alive, to a manager that has asked for it.
func pingManager() {
	if interval, _ := daemon.SdWatchdogEnabled(false); interval > 0 {
		notify(daemon.SdNotifyWatchdog)
	}
}

func underSystemd() bool { return os.Getenv("NOTIFY_SOCKET") != "" }
