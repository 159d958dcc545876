package corrupt

import (
	"errors"
	"testing"
)

func TestMemoryErrorsShareACauseAndStayDistinct(t *testing.T) {
	log, index := MemoryError("the log"), MemoryError("the index")
	if !errors.Is(log, ErrMemory) || errors.Is(log, index) || log.Error() != "the log" {
		t.Errorf("%q must wrap %q, keep its text, and differ from %q", log, ErrMemory, index)
	}
}
