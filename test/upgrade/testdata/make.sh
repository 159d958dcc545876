#!/bin/sh
# Makes the archives of a format with its last program: make.sh 7 b4ced4d7. Those of formats 2 to 6 are ad3443f, 776f9d9, 5f26434, 3aab954 and 00e228b.
# It needs root, to fill a replica's disk.
set -eu
cd "$(dirname "$0")/.."
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../.. archive "$2" | tar -x -C "$source"
go -C "$source" build -o keelhaul ./cmd/keelhaul
unshare --mount go test -count 1 -v -run TestMakeArchives . -make -format "$1" -earlier "$source/keelhaul"
