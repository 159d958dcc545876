#!/bin/sh
# Makes the archives with the last program of format 2. It needs root, to fill a replica's disk.
set -eu
cd "$(dirname "$0")/.."
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../.. archive ad3443f | tar -x -C "$source"
go -C "$source" build -o keelhaul ./cmd/keelhaul
unshare --mount go test -count 1 -v -run TestMakeArchives . -make -earlier "$source/keelhaul"
