package etcdapi

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func TestStockClientDoesNotRepeatARequestForAColdKey(t *testing.T) {
	for _, readOnly := range []bool{false, true} {
		if err := unavailable(readOnly, false, backend.ErrCold); !errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) {
			t.Error(err)
		}
	}
}
