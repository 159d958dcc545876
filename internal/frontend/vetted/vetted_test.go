package vetted

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var etcdJSON = protojson.MarshalOptions{UseProtoNames: true}

// scribble sets some fields of a message. It panics at a kind that this package was not written for.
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
			ours, theirs := AppendJSON(nil, message.Interface()), must(etcdJSON.Marshal(message.Interface()))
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

func TestEveryMessagePassesAndAnyOtherIsToldFromIt(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		name := string(kind.Descriptor().FullName())
		if !strings.HasPrefix(name, "etcdserverpb.") || strings.Contains(name, "Internal") || !strings.HasSuffix(name, "Request") && !strings.HasSuffix(name, "Response") {
			continue
		}
		for range 100 {
			message, other := kind.New().Interface(), kind.New().Interface()
			scribble(message.ProtoReflect(), random, 0)
			encoded := must(proto.Marshal(message))
			fromWire, fromJSON := kind.New().Interface(), kind.New().Interface()
			intact := must(new(Client).Decode(encoded, fromWire))
			if must(new(Client).DecodeJSON(must(protojson.Marshal(message)), fromJSON)); !Same(fromWire, message) || !Same(fromJSON, message) || !intact() ||
				strings.HasSuffix(name, "Response") && !Encodes(encoded, message) {
				t.Fatalf("%s: a false alarm for %v", name, message)
			}
			if len(encoded) == 0 {
				continue
			}
			if encoded[random.IntN(len(encoded))] ^= 1 << random.IntN(8); Encodes(encoded, message) {
				t.Fatalf("%s: %x passes for %v", name, encoded, message)
			}
			if _, err := new(Client).Decode(encoded, other); err == nil && !proto.Equal(other, message) {
				if must(new(Client).Decode(encoded, fromWire)); intact() || Same(other, message) {
					t.Fatalf("%s: %v passes for %v", name, other, message)
				}
			}
		}
	}
}

// The table is the whole process's, so this test must not run in parallel.
func TestAFlipInTheWireTableChangesNoMessage(t *testing.T) {
	sound := &pb.RangeRequest{Limit: 7}
	encoded := must(proto.Marshal(sound))
	table := reflect.ValueOf(sound.ProtoReflect().Type()).Elem().FieldByName("denseCoderFields")
	offset := (*uintptr)(unsafe.Pointer(table.Index(3).Elem().FieldByName("offset").UnsafeAddr()))
	*offset += 8 // so the limit is taken for the revision, both ways
	defer func() { *offset -= 8 }()
	if _, err := new(Client).Decode(encoded, new(pb.RangeRequest)); err != ErrDamaged {
		t.Error("a request is decoded:", err)
	}
	if Encodes(must(proto.Marshal(sound)), sound) {
		t.Error("a reply is encoded")
	}
}

func FuzzNoRequestRaisesAFalseAlarm(f *testing.F) {
	kinds := []proto.Message{new(pb.TxnRequest), new(pb.WatchRequest), new(pb.RangeRequest), new(pb.AuthenticateRequest), new(pb.Compare)}
	random := rand.New(rand.NewPCG(5, 6))
	for i, kind := range kinds {
		message := kind.ProtoReflect().New()
		scribble(message, random, 3)
		f.Add(uint8(i), must(proto.Marshal(message.Interface())))
		f.Add(uint8(i), AppendJSON(nil, message.Interface()))
		f.Add(uint8(i), []byte("\x0a\x00\x18\x00\x20\x80\x00\x3a\x00\x28\x81\x80\x80\x80\x10"))
		f.Add(uint8(i), []byte(`{"key":"","value":"-_8","limit":"1e2","sortOrder":"NOVEL","success":[{"requestPut":{}}],"create_request":{"filters":[0,"NOVEL"]},"name":null}`))
	}
	f.Fuzz(func(t *testing.T, kind uint8, encoded []byte) {
		for _, decode := range []func([]byte, proto.Message) (func() bool, error){Client{}.Decode, Client{}.DecodeJSON} {
			if intact, err := decode(encoded, kinds[int(kind)%len(kinds)].ProtoReflect().New().Interface()); err == ErrDamaged || !intact() {
				t.Error(err)
			}
		}
	})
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
				AppendJSON(buffer, response)
			}
		})
	}
}
