//go:build !linux

package rawgrpc

func useEveryPort(int) {}
