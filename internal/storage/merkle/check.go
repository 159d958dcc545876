package merkle

import (
	"errors"
	"fmt"
	"runtime"
)

// Internal functions do not return errors. They call check, which panics on failure, and each
// exported method recovers with a deferred catch.

// errCorrupt is wrapped by every error that a failed check causes.
var errCorrupt = errors.New("store is corrupt")

type failedCheck string

func check(ok bool, otherwise failedCheck) {
	if !ok {
		panic(otherwise)
	}
}

// catch turns a failed check into the store's permanent error. A runtime panic, such as an index
// out of range, also counts as a failed check: any number in derived state may be corrupt, and this
// way no bounds check can be forgotten.
func (s *Store) catch() {
	switch cause := recover().(type) {
	case nil:
	case failedCheck, runtime.Error:
		s.err = fmt.Errorf("%w: %v", errCorrupt, cause)
	default:
		panic(cause)
	}
}

// ignoreBounds, when deferred, makes a function return zero values if a corrupt number causes a
// runtime panic.
func ignoreBounds() {
	switch cause := recover().(type) {
	case nil, runtime.Error:
	default:
		panic(cause)
	}
}
