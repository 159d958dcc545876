package supervisor

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A thread that waits for a disk may outlive a kill, and until it ends the kernel keeps the worker's
// sockets open, and even accepts connections. So somebody has to shut them.

// hangUp shuts this process's network sockets, and then the one to the supervisor.
func hangUp() {
	for range 2 { // the second time for what was accepted during the first
		for _, file := range filesOf("/proc/self") {
			shutIfNetwork(file)
		}
	}
	_ = unix.Shutdown(workerSocket, unix.SHUT_RDWR) // the supervisor does not wait long for this
}

// hangUpFor shuts the network sockets of a worker that has crashed or been killed without warning, by
// borrowing them from a thread that is left. That takes Linux 6.9, and does nothing where it is not allowed.
func hangUpFor(pid int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		handle, err := unix.PidfdOpen(id, unix.PIDFD_THREAD)
		if err != nil {
			continue
		}
		path := fmt.Sprintf("/proc/%d/task/%d", pid, id)
		files := filesOf(path)
		for _, file := range files {
			// To close a copy of any other file might wait for the disk.
			if target, _ := os.Readlink(fmt.Sprint(path, "/fd/", file)); !strings.HasPrefix(target, "socket:") {
				continue
			}
			if socket, err := unix.PidfdGetfd(handle, file, 0); err == nil {
				shutIfNetwork(socket)
				unix.Close(socket)
			}
		}
		if unix.Close(handle); len(files) > 0 {
			return // All threads have the same.
		}
	}
}

// filesOf lists the descriptors that a worker has opened.
func filesOf(process string) (files []int) {
	open, _ := os.ReadDir(process + "/fd")
	for _, entry := range open {
		if file, _ := strconv.Atoi(entry.Name()); file > workerCrashPipe {
			files = append(files, file)
		}
	}
	return files
}

func shutIfNetwork(socket int) {
	if domain, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DOMAIN); domain == unix.AF_INET || domain == unix.AF_INET6 {
		_ = unix.Shutdown(socket, unix.SHUT_RDWR) // it may have been closed meanwhile
	}
}
