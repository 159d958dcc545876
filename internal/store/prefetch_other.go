//go:build !amd64

package store

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}
