package access

import (
	"context"
	"errors"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// An auditor wants a label for each write. The client leaves while the first copy is in the log.
type auditor struct {
	backend.Backend
	leave func()
}

func (a auditor) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.Sender != nil && request.Sender.Presence() == backend.Gone {
		done(backend.Reply{}, backend.ErrRefused)
		return
	}
	a.leave()
	done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_UNLABELLED}, request.Wrapped)}, nil)
}

func TestAnAuditedWriteIsNotSentAgainOnceItsClientHasLeft(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	put := &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("a")}}}
	if _, err := Do(ctx, auditor{leave: leave}, func() *pb.Request { return put }); !errors.Is(err, backend.ErrRefused) {
		t.Error("the second copy ended with", err)
	}
}
