package merkle

import "unsafe"

// prefetchLines is a hint: it reads nothing, and no address can make it fault.
//
//go:noescape
func prefetchLines(start unsafe.Pointer, size uintptr)
