//go:build !amd64

package merkle

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}
