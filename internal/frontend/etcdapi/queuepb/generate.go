// Package queuepb holds the messages of etcd's Lock and Election services.
package queuepb

//go:generate sh -c "protoc -I../../../../api -I. --plugin=protoc-gen-go=$(go -C ../../../../tools tool -n protoc-gen-go) --go_out=paths=source_relative:. queue.proto"
