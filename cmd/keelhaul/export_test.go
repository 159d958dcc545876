package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestExportShowsEachWriteOnce(t *testing.T) {
	add := pb.WrapRequest(&pb.Request{Session: &pb.Session{Id: 1, Epoch: 1, Sequence: 1}, Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n")}}})
	renew := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 1}}})
	var data []byte
	for _, wrapped := range [][]byte{renew, add, []byte("rot"), add} {
		data = kvapi.AppendRequest(data, wrapped)
	}
	records := []protocol.Record{{Entry: protocol.Entry{Position: 4}, Bodies: []protocol.Batch{{Data: data}}}}
	var out strings.Builder
	if err := errors.Join(printRequests(&out, records, new(replica.Replayed), false), printRequests(&out, records, new(replica.Replayed), true)); err != nil {
		t.Fatal(err)
	}
	if got := strings.ReplaceAll(out.String(), " ", ""); got != "4\tadd:{key:\"n\"}\n"+`{"position":4,"request":{"add":{"key":"bg=="}}}`+"\n" {
		t.Fatal(got)
	}
}

// exported exports a history that has some of the records at positions 2 to 4, and is named for the position last.
// It returns what was printed, and the errors of the export as a backup and of --requests.
func exported(t *testing.T, last int, positions []uint64, spoil func(anchor []byte), bodies ...protocol.Batch) (said string, asBackup, asRequests error) {
	directory, secret := disk.NewMemory(0), []byte("secret")
	files := &replica.Config{Seats: 1, Secret: secret, HashKey: checksum.NewKey([32]byte{1}), Superseded: directory}
	signer, head := protocol.NewSigner(secret, 1, 0), protocol.FirstMark(secret, 1, 0).Head
	anchor, _ := binary.Append(nil, binary.BigEndian, protocol.Checkpoint{Position: head.Position, Entry: head.Hash})
	if spoil != nil {
		spoil(anchor)
	}
	content := replica.Join(nil, anchor)
	for range 3 {
		head.Position, head.Prev = head.Position+1, head.Hash
		for _, body := range bodies {
			head.Batches = append(head.Batches, body.BatchName)
		}
		if signer.SignEntry(&head); slices.Contains(positions, head.Position) {
			content = replica.Join(content, protocol.Encode(nil, &protocol.Record{Entry: head, Bodies: bodies}))
		}
		head.Batches, bodies = nil, nil
	}
	directory.Overwrite(fmt.Sprintf("epoch-1-position-%d-%032d", last, 0), content)
	all, _ := replica.Histories(directory)
	command, path := exportCommand(), filepath.Join(t.TempDir(), "backup")
	var out strings.Builder
	command.SetContext(t.Context())
	command.SetOut(&out)
	command.SetErr(&out)
	asBackup = exportBackup(command, 1, files, all[0], path)
	if _, err := os.Stat(path); err != nil {
		t.Error(err, asBackup)
	}
	asRequests = new(exportFlags).exportRequests(command, files, all[0])
	return out.String(), asBackup, asRequests
}

// The history is named for its first record. So only the records tell that it may have had more.
func TestExportFailsIfRecordsLieBeyondAHole(t *testing.T) {
	for hole, positions := range map[bool][]uint64{false: {2}, true: {2, 4}} {
		said, asBackup, asRequests := exported(t, 2, positions, nil)
		if (asBackup != nil) != hole || (asRequests != nil) != hole || strings.Contains(said, "has a hole") != hole {
			t.Errorf("hole is %v, and it ends with %v, %v:\n%s", hole, asBackup, asRequests, said)
		}
	}
}

func TestExportFailsIfTheLastRecordIsLost(t *testing.T) {
	for name, spoil := range map[string]func([]byte){
		"alone":           nil,
		"with the anchor": func(anchor []byte) { copy(anchor, strings.Repeat("\x55", len(anchor))) },
	} {
		if said, asBackup, asRequests := exported(t, 4, []uint64{2, 3}, spoil); asBackup == nil || asRequests == nil {
			t.Errorf("%s: it ends with %v, %v:\n%s", name, asBackup, asRequests, said)
		}
	}
}

// A write to an audited key is refused once, and its replica sends it again with a label.
func TestExportLeavesOutRefusedWrites(t *testing.T) {
	label := &pb.AuditLabel{Millis: 1}
	audit := pb.WrapRequest(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: &pb.AuditSetRequest{KeepMillis: 1000, MaxBytes: 1 << 20}}})
	add := pb.WrapRequest(&pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("meter")}}})
	orphan := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("orphan"), Lease: 7}}})
	var data []byte
	for _, wrapped := range [][]byte{kvapi.WithLabel(audit, label), add, kvapi.WithLabel(orphan, label), kvapi.WithLabel(add, label)} {
		data = kvapi.AppendRequest(data, wrapped)
	}
	batch := protocol.Batch{Data: data}
	batch.SetHash()
	said, _, err := exported(t, 2, []uint64{2}, nil, batch)
	if err != nil || strings.Count(said, "meter") != 1 || strings.Contains(said, "orphan") {
		t.Errorf("%v\n%s", err, said)
	}
}

func TestAListOfWritesThatLacksARestoreFails(t *testing.T) {
	begin := &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Begin{Begin: &pb.Summary{Epoch: 1, Index: 1}}}
	data := kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Restore{Restore: begin}}))
	batch := protocol.Batch{Data: data}
	batch.SetHash()
	if _, _, err := exported(t, 2, []uint64{2}, nil, batch); !strings.Contains(fmt.Sprint(err), "a restore or an import") {
		t.Error("it ends with", err)
	}
}

func TestALateCopyOfARestoresLastStepIsNoRestore(t *testing.T) {
	last := &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Page{Page: &pb.Page{Summary: &pb.Summary{Epoch: 1, Index: 1}}}}
	data := kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Restore{Restore: last}}))
	records := []protocol.Record{{Entry: protocol.Entry{Epoch: 2}, Bodies: []protocol.Batch{{Data: data}}}, {Entry: protocol.Entry{Epoch: 3}}}
	if holdRestore(records[:1]) || !holdRestore(records) {
		t.Error("it should count only if an epoch follows it")
	}
}
