package knownbug

import (
	"io"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAnotherFaultDoesNotPassForTheBug(t *testing.T) {
	for err, fails := range map[error]bool{nil: false, io.ErrClosedPipe: false, io.EOF: true} {
		r := &recorder{TB: t}
		if got := Only(r, err, "closed pipe"); (got == nil) != (err == nil) || r.failed != fails {
			t.Errorf("%v gives %v, and the test failed: %t", err, got, r.failed)
		}
	}
}
