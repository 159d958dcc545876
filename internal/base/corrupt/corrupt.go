// Package corrupt has the error that every layer wraps when it finds its own memory
// corrupt. The cure is always to discard that memory and start again from disk.
package corrupt

import "errors"

// ErrMemory matches, with [errors.Is], every error that [MemoryError] returns.
var ErrMemory = errors.New("memory is corrupt")

// MemoryError returns a distinct error that has the given text and wraps [ErrMemory].
// Each layer declares its own, so that a caller can tell what to start again.
func MemoryError(text string) error { return &memoryError{text} }

type memoryError struct{ text string }

func (e *memoryError) Error() string { return e.text }
func (e *memoryError) Unwrap() error { return ErrMemory }
