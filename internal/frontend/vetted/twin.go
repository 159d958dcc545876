package vetted

import (
	"path"
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// CopyTables makes the second set of tables. Call it as the program starts, before the first can have rotted.
func CopyTables() { twins() }

var twins = sync.OnceValue(func() *protoregistry.Files {
	all := new(descriptorpb.FileDescriptorSet)
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		twin := protodesc.ToFileDescriptorProto(file)
		for i, name := range twin.Dependency {
			if file.Imports().Get(i).IsPlaceholder() { // etcd registers its files without their folders
				twin.Dependency[i] = path.Base(name)
			}
		}
		all.File = append(all.File, twin)
		return true
	})
	var files *protoregistry.Files
	encoded, err := proto.Marshal(all) // so that not even a name is shared
	if err == nil {
		err = proto.Unmarshal(encoded, all)
	}
	if err == nil {
		files, err = protodesc.FileOptions{AllowUnresolvable: true}.NewFiles(all)
	}
	if err != nil {
		panic(err) // they are the program's own
	}
	return files
})

func twinOf[Table protoreflect.Descriptor](table Table) (twin Table, found bool) {
	named, _ := twins().FindDescriptorByName(table.FullName())
	twin, found = named.(Table)
	return twin, found
}

// readAgain returns the first reading's error, if the second set of tables leads to the same result.
func readAgain(encoded []byte, decode func([]byte, proto.Message) error, first proto.Message, sum uint64, err error) error {
	table, found := twinOf(first.ProtoReflect().Descriptor())
	if !found {
		return ErrDamaged
	}
	second := dynamicpb.NewMessage(table)
	if failed := decode(encoded, second) != nil; failed != (err != nil) || !failed && sumOfTwin(protoreflect.ValueOfMessage(second)) != sum {
		return ErrDamaged
	}
	return err
}

// sumOfTwin is sumOf for a second reading.
func sumOfTwin(value protoreflect.Value) (sum uint64) {
	switch plain := value.Interface().(type) {
	case protoreflect.List:
		for i := range plain.Len() {
			sum = checksum.OfNumbers(uint64(i+1), sum, sumOfTwin(plain.Get(i)))
		}
	case protoreflect.Message:
		for field, inner := range plain.Range {
			sum += checksum.OfNumbers(uint64(field.Number()), sumOfTwin(inner))
		}
	default:
		return sumOf(reflect.ValueOf(plain))
	}
	return sum
}
