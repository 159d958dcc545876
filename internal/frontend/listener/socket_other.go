//go:build !linux

package listener

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const hangUp = unix.POLLHUP

func (*socket) age() time.Duration { return 0 }

func (*socket) unacknowledged() (int, error) { return 0, errors.ErrUnsupported }
