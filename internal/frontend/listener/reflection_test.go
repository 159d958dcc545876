package listener

import (
	"testing"

	"google.golang.org/grpc/credentials/insecure"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

// A tool such as grpcurl knows nothing but what it is sent.
func TestReflectionDescribesAServiceWithAllThatItImports(t *testing.T) {
	client := reflectionv1.NewServerReflectionClient(dial(t, serve(t, Config{Backend: newBackend(t)}), insecure.NewCredentials()))
	for _, service := range []string{"etcdserverpb.KV", "etcdserverpb.Lease", "etcdserverpb.Watch", "grpc.health.v1.Health"} {
		stream := must(client.ServerReflectionInfo(t.Context()))
		must(0, stream.Send(&reflectionv1.ServerReflectionRequest{
			MessageRequest: &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service},
		}))
		var sent descriptorpb.FileDescriptorSet
		for _, encoded := range must(stream.Recv()).GetFileDescriptorResponse().GetFileDescriptorProto() {
			file := new(descriptorpb.FileDescriptorProto)
			must(0, proto.Unmarshal(encoded, file))
			sent.File = append(sent.File, file)
		}
		files, err := protodesc.NewFiles(&sent)
		if err == nil {
			_, err = files.FindDescriptorByName(protoreflect.FullName(service))
		}
		if err != nil {
			t.Errorf("%s: %v", service, err)
		}
	}
}
