//go:build !linux

package cluster

// limitFiles is never reached: Start refuses a system without /proc.
func limitFiles(int, bool) {}
