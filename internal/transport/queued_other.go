//go:build !linux

package transport

import "time"

func queuedOn(uintptr) (time.Duration, bool) { return 0, false }
