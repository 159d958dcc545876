package grpccodec

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestMessagesOutliveTheirBuffers(t *testing.T) {
	messages := []proto.Message{
		&v1.Call{Id: 1, Wrapped: []byte("small")},
		&v1.Call{Id: 2, Wrapped: bytes.Repeat([]byte("pooled"), 1000)},
		wrapperspb.String("without generated methods"),
	}
	var codec Codec
	for _, sent := range messages {
		encoded, err := codec.Marshal(sent)
		wire := encoded.Materialize()
		if stock, _ := proto.Marshal(sent); err != nil || !bytes.Equal(wire, stock) {
			t.Fatalf("%+v encodes %v unlike protobuf: %v", codec, sent, err)
		}
		received := sent.ProtoReflect().New().Interface()
		err = codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, received)
		clear(wire)
		if err != nil || !proto.Equal(received, sent) {
			t.Errorf("%+v decodes %v as %v: %v", codec, sent, received, err)
		}
	}
}
