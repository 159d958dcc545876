//go:build !linux

package merkle

func mapMemory(size int, _ bool) (data []byte, mapped bool) { return make([]byte, size), false }

func unmapMemory([]byte) {}
