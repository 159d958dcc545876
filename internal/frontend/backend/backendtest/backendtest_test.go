package backendtest

import (
	"errors"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func add(b backend.Backend) (count int64, err error) {
	wrapped := pb.WrapRequest(&pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n"), Delta: 1}}})
	done := make(chan error, 1)
	b.Submit(backend.Request{Wrapped: wrapped}, func(reply backend.Reply, err error) {
		if err == nil {
			var response *pb.Response
			response, err = pb.UnwrapResponse(reply.Wrapped, wrapped)
			count = response.GetAdd().GetValue()
		}
		done <- err
	})
	err = <-done
	return count, err
}

func TestRefusedWritesDoNothingAndDroppedOnesTakeEffect(t *testing.T) {
	b := New(kv.Limits{})
	defer b.Close()
	told := 0
	b.Follow(func([]byte) { told++ })

	b.SetReady(errors.New("cut off"))
	if _, err := add(b); !errors.Is(err, backend.ErrRefused) {
		t.Fatal(err)
	}
	b.SetReady(nil)
	b.DropReplies(true)
	if _, err := add(b); !errors.Is(err, backend.ErrUnknown) {
		t.Fatal(err)
	}
	b.DropReplies(false)
	b.SkipFollow(true)
	if count, err := add(b); count != 2 || err != nil || told != 1 {
		t.Fatalf("count %d, error %v, told %d times", count, err, told)
	}
}
