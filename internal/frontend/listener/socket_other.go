//go:build !linux

package listener

import (
	"time"

	"golang.org/x/sys/unix"
)

const hangUp = unix.POLLHUP

func (*socket) age() time.Duration { return 0 }
