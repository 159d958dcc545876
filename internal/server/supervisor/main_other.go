//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

// Main runs work and exits. Supervision needs Linux.
func Main(work Work) { exit(perform(work, make(chan os.Signal, 1), func(uint64) {})) }

// EndsWithParent has no effect off Linux.
func EndsWithParent() *syscall.SysProcAttr { return nil }
