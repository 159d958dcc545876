package replica

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// These test each actor's own checks. Package sim tests the four together.

func founded(t *testing.T) *Config {
	config := &Config{
		Secret: []byte("test"), HashKey: checksum.NewKey([32]byte{1}), Seats: 1, Random: rand.New(rand.NewPCG(1, 1)).Uint64,
		Log: disk.NewMemory(0), Checkpoints: disk.NewMemory(0), Superseded: disk.NewMemory(0), Marks: disk.NewMemory(0), MarkName: "mark",
		Consensus: protocol.DefaultLimits, Store: merkle.Options{ChunkSize: 256}, WAL: wal.Options{Segment: 64 << 10},
	}
	if err := Format(config); err != nil {
		t.Fatal(err)
	}
	starts := 0
	config.FirstStart = func() bool { starts++; return starts == 1 }
	return config
}

// posted gives mail to the actor that it is for, and returns what comes back of one type.
func posted[T any](r *Replica, mail any) (found []T) {
	r.Handle(AddressOf(mail), []any{mail}, func(reply any) {
		if reply, ok := reply.(T); ok {
			found = append(found, reply)
		}
	})
	return found
}

// logged runs a group of one until it has answered a put, and returns its log.
func logged(t *testing.T) (records []protocol.Record) {
	config := founded(t)
	r := New(config)
	defer r.Close()
	records = []protocol.Record{{Entry: protocol.FirstMark(config.Secret, 1, 0).Head}}
	var mail []any
	answered, submitted := false, false
	post := func(item any) { mail = append(mail, item) }
	for range 200 {
		for actor := range Actors {
			r.Handle(actor, []any{Tick{Clock: protocol.Built}}, post)
		}
		if !submitted && r.View().State == consensus.StateServing {
			put := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("feeder/7"), Value: []byte("open")}}})
			post(protocol.Submit{Ticket: 7, Data: kvapi.AppendRequest(nil, put)})
			submitted = true
		}
		for ; len(mail) > 0; mail = mail[1:] {
			switch item := mail[0].(type) {
			case protocol.Written:
				records = append(records, item.Records...)
			case protocol.Answer:
				answered = answered || item.Ticket == 7
			}
			if actor := AddressOf(mail[0]); actor < Actors {
				r.Handle(actor, mail[:1], post)
			}
		}
		if answered {
			return records
		}
	}
	t.Fatalf("a group of one is still %s", r.View().State)
	return nil
}

func corrupted(record protocol.Record) protocol.Record {
	record.Bodies = slices.Clone(record.Bodies)
	record.Bodies[0].Data = bytes.Replace(record.Bodies[0].Data, []byte("open"), []byte("opan"), 1)
	return record
}

func TestLogWriterFindsTheFirstMarkOnlyInItsOwnSeat(t *testing.T) {
	config := founded(t)
	first := protocol.FirstMark(config.Secret, 1, 0)
	want := []protocol.Recovered{{Entries: []protocol.Entry{first.Head}, Mark: first, Copy: first, FirstStart: true}}
	if got := posted[protocol.Recovered](New(config), protocol.Recover{}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	config.Binding[0]++
	if got := posted[protocol.Recovered](New(config), protocol.Recover{}); len(got) != 1 || got[0].Mark.Incarnation != 0 || got[0].Copy.Incarnation != 0 {
		t.Errorf("another seat finds %+v", got)
	}
}

func TestLogWriterNeitherStoresNorSendsCorruptData(t *testing.T) {
	records, config := logged(t), founded(t)
	r, record := New(config), records[len(records)-1]
	mark := protocol.FirstMark(config.Secret, 1, 0)
	if len(posted[protocol.Written](r, protocol.Write{Records: []protocol.Record{corrupted(record)}, Mark: mark})) > 0 {
		t.Fatal("a corrupt record is written")
	}
	rottenMark := mark
	rottenMark.Incarnation++
	if len(posted[protocol.Written](r, protocol.Write{Mark: rottenMark})) > 0 {
		t.Fatal("a corrupt mark is written")
	}
	if len(posted[protocol.Written](r, protocol.Write{Records: []protocol.Record{record}, Mark: mark})) != 1 {
		t.Fatal("a good record is not written")
	}
	request := protocol.ReadRecords{Fetched: protocol.Fetched{Records: []protocol.Record{{Entry: record.Entry}}}}
	if got := posted[protocol.Received](r, request)[0].Message.(*protocol.Fetched).Records; !reflect.DeepEqual(got, []protocol.Record{record}) {
		t.Fatalf("wrote %+v, and read %+v", record, got)
	}

	log := config.Log.(*disk.Memory)
	names, _ := log.List()
	for _, name := range names {
		log.Overwrite(name, bytes.ReplaceAll(log.Bytes(name), []byte("open"), []byte("opan")))
	}
	if lost := posted[protocol.Lost](r, request); len(lost) != 1 || !slices.Equal(lost[0].Records, []checksum.Hash{record.Hash}) {
		t.Errorf("after corruption it reports %+v", lost)
	}
	if got := posted[protocol.Received](r, request)[0].Message.(*protocol.Fetched).Records; len(got) > 0 {
		t.Errorf("after corruption it sends %+v", got)
	}
}

func TestLogWriterReadsForOnePeerBetweenWrites(t *testing.T) {
	var mail []any
	for range 2 * maxWaitingFetches {
		mail = append(mail, protocol.ReadRecords{To: 1})
	}
	var order []string
	config := founded(t)
	mail = append(mail, protocol.Write{Mark: protocol.FirstMark(config.Secret, 1, 0)})
	New(config).Handle(LogWriter, mail, func(item any) { order = append(order, reflect.TypeOf(item).Name()) })
	if want := append(slices.Repeat([]string{"ReadRecords"}, maxWaitingFetches), "Written", "Send"); !slices.Equal(order, want) {
		t.Errorf("it posts %v", order)
	}
}

func TestStateMachineAppliesOnlyTheNextIntactRecordToASoundStore(t *testing.T) {
	records, r := logged(t), New(founded(t))
	last := records[len(records)-1]
	apply := func(record protocol.Record) protocol.Progress {
		return posted[protocol.Progress](r, protocol.Apply{Record: record})[0]
	}
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Load{LoadID: 1})
	if apply(last).State.Position != 0 {
		t.Fatal("it skips records")
	}
	for _, record := range records[:len(records)-1] {
		apply(record)
	}
	if apply(corrupted(last)).State.Position != last.Position-1 {
		t.Fatal("it applies a corrupt record")
	}
	once := apply(last)
	if again := apply(last); once.State.Point != last.Point() || once.State.Index != 2 || again.State != once.State || len(again.Results) > 0 {
		t.Fatalf("%+v, and for the same record again %+v", once, again)
	}

	r.stateMachine.store.Put([]byte("stray"), []byte("write"))
	if got := posted[protocol.Progress](r, protocol.Read{Ticket: 1})[0]; got.Loaded || len(got.Results) > 0 {
		t.Errorf("with a store that is not that of its applied state it says %+v", got)
	}
}

// fill writes 64 MiB behind the machine's back.
func fill(r *Replica, with byte) {
	for i := range byte(64) {
		r.stateMachine.store.Put([]byte{'z', i}, bytes.Repeat([]byte{with}, 1<<20))
	}
	r.stateMachine.State.Root = r.stateMachine.store.Root()
}

func TestReplayGivesUpASaveThatTiesUpTooMuchMemory(t *testing.T) {
	records := logged(t)
	for _, replayed := range []bool{false, true} {
		r := New(founded(t))
		posted[any](r, protocol.RetainCheckpoints{})
		posted[any](r, protocol.Load{LoadID: 1})
		fill(r, 1)
		posted[any](r, protocol.Save{})
		posted[any](r, protocol.RetainCheckpoints{}) // the checkpointer takes the snapshot with its next mail
		fill(r, 2)
		posted[any](r, protocol.Apply{Record: records[0], Replayed: replayed})
		if saving := r.checkpointer.checkpoints.Report().Saving != (checksum.Hash{}); saving == replayed || r.stateMachine.store.HasCostlySnapshot() != saving {
			t.Errorf("replayed %t, and saving %t", replayed, saving)
		}
		r.Close()
	}
}

func TestReplayKeepsASaveThatAnOvergrownLogNeeds(t *testing.T) {
	records, r := logged(t), New(founded(t))
	defer r.Close()
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Load{LoadID: 1})
	fill(r, 1)
	posted[any](r, protocol.Save{})
	posted[any](r, protocol.RetainCheckpoints{})
	fill(r, 2)
	for i, persists := range []bool{true, false} {
		posted[any](r, protocol.Apply{Record: records[i], Replayed: true, Persists: persists})
		if saving := r.checkpointer.checkpoints.Report().Saving != (checksum.Hash{}); saving != persists {
			t.Errorf("persists %t, and saving %t", persists, saving)
		}
	}
}

// A replay may end before the save that it has burdened is seen to be so.
func TestSaveIsGivenUpEvenAfterTheReplayHasEnded(t *testing.T) {
	records, r := logged(t), New(founded(t))
	defer r.Close()
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Load{LoadID: 1})
	fill(r, 1)
	posted[any](r, protocol.Save{})
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Apply{Record: records[0], Replayed: true})
	if r.checkpointer.checkpoints.Report().Saving == (checksum.Hash{}) {
		t.Fatal("a save that ties up nothing is given up")
	}
	fill(r, 2)
	if posted[any](r, protocol.Apply{Record: records[1]}); r.checkpointer.checkpoints.Report().Saving != (checksum.Hash{}) {
		t.Error("it goes on saving")
	}
}

func TestStateMachineWhoseIndexFallsIsNotLoaded(t *testing.T) {
	records, r := logged(t), New(founded(t))
	defer r.Close()
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Load{LoadID: 1})
	for _, record := range records[:len(records)-1] {
		posted[any](r, protocol.Apply{Record: record})
	}
	r.stateMachine.State.Index += 10
	if got := posted[protocol.Progress](r, protocol.Apply{Record: records[len(records)-1]})[0]; got.Loaded || len(got.Results) > 0 {
		t.Errorf("it says %+v", got)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(Join(nil, []byte("one"), nil, []byte("three")))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parts := append(Split(data), data)
		if again := Split(Join(nil, parts...)); !slices.EqualFunc(again, parts, bytes.Equal) {
			t.Fatalf("joined %q, and split %q", parts, again)
		}
	})
}

func TestCostlyEntryReportsProgress(t *testing.T) {
	a, reports := newAlone(t), 0
	defer a.Close()
	a.config.Working = func() { reports++ }
	a.run(100)
	put := &pb.Op{Op: &pb.Op_Put{Put: &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1<<20)}}}
	count := &pb.Op{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: []byte("large"), CountOnly: true}}}
	txn := &pb.TxnRequest{Success: append([]*pb.Op{put}, slices.Repeat([]*pb.Op{count}, 127)...)}
	reports = 0
	a.post(protocol.Submit{Ticket: 1, Data: kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn}}))})
	if a.run(10); a.View().Applied.Index != 2 || reports < 2 {
		t.Errorf("progress was reported %d times on the way to %v", reports, a.View().Applied)
	}
}

// Nothing else holds writes back for a disk that is busy, and a save keeps an old copy of every chunk that they touch.
func TestASaveThatFallsBehindKeepsNoSecondCopyOfTheState(t *testing.T) {
	slow.Test(t)
	records := logged(t)
	for name, c := range map[string]struct {
		capacity int64
		size     int // of the state, in MiB
		bound    int64
		saving   bool
	}{
		"a slow disk":                      {0, 160, 112 << 20, true},
		"a full disk":                      {1, 160, 112 << 20, false},
		"more than one entry may wait for": {0, 320, 160 << 20, false},
	} {
		config := founded(t)
		config.Checkpoints = disk.NewMemory(c.capacity)
		r := New(config)
		posted[any](r, protocol.RetainCheckpoints{})
		posted[any](r, protocol.Load{LoadID: 1})
		store := r.stateMachine.store
		write := func(with byte) {
			for i := range c.size {
				store.Put([]byte{'z', byte(i >> 8), byte(i)}, bytes.Repeat([]byte{with, byte(i)}, 1<<19))
			}
			r.stateMachine.State.Root = store.Root()
		}
		write(1)
		posted[any](r, protocol.Save{})
		posted[any](r, protocol.RetainCheckpoints{})
		room := reflect.ValueOf(store).Elem().FieldByName("snapshots").Index(0).Elem().FieldByName("room").FieldByName("v")
		before := room.Int()
		write(2)
		posted[any](r, protocol.Apply{Record: records[0]})
		if kept := before - room.Int(); store.HasCostlySnapshot() && kept > c.bound {
			t.Errorf("%s: a save keeps %d MiB of old chunks beside a state of %d MiB", name, kept>>20, store.Size()>>20)
		}
		if saving := r.checkpointer.checkpoints.Report().Saving != (checksum.Hash{}); saving != c.saving {
			t.Errorf("%s: it goes on saving: %v", name, saving)
		}
		r.Close()
	}
}

func TestTheNodeIsToldOfACheckpointThatNobodySends(t *testing.T) {
	config := founded(t)
	config.Seats = 3
	r := New(config)
	defer r.Close()
	root := checksum.Hash{1}
	for range 1000 {
		var ignored []checksum.Hash
		order := protocol.RetainCheckpoints{Want: []checksum.Hash{root}, Present: 0b111}
		r.Handle(Checkpointer, []any{order, Tick{Clock: protocol.Built}}, func(reply any) {
			if report, ok := reply.(protocol.CheckpointReport); ok {
				ignored = report.Ignored
			}
		})
		if r.Work(func(any) {}); slices.Contains(ignored, root) {
			return
		}
	}
	t.Error("no report says that the requests bring nothing")
}
