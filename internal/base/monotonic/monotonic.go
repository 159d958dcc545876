// Package monotonic reads the machine's monotonic clock.
package monotonic

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since the boot. It reads the same in every process, and is never set.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return time.Duration(now.Nano())
}
