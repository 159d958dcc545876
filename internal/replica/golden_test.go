package replica

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/format/golden"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// alone is a group of one.
type alone struct {
	*Replica
	config *Config
	mail   []any
	stamps []protocol.AppliedState
	// replies are those of the last answer to readTicket.
	replies [][]byte
	// halted, if set, says when to stop.
	halted func() bool
	// idle keeps the checkpointer from its work in the background.
	idle bool
}

func newAlone(t *testing.T) *alone {
	config := founded(t)
	config.Store.ChunkSize, config.Consensus.SaveBytes, config.WAL.Spares = merkle.DefaultChunkSize, 48<<10, 1
	return &alone{Replica: New(config), config: config}
}

func (a *alone) post(mail any) { a.mail = append(a.mail, mail) }

func (a *alone) run(ticks int) {
	for range ticks {
		for actor := range Actors {
			a.handle(actor, Tick{Clock: protocol.Built, Elapsed: protocol.TickInterval})
		}
		if !a.idle {
			a.Work(a.post)
		}
		for ; len(a.mail) > 0; a.mail = a.mail[1:] {
			if progress, ok := a.mail[0].(protocol.Progress); ok {
				a.stamps = append(a.stamps, progress.State)
			}
			if answer, ok := a.mail[0].(protocol.Answer); ok && answer.Ticket == readTicket {
				a.replies = answer.Replies
			}
			a.handle(AddressOf(a.mail[0]), a.mail[0])
		}
	}
}

func (a *alone) handle(actor Address, mail any) {
	if actor < Actors && (a.halted == nil || !a.halted()) {
		a.Handle(actor, []any{mail}, a.post)
	}
}

const readTicket = 1 << 40

var places = []string{"log", "checkpoints", "marks"}

func (a *alone) directories() map[string]disk.Dir {
	return map[string]disk.Dir{"log": a.config.Log, "checkpoints": a.config.Checkpoints, "marks": a.config.Marks}
}

// calledTheRoll returns the index at which the state was whole when a roll call opened its only epoch, or zero.
func (a *alone) calledTheRoll() uint64 {
	request := pb.WrapRequest(&pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{}}})
	response := must(pb.UnwrapResponse(a.stateMachine.kv.ReadBatch(kvapi.AppendRequest(nil, request))[0], request))
	if epochs := response.GetEpochs().GetEpochs(); len(epochs) == 1 && epochs[0].RollCall {
		return epochs[0].LastIndex
	}
	return 0
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// everyKindOfWrite has # for the number of its round.
const everyKindOfWrite = `session_open{}
lease_grant{id:#1 ttl:2}
lease_grant{ttl:600}
lease_grant{id:#2 ttl:600}
put{key:"brief/#" lease:#1}
put{key:"held/#" lease:#2}
lease_renew{id:#2}
put{key:"large/#" value:"LARGE"}
session{id:1 epoch:1 sequence:#} add{key:"count" delta:#}
txn{compare{key:"count" target:COMPARE_TARGET_VERSION relation:RELATION_GREATER} success{put{key:"a#"}} success{put{key:"b#"}}}
delete_range{key:"a" range_end:"b" prev_kv:true}
add{key:"large/#"}
lease_revoke{id:22}
compact{revision:#}`

// goldenDisk has a checkpoint, a log after it, and a mark with the last seal.
func goldenDisk(t *testing.T) []byte {
	a := newAlone(t)
	defer a.Close()
	a.run(100)
	for round, last := 1, 1<<30; round <= last; round++ {
		lines := strings.NewReplacer("#", fmt.Sprint(round), "LARGE", strings.Repeat("v", 3000)).Replace(everyKindOfWrite)
		var data []byte
		for line := range strings.Lines(lines) {
			request := new(pb.Request)
			must(0, prototext.Unmarshal([]byte(line), request))
			data = kvapi.AppendRequest(data, pb.WrapRequest(request))
		}
		a.post(protocol.Submit{Ticket: protocol.Nonce(round), Data: data})
		if a.run(50); a.stateMachine.Saved.Position > 0 {
			last = min(last, round+3)
		}
	}
	var archive bytes.Buffer
	out := zip.NewWriter(&archive)
	for _, place := range places {
		directory := a.directories()[place]
		for _, name := range must(directory.List()) {
			file := must(directory.Open(name))
			must(io.Copy(must(out.Create(place+"/"+name)), io.NewSectionReader(file, 0, must(file.Size()))))
		}
	}
	must(0, out.Close())
	return archive.Bytes()
}

// unpackGolden returns a replica, not yet started, on the golden disk of a format, and the mark there.
func unpackGolden(t *testing.T, version int) (*alone, protocol.Mark) {
	archive := must(os.ReadFile(fmt.Sprintf("testdata/disk-%d.zip", version)))
	a := newAlone(t)
	a.config.Log, a.config.Marks = disk.NewMemory(0), disk.NewMemory(0)
	for _, entry := range must(zip.NewReader(bytes.NewReader(archive), int64(len(archive)))).File {
		a.directories()[path.Dir(entry.Name)].(*disk.Memory).Replace(path.Base(entry.Name), must(io.ReadAll(must(entry.Open()))))
	}
	return a, markOnDisk(a.config)
}

// markOnDisk returns the mark that a start would find. It changes nothing.
func markOnDisk(config *Config) protocol.Mark {
	copied := *config
	copied.Log, copied.Marks = config.Log.(*disk.Memory).Clone(), config.Marks.(*disk.Memory).Clone()
	r := New(&copied)
	defer r.Close()
	return posted[protocol.Recovered](r, protocol.Recover{})[0].Mark
}

// This program must read an earlier one's files, and replay its log to the very state that it sealed.
func TestGoldenDisk(t *testing.T) {
	golden.File(t, fmt.Sprintf("disk-%d.zip", format.Disk), func() []byte { return goldenDisk(t) })
	for version := format.OldestDisk; version <= format.Disk; version++ {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) { replayGolden(t, version) })
	}
}

func replayGolden(t *testing.T, version int) {
	a, mark := unpackGolden(t, version)
	defer a.Close()
	if mark.Anchor.Position == 0 || mark.Seal.Position < mark.Anchor.Position+3 {
		t.Fatalf("The mark cannot be read, or leaves nothing to replay: %+v%s", mark, golden.Advice)
	}
	a.run(200)
	if view := a.View(); !slices.Contains(a.stamps, mark.Seal.AppliedState) || view.State != consensus.StateServing || a.calledTheRoll() < mark.Seal.Index {
		t.Fatalf("It is %s in epoch %d, and has not passed through %v.%s", view.State, view.Applied.Epoch, mark.Seal.AppliedState, golden.Advice)
	}
}
