package listener

import "golang.org/x/sys/unix"

// hangUp is the event of a socket whose other end has closed.
const hangUp = unix.POLLRDHUP
