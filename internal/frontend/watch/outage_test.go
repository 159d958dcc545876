package watch

import (
	"context"
	"testing"
	"time"
)

func TestGraceLengthensAnOutageOnlyWhileItLasts(t *testing.T) {
	grace := 3 * time.Second
	o := outage{life: t.Context(), ready: func() error { return context.Canceled }, grace: func() time.Duration { return grace }}
	ended := func(after time.Duration) bool {
		for range after / pollInterval {
			o.poll()
		}
		return o.serving.Err() != nil
	}
	if o.end(); ended(3900*time.Millisecond) || !ended(pollInterval) {
		t.Error("a slow election does not get 4 s")
	}
	if o.end(); ended(2 * time.Second) {
		t.Error("the second one does not")
	}
	if grace = 0; !ended(pollInterval) {
		t.Error("a replica that has been cut off meanwhile keeps its clients")
	}
}
