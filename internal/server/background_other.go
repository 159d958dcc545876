//go:build !linux

package server

// Only Linux gives each thread a niceness of its own.
func lowerThread(int) {}

func readUsage() usage { return usage{} }

func batchThreads(bool) {}
