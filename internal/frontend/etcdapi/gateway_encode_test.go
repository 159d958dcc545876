package etcdapi

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// scribble sets some fields of a message. It panics at a kind that appendJSON was not written for.
func scribble(message protoreflect.Message, random *rand.Rand, depth int) {
	draw := func(blank protoreflect.Value) protoreflect.Value {
		number := random.Uint64() >> random.IntN(65)
		if inner, nested := blank.Interface().(protoreflect.Message); nested {
			scribble(inner, random, depth+1)
			return blank
		}
		samples := []any{number%2 == 0, -int64(number), number, uint32(number), protoreflect.EnumNumber(number % 5), "<\"\\\n\x01é"[number%6:], []byte("\xfb\xff\x00{[")[number%6:]}
		return protoreflect.ValueOf(samples[slices.IndexFunc(samples, func(s any) bool { return reflect.TypeOf(s) == reflect.TypeOf(blank.Interface()) })])
	}
	for i, fields := 0, message.Descriptor().Fields(); i < fields.Len() && depth < 6; i++ {
		for range random.IntN(3) {
			if field := fields.Get(i); field.IsList() {
				list := message.Mutable(field).List()
				list.Append(draw(list.NewElement()))
			} else {
				message.Set(field, draw(message.NewField(field)))
			}
		}
	}
}

func TestEveryResponseIsEncodedAsProtojsonDoes(t *testing.T) {
	random, kinds := rand.New(rand.NewPCG(1, 2)), 0
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		name := kind.Descriptor().FullName()
		if !strings.HasSuffix(string(name.Parent()), "pb") || !strings.HasSuffix(string(name), "Response") {
			return true
		}
		kinds++
		for range 100 {
			message := kind.New()
			scribble(message, random, 0)
			var got, want any
			ours, theirs := appendJSON(nil, message), must(etcdJSON.MarshalOptions.Marshal(message.Interface()))
			if json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s: got %s, want %s", name, ours, theirs)
			}
		}
		return true
	})
	if kinds < 40 {
		t.Error("only", kinds, "kinds were found")
	}
}

func BenchmarkEncodingJSON(b *testing.B) {
	for name, shape := range map[string][2]int{"scan": {5000, 224}, "value": {1, 50_000}} {
		pair := &mvccpb.KeyValue{Key: make([]byte, 32), Value: make([]byte, shape[1]), CreateRevision: 1e9, ModRevision: 1e9, Version: 7}
		response := &pb.RangeResponse{Kvs: slices.Repeat([]*mvccpb.KeyValue{pair}, shape[0])}
		buffer := make([]byte, 0, 2*proto.Size(response))
		b.Run(name+"/protojson", func(b *testing.B) {
			for b.Loop() {
				must(etcdJSON.MarshalAppend(buffer, response))
			}
		})
		b.Run(name+"/ours", func(b *testing.B) {
			for b.Loop() {
				appendJSON(buffer, response.ProtoReflect())
			}
		})
	}
}
