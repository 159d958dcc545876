package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestFileKeepsProducersAndTheirOwners(t *testing.T) {
	from, to, file, alice := newMachine(kv.Limits{}), newMachine(kv.Limits{}), new(bytes.Buffer), kvapi.OwnerOf("alice")
	var sequence uint64
	addAll := func(m machine, duplicates bool) {
		for i := range 100 {
			name := fmt.Append(nil, "p", i)
			add := &pb.Request_Add{Add: &pb.AddRequest{Key: name[:2], Delta: 1}}
			response, err := m.askAs(alice, &pb.Request{Producer: &pb.Producer{Name: name, Sequence: sequence}, Op: add})
			if err != nil || response.Duplicate != duplicates {
				t.Fatal(response, err)
			}
		}
	}
	for i := range 5 {
		from.ask(t.Context(), &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, 2000)}}})
	}
	if _, err := Write(file, Take(t.Context(), func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if sequence < 5 {
			sequence++
			addAll(from, false)
		}
		return from.ask(ctx, request)
	})); err != nil {
		t.Fatal(err)
	}
	verified, err := Verify(bytes.NewReader(file.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Restore(t.Context(), to.ask, verified.Summary, verified.Final(Read(file))); err != nil {
		t.Fatal(err)
	}
	addAll(to, true)
}

func TestFileThatLacksAProducerIsRefused(t *testing.T) {
	file := new(bytes.Buffer)
	Write(file, func(yield func(*pb.Page, error) bool) { yield(&pb.Page{Summary: &pb.Summary{Producers: 1}}, nil) })
	if _, err := Verify(file); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}
