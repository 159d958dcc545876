//go:build race

package main

// The race detector takes up to ten times the memory that it watches, and the
// supervisor would replace a worker that holds so much.
func init() { memoryFactor = 10 }
