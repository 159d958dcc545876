package access

import (
	"errors"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestACallTakesNoStepFromADamagedCopy(t *testing.T) {
	group := backendtest.New(kv.Limits{})
	defer group.Close()
	ctx := (&Address{Caller: new(Caller), Custody: new(Custody)}).Context(t.Context())
	grant := func(ttls ...int64) (*pb.Response, error) {
		return Do(ctx, group, func() *pb.Request {
			defer func() { ttls = ttls[1:] }()
			return &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: ttls[0]}}}
		})
	}
	if _, err := grant(60, 61); !errors.Is(err, backend.ErrRefused) {
		t.Error("a request whose copies differ:", err)
	}
	first, err := grant(60, 60)
	if _, next := grant(60, 60); err != nil || next != nil {
		t.Fatal(err, next)
	}
	first.GetLeaseGrant().Id ^= 1
	if _, err := grant(60, 60); err != ErrDamaged {
		t.Error("a request after an earlier response has changed:", err)
	}
}
