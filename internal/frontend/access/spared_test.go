package access

import (
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestAnOverloadSparesEachConnectionARenewalNowAndThen(t *testing.T) {
	full := backendtest.Overloaded{Backend: backendtest.New(kv.Limits{}), Rule: func(backend.Request) error { return backend.ErrOverloaded }}
	ctl, began := New(Config{}), time.Now()
	admitted := func(v *visitor, renewal bool, seconds ...int) (at []int) {
		for _, second := range seconds {
			arrived, done := began.Add(time.Duration(second)*time.Second), make(chan error, 1)
			early := v.Precheck(full, renewal, arrived)
			wrapped := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 7}}})
			v.Submit(full, backend.Request{Wrapped: wrapped, Renewal: renewal, Arrived: arrived}, func(_ backend.Reply, err error) { done <- err })
			if err := <-done; err != early {
				t.Errorf("at %d s the early verdict was %v, and the last %v", second, early, err)
			} else if err == nil {
				at = append(at, second)
			}
		}
		return at
	}
	if got := admitted(enter(ctl, 1), true, 0, 10, 20); !slices.Equal(got, []int{0, 10, 20}) {
		t.Error("a quiet controller renewed only at ", got)
	}
	if got := admitted(enter(ctl, 1), true, 0, 0, 1, 2, 3, 3, 4); !slices.Equal(got, []int{0, 3}) {
		t.Error("a flood renewed at ", got)
	}
	if got := admitted(enter(ctl, 1), false, 0, 10); got != nil {
		t.Error("other calls were spared at ", got)
	}
	damaged := enter(ctl, 1)
	damaged.spared.Store(1<<63 - 1)
	if got := admitted(damaged, true, 0, 10); len(got) != 2 {
		t.Error("after damage it renewed only at ", got)
	}
}
