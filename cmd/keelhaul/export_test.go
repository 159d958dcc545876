package main

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestExportShowsEachWriteOnce(t *testing.T) {
	add := pb.WrapRequest(&pb.Request{Session: &pb.Session{Id: 1, Epoch: 1, Sequence: 1}, Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n")}}})
	renew := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 1}}})
	var data []byte
	for _, wrapped := range [][]byte{renew, add, []byte("rot"), add} {
		data = kv.AppendRequest(data, wrapped)
	}
	records := []protocol.Record{{Entry: protocol.Entry{Position: 4}, Bodies: []protocol.Batch{{Data: data}}}}
	var out strings.Builder
	if err := errors.Join(printRequests(&out, records, false), printRequests(&out, records, true)); err != nil {
		t.Fatal(err)
	}
	if got := strings.ReplaceAll(out.String(), " ", ""); got != "4\tadd:{key:\"n\"}\n"+`{"position":4,"request":{"add":{"key":"bg=="}}}`+"\n" {
		t.Fatal(got)
	}
}

// The history is named for its first record. So only the records tell that it may have had more.
func TestExportFailsIfRecordsLieBeyondAHole(t *testing.T) {
	for hole, positions := range map[bool][]int{false: {0}, true: {0, 2}} {
		directory, secret := disk.NewMemory(0), []byte("secret")
		files := &replica.Config{Seats: 1, Secret: secret, HashKey: checksum.NewKey([32]byte{1}), Superseded: directory}
		signer, head := protocol.NewSigner(secret, 1, 0), protocol.FirstMark(secret, 1, 0).Head
		anchor, _ := binary.Append(nil, binary.BigEndian, protocol.Checkpoint{Position: head.Position, Entry: head.Hash})
		content := replica.Join(nil, anchor)
		for i := range 3 {
			head.Position, head.Prev = head.Position+1, head.Hash
			if signer.SignEntry(&head); slices.Contains(positions, i) {
				content = replica.Join(content, protocol.Encode(nil, &protocol.Record{Entry: head}))
			}
		}
		directory.Overwrite("epoch-1-position-2-"+strings.Repeat("0", 32), content)
		all, _ := replica.Histories(directory)
		command, path := exportCommand(), filepath.Join(t.TempDir(), "backup")
		var said strings.Builder
		command.SetContext(t.Context())
		command.SetOut(&said)
		command.SetErr(&said)
		err := exportBackup(command, 1, files, all[0], path)
		if _, missing := os.Stat(path); missing != nil || (err != nil) != hole || strings.Contains(said.String(), "has a hole") != hole {
			t.Errorf("hole is %v, and it ends with %v, %v:\n%s", hole, err, missing, &said)
		}
	}
}
