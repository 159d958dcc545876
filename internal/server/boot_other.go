//go:build !linux

package server

import "syscall"

func bootID() (string, error) { return syscall.Sysctl("kern.boottime") }
