// Package heap tunes Go's heap for a process that makes garbage quickly.
package heap
