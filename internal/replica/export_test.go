package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// exportSpoiled exports a checkpoint of 100 keys, in whose files one row is overwritten with zeros.
func exportSpoiled(t *testing.T, withParity bool) *Replayed {
	files, superseded := disk.NewMemory(0), disk.NewMemory(0)
	config := &Config{Seats: 1, Secret: []byte("secret"), HashKey: checksum.NewKey([32]byte{1}), Checkpoints: files, Superseded: superseded}
	config.complete()
	state := merkle.New(config.Store)
	defer state.Close()
	for machine, i := kv.New(state, &config.KV), 0; i < 100; i++ {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "key%02d", 99-i), Value: make([]byte, 1000)}
		machine.Apply([]kv.Batch{{Data: kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: put}}))}}, -1)
	}
	store, err := checkpoint.Open(files, config.CheckpointStore)
	if err != nil {
		t.Fatal(err)
	}
	for store.Save(state.Snapshot()); !slices.Contains(store.Report().Held, state.Root()); store.Step() {
		store.Tick(0)
	}
	store.Close()
	row, _ := state.Get(kv.EpochKey())
	names, _ := files.List()
	for _, name := range names {
		content := bytes.ReplaceAll(files.Bytes(name), row, make([]byte, len(row)))
		if at := bytes.Index(content, make([]byte, 4000)); !withParity && at >= 0 { // the spacer: a second run of damage
			content[at+3000]++
		}
		files.Overwrite(name, content)
	}
	h := History{Epoch: 1, root: state.Root()}
	h.Name = h.fileName()
	superseded.Overwrite(h.Name, nil)

	exported, err := h.Replay(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(exported.Close)
	return exported
}

func TestExportMendsFromParity(t *testing.T) {
	if lost := exportSpoiled(t, true).Lost; lost != nil {
		t.Errorf("it has lost %v", lost)
	}
}

func TestExportOfACheckpointThatHasLostItsIndexKeepsTheRevisions(t *testing.T) {
	exported := exportSpoiled(t, false)
	response, err := exported.Ask(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte("key50")}}})
	if kvs := response.GetRange().GetKvs(); err != nil || len(kvs) != 1 || kvs[0].ModRevision != 51 || exported.Index != 101 || !exported.AtLeast {
		t.Errorf("it is at index %d, and key50 is %.60v: %v", exported.Index, kvs, err)
	}
}
