//go:build !linux

package listener

import "golang.org/x/sys/unix"

const hangUp = unix.POLLHUP
