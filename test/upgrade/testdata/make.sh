#!/bin/sh
# Makes the archives of a format with its last program: make.sh 4 5f26434. Those of formats 2 and 3 are ad3443f and 776f9d9.
# It needs root, to fill a replica's disk.
set -eu
cd "$(dirname "$0")/.."
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../.. archive "$2" | tar -x -C "$source"
go -C "$source" build -o keelhaul ./cmd/keelhaul
unshare --mount go test -count 1 -v -run TestMakeArchives . -make -format "$1" -earlier "$source/keelhaul"
