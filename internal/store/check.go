package store

import (
	"errors"
	"fmt"
	"runtime"
)

// An operation does not pass errors up from every step. It checks what it finds, and
// a check that fails unwinds it to the catch of its exported method.

// errCorrupt is wrapped by every error that a failed check causes.
var errCorrupt = errors.New("store is corrupt")

type failedCheck string

func check(ok bool, otherwise failedCheck) {
	if !ok {
		panic(otherwise)
	}
}

// catch turns a failed check into the sticky error. Go's own bounds checks
// count as checks: any number in derived state may be nonsense, and this way
// none can be forgotten.
func (s *Store) catch() {
	switch cause := recover().(type) {
	case nil:
	case failedCheck, runtime.Error:
		s.err = fmt.Errorf("%w: %v", errCorrupt, cause)
	default:
		panic(cause)
	}
}

// ignoreBounds makes a function return zeros if it follows a number that leads nowhere.
func ignoreBounds() {
	switch cause := recover().(type) {
	case nil, runtime.Error:
	default:
		panic(cause)
	}
}
