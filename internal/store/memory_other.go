//go:build !linux

package store

func mapMemory(size int, _ bool) (data []byte, mapped bool) { return make([]byte, size), false }

func unmapMemory([]byte) {}
