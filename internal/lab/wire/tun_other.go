//go:build !linux

package wire

import (
	"errors"
	"time"
)

func openTUN(string) (device, error) { return nil, errors.New("the wire needs Linux") }

func nap(length time.Duration) { time.Sleep(length) }
