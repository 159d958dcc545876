#!/bin/sh
# Regenerates the Go code of api/keelhaul/v1. It needs protoc (Debian's
# protobuf-compiler); the plugins' versions are pinned in this module.
set -eu
cd "$(dirname "$0")"
protoc --proto_path=../api \
	--plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
	--plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" \
	--plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
	--go_out=paths=source_relative:../api \
	--go-grpc_out=paths=source_relative:../api \
	--go-vtproto_out=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size:../api \
	../api/keelhaul/v1/*.proto
