//go:build !linux

package supervisor

import (
	"context"
	"os"
	"syscall"
)

// Main runs work and exits. Supervision needs Linux.
func Main(work Work) { exit(perform(work, make(chan os.Signal, 1), func(uint64) {})) }

// EndsWithParent has no effect off Linux.
func EndsWithParent() *syscall.SysProcAttr { return nil }

// Processes finds none off Linux.
func Processes() []Process { return nil }

// Retire stops nothing off Linux.
func Retire(context.Context, func(Process) bool) error { return nil }
