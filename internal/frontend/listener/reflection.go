package listener

import (
	"path"

	"google.golang.org/grpc/reflection"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func registerReflection(server reflection.GRPCServer) {
	options := reflection.ServerOptions{Services: server, DescriptorResolver: linked{}}
	reflectionv1.RegisterServerReflectionServer(server, reflection.NewServerV1(options))
	reflectionv1alpha.RegisterServerReflectionServer(server, reflection.NewServer(options)) // older tools know no other
}

// linked gives the program's descriptors with imports that can be followed. etcd's files import
// each other by their whole paths, but register under their bare names.
type linked struct{}

func (linked) FindFileByPath(name string) (protoreflect.FileDescriptor, error) {
	file, err := protoregistry.GlobalFiles.FindFileByPath(name)
	if err != nil {
		return nil, err
	}
	return link(file)
}

// FindDescriptorByName returns the file that has the name, which is all that reflection wants.
func (linked) FindDescriptorByName(name protoreflect.FullName) (protoreflect.Descriptor, error) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if err != nil {
		return nil, err
	}
	return link(found.ParentFile())
}

func link(file protoreflect.FileDescriptor) (protoreflect.FileDescriptor, error) {
	var paths []string
	whole, imports := true, new(protoregistry.Files)
	for i := range file.Imports().Len() {
		imported := file.Imports().Get(i).FileDescriptor
		var err error
		if imported.IsPlaceholder() {
			whole = false
			if imported, err = (linked{}).FindFileByPath(path.Base(imported.Path())); err != nil {
				return nil, err
			}
		}
		if err = imports.RegisterFile(imported); err != nil {
			return nil, err
		}
		paths = append(paths, imported.Path())
	}
	if whole {
		return file, nil
	}
	described := protodesc.ToFileDescriptorProto(file)
	described.Dependency = paths
	return protodesc.NewFile(described, imports)
}
