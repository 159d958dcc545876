//go:build !linux

package listener

func yieldCore() {}
