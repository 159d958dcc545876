package backup

import (
	"context"
	"errors"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func TestRightsToEveryKeyAreNotEnough(t *testing.T) {
	identity := rights.Identity{Name: "wide", Write: []string{""}}
	ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		if identity.Allows(request) {
			t.Fatal("it may ask", request)
		}
		return nil, pb.Error_ERROR_DENIED
	}
	if _, err := Write(nil, Take(t.Context(), ask)); !errors.Is(err, pb.Error_ERROR_DENIED) {
		t.Error(err)
	}
	if _, err := Restore(t.Context(), ask, new(pb.Summary), nil); !errors.Is(err, pb.Error_ERROR_DENIED) || errors.Is(err, ErrUnfinished) {
		t.Error(err)
	}
}
