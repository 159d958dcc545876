package client

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestAnIndexTooLargeForTheWireLiesInTheFuture(t *testing.T) {
	c := connect(t, startGroup(t, 1))
	do(t, c, Put("k", nil))
	for _, index := range []uint64{math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64} {
		if _, err := c.Do(t.Context(), Get("k").At(index)); !errors.Is(err, ErrFutureRevision) {
			t.Errorf("a read at %d: %v", index, err)
		}
		if !do(t, c, If(Created(Key("k"), Less, index), Modified(Key("k"), Less, index))).Succeeded {
			t.Errorf("the key is not older than %d", index)
		}
	}
}

func TestAWatchAfterTheLargestIndexDoesNotBeginNow(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		for _, index := range []uint64{math.MaxInt64, math.MaxUint64} {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			time.AfterFunc(time.Second, func() { do(t, c, Put("k", nil)) })
			for change, err := range c.Watch(ctx, Key("k"), Stamp{Index: index}) {
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("after %d came %v, %v", index, change, err)
				}
			}
		}
	})
}
