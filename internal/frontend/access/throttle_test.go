package access

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleSparesControllersAndOtherNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctl := New(Config{})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var clients sync.WaitGroup
		defer clients.Wait()
		shared := enter(ctl, 1)
		clients.Go(func() {
			for flood := new(Allowance); ctx.Err() == nil; {
				shared.Throttle(ctx, flood, false)
			}
		})
		send := func(c *visitor, messages int, every time.Duration) {
			for stream := new(Allowance); sleep(ctx, every); {
				began := time.Now()
				for range messages {
					c.Throttle(ctx, stream, false)
				}
				if waited := time.Since(began); waited > 0 {
					t.Errorf("%d messages waited for %v", messages, waited)
					cancel()
				}
			}
		}
		for range 2000 {
			clients.Go(func() { send(shared, 2, time.Second) })
		}
		send(enter(ctl, 2), 20_000, time.Second) // a proxy
	})
}

func TestCorruptAllowanceHoldsNobodyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, garbage := range []int64{math.MaxInt64, math.MinInt64, int64(time.Since(origin) + time.Hour)} {
			var a Allowance
			if a.fullAt.Store(garbage); !a.take(streamInterval, streamBurst) {
				t.Error("nothing is left with ", garbage)
			}
		}
	})
}
