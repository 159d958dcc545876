package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// counted is a directory that counts the bytes that are read.
type counted struct {
	disk.Dir
	read *int
}

type countedFile struct {
	disk.File
	read *int
}

func (d counted) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return countedFile{file, d.read}, err
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.read += len(p)
	return f.File.ReadAt(p, offset)
}

const coldKeys = 200

func getOf(key, end []byte) []byte {
	return pb.WrapRequest(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: key, RangeEnd: end}}})
}

func coldKey(i int) []byte { return fmt.Append(nil, "k", i) }

// restartedCold returns a replica that serves after a restart, and the bytes that it has read by then. Its
// checkpointer has done no work in the background. Its disk takes a microsecond for each byte.
func restartedCold(t *testing.T, damage ...func(disk.Dir)) (a *alone, read *int) {
	return restartedWithSlice(t, 0, damage...)
}

func restartedWithSlice(t *testing.T, slice int, damage ...func(disk.Dir)) (a *alone, read *int) {
	a, read = newAlone(t), new(int)
	a.config.Savepoints = Savepoints{From: 1, Chunks: 16}
	a.config.CheckpointStore.SliceSize = slice
	a.run(100)
	a.putColdKeys()
	a.Close()
	for _, harm := range damage {
		harm(a.config.Checkpoints)
	}
	a.config.Checkpoints = counted{a.config.Checkpoints, read}
	a.config.Uptime = func() time.Duration { return time.Duration(*read) * time.Microsecond }
	a = &alone{Replica: New(a.config), config: a.config, idle: true}
	t.Cleanup(a.Close)
	for tick := 0; a.View().State != consensus.StateServing; tick++ {
		if a.run(1); tick > 30*second {
			t.Fatalf("it is still %s", a.View().State)
		}
	}
	return a, read
}

func (a *alone) putColdKeys() {
	for i := range coldKeys {
		put := &pb.PutRequest{Key: coldKey(i), Value: fmt.Appendf(nil, "%3000d", i)}
		a.post(protocol.Submit{Ticket: protocol.Nonce(a.config.Random() | 1), Data: kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: put}}))})
		a.run(2)
	}
}

func (a *alone) ask(wrapped []byte) *pb.Response {
	return must(pb.UnwrapResponse(a.stateMachine.kv.ReadBatch(kvapi.AppendRequest(nil, wrapped))[0], wrapped))
}

func TestStartReadsLittleOfTheStateBeforeItServes(t *testing.T) {
	a, read := restartedCold(t)
	if size := int(a.View().Size); *read > size/5 {
		t.Errorf("it read %d bytes before it served a state of %d", *read, size)
	}
	a.idle = false
	if a.run(second); a.View().Cold {
		t.Error("it stays cold")
	}
}

// A disk of 40 MiB/s reads three fifths of a state of 2 GB in 30 s.
func TestKnownBugAStartWithoutAMapReadsTheWholeState(t *testing.T) {
	a, read := restartedCold(t, func(dir disk.Dir) { slotmap.NewWriter(dir, checksum.Key{}, 0).Drop() })
	var wrong error
	if size := int(a.View().Size); *read > size*3/5 {
		wrong = fmt.Errorf("it read %d bytes before it served a state of %d", *read, size)
	}
	knownbug.Shows(t, wrong)
}

// damagedCold is restartedCold, with the files damaged from where a key's value begins.
func damagedCold(t *testing.T, key int, damage func(from []byte)) (a *alone, value []byte) {
	value, found := fmt.Appendf(nil, "%3000d", key), false
	a, _ = restartedCold(t, func(dir disk.Dir) {
		files := dir.(*disk.Memory)
		for _, name := range must(files.List()) {
			data := slices.Clone(files.Bytes(name))
			if at := bytes.Index(data, value); at >= 0 {
				damage(data[at:])
				files.Overwrite(name, data)
				found = true
			}
		}
	})
	if !found {
		t.Fatal("no file has the value")
	}
	return a, value
}

// The state machine cannot wait for a peer's copy.
func TestKnownBugAColdChunkThatParityCannotMendCostsALoadOfTheWholeState(t *testing.T) {
	a, _ := damagedCold(t, 20, func(from []byte) { clear(from[:min(len(from), 32<<10)]) })
	var wrong error
	if a.ask(getOf(coldKey(20), nil)); a.stateMachine.store.Err() != nil {
		wrong = fmt.Errorf("one get has failed the store: %w", a.stateMachine.store.Err())
	}
	knownbug.Shows(t, wrong)
}

func TestAFlipInAColdChunkCostsNoLoadOfTheWholeState(t *testing.T) {
	for _, key := range []int{20, 180} {
		a, value := damagedCold(t, key, func(from []byte) { from[100] ^= 1 })
		got := a.ask(getOf(coldKey(key), nil)).GetRange().GetKvs()
		if a.run(2); len(got) != 1 || !bytes.Equal(got[0].Value, value) || !a.View().Cold {
			t.Errorf("key %d has %d values, and the replica is %s", key, len(got), a.View().State)
		}
		a.idle = false
		a.run(5 * second)
		if view := a.View(); view.Cold || view.State != consensus.StateServing {
			t.Errorf("it is still %s", view.State)
		}
	}
}

func TestLongColdReadIsPutOffAndNotRefusedForGood(t *testing.T) {
	a, _ := restartedCold(t)
	all := getOf([]byte("k"), []byte("l"))
	if got := a.ask(all).Error; got != pb.Error_ERROR_BUSY {
		t.Fatalf("a read of 0.6 s gives %v", got)
	}
	for range 2 {
		a.run(1)
		a.ask(all)
	}
	if a.run(1); a.ask(all).GetRange().GetCount() != coldKeys {
		t.Error("it never succeeds")
	}
}

func TestWaitingForColdChunksDoesNotAgeLeases(t *testing.T) {
	a, read := restartedCold(t)
	before := *read
	a.ask(getOf(coldKey(7), nil))
	waited := time.Duration(*read-before) * time.Microsecond
	if got := a.stateMachine.lived(time.Second); waited == 0 || got != time.Second-waited {
		t.Errorf("%v of a second count, after a wait of %v", got, waited)
	}
}

func TestShortWaitsForColdChunksDoNotAddUpToALateLease(t *testing.T) {
	a, _ := restartedCold(t)
	for key := range 100 {
		a.ask(getOf(coldKey(key), nil))
		if got := a.stateMachine.lived(protocol.TickInterval); got != protocol.TickInterval {
			t.Fatalf("only %v of a tick count", got)
		}
	}
}

func TestSavepointIsLateOnlyWhileTheCheckpointerIsBehind(t *testing.T) {
	a, _ := restartedCold(t)
	if a.putColdKeys(); !a.SavepointIsLate() {
		t.Error("nothing has been saved, and nothing is late")
	}
	a.idle = false
	if a.putColdKeys(); a.SavepointIsLate() {
		t.Error("it stays late")
	}
}
