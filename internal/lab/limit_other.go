//go:build !linux

package lab

// limitFiles is never reached: Start refuses a system without /proc.
func limitFiles(int, bool) {}
