// Package heap tunes Go's heap for a process that makes garbage quickly. Such a process calls
// [UseHugePages] as it starts. On systems other than Linux the call does nothing.
package heap
